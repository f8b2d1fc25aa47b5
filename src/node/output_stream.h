#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "net/async.h"
#include "node/disk_set.h"
#include "proto/node.pb.h"

namespace stripeline {

// A copy that background work creates, in the disk's reserve if need be. Its jobs run in the order
// of the calls, so writes need not wait for Open. Errors are attributed to the disk.
class OutputFile {
 public:
  static absl::StatusOr<OutputFile> Create(DiskSet& disks, JobPriority priority,
                                           const proto::OutputCopy& output);

  Task<absl::Status> Open();
  Task<absl::Status> Write(uint64_t offset, std::string_view bytes);
  // Commits the copy and reports what the disk then holds.
  Task<absl::StatusOr<proto::CopyReport>> Commit();
  // Removes the file if it is unfinished.
  Task<void> Close();

  Disk& disk() const { return *disk_.disk; }
  const std::shared_ptr<Disk>& shared_disk() const { return disk_.disk; }
  uint64_t length() const { return info_.length; }

 private:
  using Writer = absl::StatusOr<std::unique_ptr<PieceWriter>>;

  OutputFile(IndexedDisk disk, JobPriority priority, const PieceInfo& info, std::string trailer);

  IndexedDisk disk_;
  JobPriority priority_;
  PieceInfo info_;  // Without the trailer.
  std::string trailer_;
  std::shared_ptr<Writer> writer_;  // Used only in jobs.
  std::shared_ptr<const void> planned_bytes_;
};

// Collects the segments of a range into runs of the size that suits the disk, and writes one run
// while it collects the next. Used from one event loop.
class OutputStream {
 public:
  OutputStream(Executor executor, OutputFile file, uint64_t offset, uint64_t length,
               uint64_t segment_bytes);

  // Takes the next bytes of the current segment, cut at the end of the range.
  void Append(std::string_view bytes);
  // Call it after each segment. After the last one it returns when all is written.
  Task<absl::Status> FinishSegment();

 private:
  struct Run {
    Disk::RunReservation size;
    ByteBuffer bytes;
    uint64_t filled_bytes = 0;
    absl::Status status;
    Event finished;
  };

  static Task<void> WriteRun(OutputFile file, uint64_t offset, std::shared_ptr<Run> run);
  Task<absl::Status> WaitForPreviousRun();

  Executor executor_;
  OutputFile file_;
  uint64_t run_offset_;
  uint64_t end_offset_;
  uint64_t segment_bytes_;
  std::shared_ptr<Run> current_;
  std::shared_ptr<Run> previous_;
};

}  // namespace stripeline
