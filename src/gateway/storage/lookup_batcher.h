#pragma once

#include <cstddef>
#include <mutex>
#include <vector>

#include "client/meta_client.h"

namespace stripeline::gateway {

// Sends a gateway process's object lookups to one metadata group in batches. Those that arrive
// shortly after a batch has left share the next, which starts after their arrival, so each stays
// linearizable. An idle gateway sends a lookup at once, from the caller's thread. See
// journal/batched-lookups.md.
//
// Thread-safe. It must outlive the callers' event loops.
class LookupBatcher {
 public:
  // A lookup waits for the next batch at most half a round trip, within these limits. A saturated
  // group thus gets fewer and larger requests, however many gateways and groups share the lookups.
  static constexpr Duration kMinQueueTimeout = 1ms;
  static constexpr Duration kMaxQueueTimeout = 25ms;
  // Further batches shorten the wait, but add to the load that makes a round trip long. So their
  // spacing is kMinSpacing up to a round trip of 1.9 ms, and a whole round trip at kBusyLatency.
  static constexpr Duration kMinSpacing = 100us;
  static constexpr Duration kBusyLatency = 5ms;

  // As meta.Call(request). `meta` belongs to the caller's loop, and may carry other loops' lookups.
  Task<absl::StatusOr<proto::LookupObjectResponse>> LookUp(MetaClient& meta,
                                                           proto::LookupObjectRequest request);

 private:
  struct PendingLookup;
  using Batch = std::vector<PendingLookup*>;

  // These require `mutex_`. A batch that is not empty must be passed to SendBatches.
  Duration GetQueueTimeout() const;
  bool IsBatchDue() const;
  Batch TakeBatch();
  // Also sends the batches that form meanwhile.
  Task<void> SendBatches(MetaClient& meta, Batch batch);
  static Task<void> SendBatch(MetaClient& meta, const Batch& batch);
  static void WakeCallers(const Executor& executor, Batch batch);

  std::mutex mutex_;
  Batch queue_;
  size_t queued_bytes_ = 0;
  int in_flight_count_ = 0;
  TimePoint send_time_;              // Of the last batch.
  Duration latency_ = kBusyLatency;  // A moving average of the round trip.
};

}  // namespace stripeline::gateway
