#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/hedge_delay.h"
#include "metalog/call_coalescer.h"
#include "metalog/environment.h"

namespace stripeline::metalog {

// Makes local reads linearizable without etcd, the writer or clocks.
//
// Any three members of a generation that hold no entry of a later one prove that no later one has
// acknowledged anything, and include one that has synced each acknowledged entry. So the highest of
// their indexes covers every acknowledged entry, and the lowest is itself acknowledged. That still
// holds after they have left the generation, so reads continue while the next one starts.
//
// A member needs one round trip to two others, or a second one while an entry is in flight.
// Concurrent calls share rounds. An entry that only one or two members have may stay in flight for
// seconds, so a call that waits longer asks all voters and uses the three with the lowest indexes.
class ReadBarrier {
 public:
  ReadBarrier(Environment& environment, const TlsContext& tls, RpcServer& server);

  // Receives the committed snapshot and the keys of the entries that it may lack. Returns whether
  // it needs no later snapshot.
  using EarlyRead = std::function<Task<bool>(ReadSnapshot, std::vector<KeyHashes>)>;

  // Returns OK once the replica's committed snapshot contains every entry that was acknowledged
  // before the call, or `early_read` has returned true. Returns Unavailable around `deadline`.
  Task<absl::Status> Wait(TimePoint deadline, EarlyRead early_read = nullptr);

 private:
  struct Round;

  Task<absl::Status> WaitOnce(TimePoint deadline, const EarlyRead& early_read);
  Task<void> ConfirmRequiredIndex();
  Task<absl::StatusOr<pb::LogIndex>> QueryHead(size_t answer_count);
  Task<absl::StatusOr<pb::LogIndex>> QueryQuorum(pb::LogIndex minimum, size_t answer_count);
  Task<void> QueryVoter(std::shared_ptr<Round> round, const ProcessConfig* voter);
  Task<absl::StatusOr<pb::SyncedIndexResponse>> GetSyncedIndex(pb::SyncedIndexRequest request);

  Environment& environment_;
  RpcClient client_;
  std::vector<const ProcessConfig*> voters_;  // The last to answer come first.
  pb::LogIndex required_;                     // The highest index that a caller waits for.
  bool is_confirming_ = false;                // ConfirmRequiredIndex is running.
  HedgeDelay head_hedge_delay_;
  CallCoalescer<absl::StatusOr<pb::LogIndex>> head_query_;
  CallCoalescer<absl::StatusOr<pb::LogIndex>> lowest_head_query_;
};

}  // namespace stripeline::metalog
