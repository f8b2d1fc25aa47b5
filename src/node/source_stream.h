#pragma once

#include <cstdint>
#include <memory>
#include <string_view>

#include "net/async.h"
#include "node/copy_report.h"
#include "node/weighted_reader.h"

namespace stripeline {

// Reads a range of a copy in runs of the size that suits its disk, one run ahead of a consumer that
// takes it segment by segment. Used from one event loop.
class SourceStream {
 public:
  // Starts the first read. With `weighted_reader`, the stream holds what that returns.
  SourceStream(Executor executor, ScannedCopy copy, uint64_t offset, uint64_t length,
               uint64_t segment_bytes,
               std::shared_ptr<const WeightedReader> weighted_reader = nullptr);

  uint64_t length() const { return length_; }

  // Returns the next segment, verified, until the next call. It is short or empty at the end of the
  // range. Errors name the copy.
  Task<absl::StatusOr<std::string_view>> ReadSegment();
  // Keeps that segment, and its part of the disk's buffers, beyond the next call.
  std::shared_ptr<const void> GetSegmentOwner() const { return current_; }

 private:
  struct Run {
    Disk::RunReservation size;
    ChunkBuffer buffer;
    absl::StatusOr<std::string_view> bytes;  // Not consumed yet.
    Event finished;
  };

  static Task<void> ReadRun(ScannedCopy copy, std::shared_ptr<const WeightedReader> weighted_reader,
                            uint64_t offset, std::shared_ptr<Run> run);
  void StartNextRun();

  Executor executor_;
  ScannedCopy copy_;
  std::shared_ptr<const WeightedReader> weighted_reader_;
  uint64_t length_;
  uint64_t next_offset_;
  uint64_t end_offset_;
  uint64_t segment_bytes_;
  std::shared_ptr<Run> current_;
  std::shared_ptr<Run> next_;
};

}  // namespace stripeline
