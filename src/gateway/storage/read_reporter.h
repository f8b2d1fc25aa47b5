#pragma once

#include <cstdint>
#include <deque>
#include <mutex>

#include "client/meta_groups.h"
#include "client/pending_reads.h"
#include "net/async.h"

namespace stripeline::gateway {

// Tells `meta` in the background which blocks are read, for the cold rule and the choice of kept
// replicas, and which copies are bad, for repair. Reports are batched and bounded. Those of
// reads are repeated until `meta` answers. Each metadata group has its own queues.
class ReadReporter {
 public:
  // It runs on the event loop of `executor` and `meta`, which it must outlive.
  ReadReporter(Executor executor, MetaGroups& meta);

  // Returns Unavailable after Close. The read must then not be answered. Both are thread-safe.
  absl::Status RecordRead(const proto::BlockRecord& block, uint64_t byte_count);
  void RecordBadCopy(proto::CopyLocation copy, const absl::Status& cause);

  // Refuses further reads, and returns once the recorded ones are reported.
  Task<void> Close();

 private:
  struct Group {
    explicit Group(MetaClient& client) : meta(client) {}

    MetaClient& meta;
    PendingReads reads;
    proto::ReportBadCopiesRequest bad_copies;
    Event has_bad_copies;
  };

  // Returns once the reads that were recorded before the call are reported.
  static Task<void> FlushReads(Group& group);
  static Task<void> SendReads(Group& group);
  void AddBadCopy(proto::CopyLocation copy, const absl::Status& cause);
  static Task<void> SendBadCopies(Group& group);

  const Executor executor_;
  const MetaGroups& meta_;
  std::deque<Group> groups_;  // Other loops, and its growth, need `close_mutex_`.
  std::mutex close_mutex_;    // A read that finds `is_closed_` false is in the last flush.
  bool is_closed_ = false;
};

}  // namespace stripeline::gateway
