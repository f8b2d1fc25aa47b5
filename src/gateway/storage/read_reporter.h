#pragma once

#include <cstdint>
#include <mutex>

#include "client/meta_client.h"
#include "client/pending_reads.h"
#include "net/async.h"

namespace stripeline::gateway {

// Tells `meta` in the background which blocks are read, for the cold rule and the choice of kept
// replicas, and which copies are bad, for repair. Reports are batched and bounded. Those of
// reads are repeated until `meta` answers.
class ReadReporter {
 public:
  // It runs on the event loop of `executor` and `meta`, which it must outlive.
  ReadReporter(Executor executor, MetaClient& meta);

  // Returns Unavailable after Close. The read must then not be answered. Both are thread-safe.
  absl::Status RecordRead(const proto::BlockRecord& block, uint64_t byte_count);
  void RecordBadCopy(proto::CopyLocation copy, const absl::Status& cause);

  // Refuses further reads, and returns once the recorded ones are reported.
  Task<void> Close();

 private:
  // Returns once the reads that were recorded before the call are reported.
  Task<void> FlushReads();
  Task<void> SendReads();
  void AddBadCopy(proto::CopyLocation copy, const absl::Status& cause);
  Task<void> SendBadCopies();

  const Executor executor_;
  MetaClient& meta_;
  PendingReads reads_;
  std::mutex close_mutex_;  // A read that finds `is_closed_` false is in the last flush.
  bool is_closed_ = false;
  proto::ReportBadCopiesRequest bad_copies_;
  Event has_bad_copies_;
};

}  // namespace stripeline::gateway
