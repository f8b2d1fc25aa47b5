#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "planning/batch.h"
#include "scheduling/batch_types.h"
#include "scheduling/broken_flow_tracker.h"
#include "scheduling/candidate_pool.h"
#include "scheduling/hedging.h"
#include "scheduling/link_pricer.h"
#include "scheduling/node_tracker.h"
#include "scheduling/slowdown_estimator.h"
#include "scheduling/stripe_queue.h"
#include "scheduling/transfer_scheduler.h"

namespace stripeline {

struct EngineOptions {
  BatchOptions batch;  // Strategy, stripe policy, seed and max_pieces_per_rack.
  LedgerOptions ledger;
  // The load at the start, by LinkId; may be empty. See BatchEngine::SetCustomerLoad().
  std::vector<double> customer_rates;
  // The nodes that have been down for less than kMaxShortOutage.
  std::vector<NodeId> returning_nodes;
  // The time after which the job is stopped, if any. An uplink that is busy for most of it counts
  // as a bottleneck, even if slower links determine when the batch would end.
  std::optional<Duration> window;
  size_t max_attempts_in_flight = kMaxAttemptsInFlight;
  // Runs this many times the attempts, each that much slower. 1 is fastest if flows reach their
  // rates (journal/scheduling.md); more helps where one flow cannot, as on a long round trip.
  int concurrency_factor = 1;
  // Whether the caller runs large regroupings, so that Poll() does not block. The model has no
  // need.
  bool defers_regrouping = false;
};

// Schedules one batch: groups its blocks, plans each stripe, admits it when its links have room,
// and grants rates within every link's budget. The archiver and the model drive the same engine:
//
//   report events, call Poll(), carry out its decisions; repeat after the next events or at
//   GetNextPollTime(), until is_finished().
//
// Does no I/O and reads no clock. Not thread-safe. Events for an attempt that has ended are
// ignored.
class BatchEngine {
 public:
  // Groups and prices `blocks`, which are in write order; a BlockIndex refers to that array. Takes
  // time linear in the block count, so call it off the event loop. Returns the errors of
  // PrepareBatch().
  static absl::StatusOr<std::unique_ptr<BatchEngine>> Create(Topology topology,
                                                             std::vector<Block> blocks,
                                                             EngineOptions options);
  BatchEngine(const BatchEngine&) = delete;
  BatchEngine& operator=(const BatchEngine&) = delete;

  // Returns the attempts to start and the rates to change. Cheap when nothing has changed.
  Decisions Poll(TimePoint now);
  // Returns when to poll if no event comes first.
  TimePoint GetNextPollTime() const { return next_poll_time_; }
  // True once every block is archived or skipped and no attempt is in flight.
  bool is_finished() const { return queue_.is_finished(); }

  // Frees the capacity of one flow, or of all. Call only once the sender can no longer transmit:
  // its task has returned, its cancellation is acknowledged, or its lease and sockets have expired.
  void ReleaseFlow(AttemptId attempt, size_t flow_index);
  void ReleaseFlows(AttemptId attempt);
  // The flow's sender has applied its rate of one RateChange with is_decrease. Call once for each.
  void ConfirmRateDecrease(AttemptId attempt, size_t flow_index);

  // Near the end of the batch a slow attempt gets a *hedge*: a second attempt of its stripe. Call
  // this once an attempt's pieces are verified. Unless it returns true, the attempt must not
  // commit. Otherwise the stripe's other attempt is superseded.
  bool ClaimCommit(AttemptId id);
  bool IsSuperseded(AttemptId id) const;

  // End an attempt. Both imply ReleaseFlows(). A failed stripe is planned again after a backoff, a
  // bounded number of times; report changed blocks first.
  void CommitAttempt(AttemptId id);
  void FailAttempt(AttemptId id, const AttemptFailure& failure, TimePoint now);

  // Replaces a block's holders or read rate. To avoid a bad replica, set its holder to kNoNode.
  void UpdateBlock(BlockIndex index, const Block& block);
  // Takes a deleted or overwritten block out of the batch. Its stripe's other blocks are grouped
  // again. An attempt in flight is left to fail or commit.
  void RemoveBlock(BlockIndex index);
  // The same for all blocks of a metadata group that is down. They are left to a later batch.
  void SkipGroup(uint8_t group);

  // Takes over new racks and nodes, node states, link rates and shares. `topology` extends the
  // earlier one. If a budget falls below what is granted, the next Poll() decreases rates.
  void UpdateTopology(const Topology& topology);
  // The same for one node. `free_bytes` is as the node reports it; the engine subtracts
  // reservations.
  void SetNodeState(NodeId node, const NodeState& state);
  // Sets the bytes per second of other traffic on one link. Pass a value averaged over seconds.
  void SetCustomerLoad(LinkId link, double rate);
  // While paused nothing is admitted; attempts in flight go on.
  void SetPaused(bool is_paused) { is_paused_ = is_paused; }

  // Replaces EngineOptions::max_attempts_in_flight.
  void SetAttemptLimit(size_t limit) { options_.max_attempts_in_flight = limit; }
  void SetMinRoundInterval(Duration interval) { transfers_.SetMinRoundInterval(interval); }

  size_t CountWaitingStripes() const { return queue_.open_count() - CountRunningStripes(); }
  BatchProgress GetProgress() const;
  LinkUsage GetLinkUsage(LinkId link) const;
  // Returns up to `count` links by the time that the whole batch needs on them, longest first.
  std::vector<LinkId> GetBottleneckLinks(size_t count) const;
  // Returns SkipSummary::reason if the block stays replicated.
  std::optional<std::string> GetSkipReason(BlockIndex index) const;

  // Node states are as the planner sees them. See NodeTracker.
  const Topology& topology() const { return topology_; }
  std::span<const Block> blocks() const { return queue_.blocks(); }
  const SlowdownEstimator& slowdowns() const { return slowdowns_; }
  // For its control reserves.
  const LinkLedger& ledger() const { return transfers_.ledger(); }

 private:
  BatchEngine(Topology topology, std::vector<Block> blocks, Batch batch,
              const EngineOptions& options);

  // An admitted stripe, until it commits or fails.
  struct Attempt {
    StripeIndex stripe = kNoStripe;  // kNoStripe once it is superseded.
    Plan plan;
    std::vector<LinkDemand> demand;
    std::optional<AttemptId> rival;  // The other attempt of the stripe.
    TimePoint next_hedge_time;
  };

  BatchContext GetContext();
  void RunRound(TimePoint now, std::vector<AttemptId>& admitted_ids);
  size_t CountRunningStripes() const { return attempts_.size() - extra_attempt_count_; }
  void ApplySlowdowns();
  // Returns whether a hedge would only take the machines' time from other attempts.
  bool AreMachinesBusy(TimePoint now) const;
  void StartHedges(TimePoint now, std::vector<AttemptId>& admitted_ids);
  void RegroupUngroupedBlocks();
  bool IsUnbalanced() const;
  void RegroupIfUnbalanced();
  // Returns true if `regrouping` is left to the caller. Otherwise runs it.
  bool RunOrDefer(const std::shared_ptr<Regrouping>& regrouping);
  // Returns none unless a budget has changed since the last call.
  std::vector<AttemptId> FindStarvedAttempts();
  std::optional<AttemptId> StartAttempt(Candidate& candidate, TimePoint now);
  AttemptId AddAttempt(Candidate& candidate);
  Admission MakeAdmission(AttemptId id) const;
  std::optional<Attempt> FinishAttempt(AttemptId id);

  EngineOptions options_;
  Topology topology_;
  NodeTracker nodes_;
  BrokenFlowTracker broken_flows_;
  SlowdownEstimator slowdowns_;
  TransferScheduler transfers_;
  StripeQueue queue_;
  LinkPricer pricer_;
  CandidatePool pool_;
  absl::flat_hash_map<AttemptId, Attempt> attempts_;
  size_t extra_attempt_count_ = 0;         // The superseded ones, and one of each two rivals.
  size_t full_attempt_count_ = 0;          // When the last stripe was admitted.
  std::vector<AttemptId> superseded_ids_;  // Since the last Poll().
  HedgeThrottle hedge_throttle_;

  BatchProgress progress_;               // Only the counts of attempts and stripes.
  std::vector<double> completed_bytes_;  // By LinkId.
  size_t regrouping_stripe_count_ = 0;   // RegroupIfUnbalanced() waits until so few are left.
  // The failed attempts when regrouping last gained nothing. It waits for a further one.
  std::optional<uint64_t> futile_regrouping_failure_count_;
  std::shared_ptr<Regrouping> pending_regrouping_;                 // Of RegroupUngroupedBlocks().
  std::shared_ptr<Regrouping> pending_trial_;                      // Of RegroupIfUnbalanced().
  std::vector<std::shared_ptr<Regrouping>> deferred_regroupings_;  // Since the last Poll().
  uint64_t checked_budget_revision_ = 0;                           // By FindStarvedAttempts().
  bool is_paused_ = false;
  bool is_pool_filling_ = true;
  TimePoint next_poll_time_;
};

}  // namespace stripeline
