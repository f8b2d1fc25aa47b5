#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "net/task.h"
#include "proto/meta.pb.h"

namespace stripeline::gateway {

class Backend;

// The three copies of a block to write, as listed by an open write.
struct OpenedBlock {
  WriteId write_id;
  uint64_t placement_seed = 0;
  std::vector<proto::CopyLocation> copies;
};

// Lists `copies` in the write `write_id`, which it opens or renews.
Task<absl::Status> OpenCopies(Backend& backend, WriteId write_id,
                              std::vector<proto::CopyLocation> copies);

// Chooses nodes for a block of `length` bytes and lists their copies in the write `write_id`.
// `failed_nodes` have failed earlier attempts to write the same bytes.
Task<absl::StatusOr<OpenedBlock>> OpenBlock(Backend& backend, WriteId write_id,
                                            uint64_t placement_seed, uint64_t length,
                                            std::set<NodeId> failed_nodes);

// Aborts a write in the background. If that fails, the write expires.
void StartAbort(Backend& backend, WriteId write_id);

// Opens writes ahead of time, with random placement, so that a PUT waits for one transaction of
// `meta` instead of two (journal/write-path.md). Its size follows the number of concurrent PUTs.
class WritePool {
 public:
  explicit WritePool(Backend& backend) : backend_(backend) {}

  // The pool must outlive the event loop.
  void Start();

  // Returns an open write whose nodes can store `length` bytes, if there is one. The caller must
  // commit or abort it.
  std::optional<OpenedBlock> Take(uint64_t length);

 private:
  struct Entry {
    OpenedBlock block;
    TimePoint open_time;
  };

  Task<void> Refill(uint64_t length);
  Task<void> AbortUnusedWrites();

  Backend& backend_;
  std::deque<Entry> entries_;  // Oldest first.
  size_t opening_count_ = 0;
  TimePoint last_take_time_;
};

}  // namespace stripeline::gateway
