#pragma once

#include <cstdint>

#include "client/meta_client.h"
#include "client/pending_reads.h"
#include "net/async.h"

namespace stripeline::gateway {

// Tells `meta` in the background which blocks are read, for the cold rule and the choice of kept
// replicas, and which copies are bad, for repair. Reports are batched and bounded. Those of
// reads are repeated until `meta` answers.
class ReadReporter {
 public:
  explicit ReadReporter(MetaClient& meta) : meta_(meta) {}

  // The reporter must outlive the event loop.
  void Start(const Executor& executor);

  // Returns Unavailable after Close. The read must then not be answered.
  absl::Status RecordRead(const proto::BlockRecord& block, uint64_t byte_count);
  void RecordBadCopy(const proto::BlockCopy& copy, const absl::Status& cause);

  // Refuses further reads, and returns once the recorded ones are reported.
  Task<void> Close();

 private:
  // Returns once the reads that were recorded before the call are reported.
  Task<void> FlushReads();
  Task<void> SendReads();
  Task<void> SendBadCopies();

  MetaClient& meta_;
  PendingReads reads_;
  bool is_closed_ = false;
  proto::ReportBadCopiesRequest bad_copies_;
  Event has_bad_copies_;
};

}  // namespace stripeline::gateway
