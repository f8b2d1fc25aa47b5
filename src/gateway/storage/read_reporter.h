#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>

#include "client/meta_client.h"
#include "net/async.h"

namespace stripeline::gateway {

// Tells `meta` in the background which blocks are read, for the cold rule and the choice of kept
// replicas, and which copies are bad, for repair. Reports are batched, bounded and best-effort.
class ReadReporter {
 public:
  explicit ReadReporter(MetaClient& meta) : meta_(meta) {}

  // The reporter must outlive the event loop.
  void Start(const Executor& executor);

  void RecordRead(const std::string& block_id, uint64_t byte_count);
  void RecordBadCopy(const proto::BlockCopy& copy, const absl::Status& cause);

 private:
  Task<void> SendReads();
  Task<void> SendBadCopies();

  MetaClient& meta_;
  absl::flat_hash_map<std::string, uint64_t> read_bytes_by_block_;
  Event reads_full_;
  proto::ReportBadCopiesRequest bad_copies_;
  Event has_bad_copies_;
};

}  // namespace stripeline::gateway
