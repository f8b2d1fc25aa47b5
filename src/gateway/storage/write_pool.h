#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "client/meta_groups.h"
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
// `meta` belongs to the loop of `executor`.
void StartAbort(const Executor& executor, MetaGroups& meta, WriteId write_id);

// Opens writes ahead of time, with random placement, so that a PUT waits for one transaction of
// `meta` instead of two. It opens several at once, which then share an entry of the metadata's log.
// Each metadata group's part follows its recent demand. See journal/write-path.md.
class WritePool {
 public:
  // `meta` belongs to the loop of `executor`. The pool must outlive all event loops.
  WritePool(Executor executor, MetaGroups& meta);

  // Returns an open write of `group` whose nodes can store `length` bytes, if there is one. The
  // caller must commit or abort it, and expects to take `expected_count` more at once. For any
  // loop.
  std::optional<OpenedBlock> Take(Backend& backend, GroupId group, uint64_t length,
                                  size_t expected_count = 0);

 private:
  struct Entry {
    OpenedBlock block;
    TimePoint open_time;
  };
  struct Group {
    std::deque<Entry> entries;  // Oldest first.
    size_t opening_count = 0;
    std::deque<TimePoint> take_times;  // The last one, and those that count as demand.
  };

  // Records one take, and returns how many writes to open. Requires `mutex_`.
  static size_t RecordDemand(Group& group, size_t expected_count, TimePoint now);
  Task<void> Refill(Backend& backend, GroupId group, uint64_t length);
  Task<void> AbortUnusedWrites();

  const Executor executor_;
  MetaGroups& meta_;
  std::mutex mutex_;
  std::vector<Group> groups_;
};

}  // namespace stripeline::gateway
