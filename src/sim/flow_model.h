#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <queue>
#include <set>
#include <stop_token>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "monitoring/job_recorder.h"
#include "scheduling/batch_engine.h"
#include "sim/model_flow.h"
#include "sim/wire_meter.h"

namespace stripeline {

// About two hours of CPU time, on 16 threads, and 8 GB of memory.
inline constexpr size_t kMaxModelBlockCount = 100'000'000;
// What one leader and its metadata service commit and reclaim, whatever the links; see
// docs/performance.md.
inline constexpr double kMaxStripesPerSecond = 600;

// Returns the time from the start command until the first stripe of a batch can start.
Duration GetPlanningTime(size_t block_count);

// Returns InvalidArgument above kMaxModelBlockCount.
absl::Status CheckModelBlockCount(size_t block_count);

// Times count from the start command.
struct ModelResult {
  BatchProgress progress;
  Duration elapsed{};  // Until the last spare replica is gone.
  Duration longest_attempt_time{};
  uint64_t archived_bytes_in_window = 0;
  uint64_t cross_rack_bytes = 0;  // Payload of all attempts; failed ones in part.
  uint64_t disk_read_bytes = 0;   // Of the committed attempts.
  uint64_t parity_bytes = 0;
  uint64_t freed_bytes = 0;
  uint64_t rate_change_count = 0;  // Of single flows.
  double cap_peak_ratio = 0;
  std::vector<LinkUsage> links;  // The busy links, most loaded first.
  std::vector<std::string> promise_violations;
  proto::JobProfile profile;  // Without the bounds.
};

// Runs a BatchEngine against a flow-level model of the cluster. An attempt starts after a dispatch
// latency, advances at the speed of its slowest flow, and commits after a further latency. See
// docs/scheduling.md for what is modelled. Deterministic.
class FlowModel {
 public:
  // `customer_rates` is indexed by LinkId and may be empty. Returns the errors of
  // BatchEngine::Create().
  static absl::StatusOr<std::unique_ptr<FlowModel>> Create(
      Topology topology, std::vector<Block> blocks, const std::vector<double>& customer_rates,
      EngineOptions options);

  // Runs the batch to its end; call once. Returns FailedPrecondition with the cause if it stalls,
  // and Cancelled once a stop is requested.
  absl::StatusOr<ModelResult> Run(std::optional<Duration> window,
                                  const std::stop_token& stop_token = {});

  // Admits nothing while commits are queued for longer than this. It stands in for the limit of
  // attempts in flight, which a sample of a batch does not reach.
  void SetMaxCommitDelay(Duration delay) { max_commit_delay_ = delay; }

  // Calls `observer` with the admission of each stripe that commits.
  void SetCommitObserver(std::function<void(const Admission&)> observer) {
    commit_observer_ = std::move(observer);
  }

  // Calls `action` at `time`, unless the batch has ended. An action may use the calls below.
  void Schedule(Duration time, std::function<void()> action);

  // Attempts that use an unreachable node fail; the engine learns of it after the heartbeat
  // timeout.
  void SetNodeReachable(NodeId node, bool is_reachable);
  void SetDiskFull(NodeId node, bool is_full);
  // Multiplies the link's real rate. The engine is not told.
  void SetLinkSlowdown(LinkId link, double factor);
  // The node's flows reach only this fraction of their rates. The engine is not told.
  void SetNodeSpeed(NodeId node, double factor);
  // `read_bytes` is the mean size of a read, weighted by bytes.
  void SetCustomerRates(const std::vector<double>& rates, double read_bytes);
  // Aborts every attempt, and admits nothing until a standby has taken over and planned again.
  void FailOverArchiver();
  // Commits wait until another member leads.
  void FailOverMeta();
  void DeleteBlock(BlockIndex index);
  // The engine learns of these at once, as it does from the node's next heartbeat.
  void SetNodeDisks(NodeId node, const NodeDisks& disks);
  void UpdateBlock(BlockIndex index, const Block& block) { engine_->UpdateBlock(index, block); }
  // Returns the nodes by the archival rate on their links, highest first.
  std::vector<NodeId> ListNodesByLoad() const;

  Duration now() const { return now_; }
  const Topology& topology() const { return topology_; }
  std::span<const Block> blocks() const { return engine_->blocks(); }
  size_t block_count() const { return engine_->blocks().size(); }

 private:
  enum class Phase : uint8_t { kTransferring, kEndingLocalChain, kCommitting, kFailing };

  struct Attempt {
    Admission admission;
    std::vector<ModelFlow> flows;
    Phase phase = Phase::kTransferring;
    double plans_per_s = 0;
    double progress = 0;      // From 0 to 1, as of `progress_time`.
    double next_release = 1;  // The progress at `phase_end`.
    Duration admission_time{};
    Duration progress_time{};
    Duration phase_end{};
    AttemptFailure failure;
  };

  struct NodeRecord {
    NodeState state;
    int outage_count = 0;
    int disk_full_count = 0;
  };

  struct LinkSlowdown {
    double factor = 1;
    double granted_rate = 0;  // When the speeds of `attempt_ids` were last updated.
    std::set<AttemptId> attempt_ids;
  };

  using PhaseEnd = std::pair<Duration, AttemptId>;

  FlowModel(Topology topology, std::unique_ptr<BatchEngine> engine);

  Duration GetNextEventTime() const;
  void HandleDueEvents();
  void StartAttempt(Admission admission);
  void ChangeRates(const RateChange& change);
  void UpdateProgress(Attempt& attempt) const;
  // Also records `id` under the slowed links of `flow`.
  double GetDeliveredFraction(AttemptId id, const Flow& flow);
  double GetNodeSpeed(const Flow& flow) const;
  // Returns how much later than the other flows a chain within one rack ends for its slow nodes.
  Duration GetLocalChainDelay(const Attempt& attempt) const;
  void UpdateSlowedAttempts();
  void UpdateSpeed(Attempt& attempt);
  void SetPhase(Attempt& attempt, Phase phase, Duration end);
  void EndPhase(Attempt& attempt);
  void ReleaseFinishedFlows(Attempt& attempt);
  PlanResult MakePlanResult(const Attempt& attempt) const;
  void EndTransfer(Attempt& attempt);
  void StopFlow(ModelFlow& flow, double progress);
  void FailIfNodeUnusable(Attempt& attempt);
  void FailAfter(Attempt& attempt, Duration delay, AttemptFailure failure);
  void Commit(Attempt& attempt);
  void AddFreeBytes(NodeId node, int64_t bytes);
  void ReportNodeState(NodeId node);
  std::vector<Attempt*> ListAttempts();

  Topology topology_;
  std::unique_ptr<BatchEngine> engine_;
  int max_pieces_per_rack_ = kMaxPiecesPerRack;
  WireMeter meter_;
  std::vector<NodeRecord> nodes_;
  size_t unusable_node_count_ = 0;
  std::vector<double> customer_rates_;
  std::vector<float> pacing_efficiencies_;
  std::map<LinkId, LinkSlowdown> link_slowdowns_;
  std::vector<double> node_speeds_;  // By NodeId; empty until one is set.
  absl::flat_hash_map<AttemptId, std::unique_ptr<Attempt>> attempts_;
  // An entry is stale unless its time is the attempt's phase_end.
  std::priority_queue<PhaseEnd, std::vector<PhaseEnd>, std::greater<>> phase_ends_;
  std::queue<std::pair<Duration, RateChange>> confirmations_;  // Of rate decreases.
  std::multimap<Duration, std::function<void()>> actions_;
  std::function<void(const Admission&)> commit_observer_;
  Duration now_{};
  Duration planning_time_{};
  Duration archiver_ready_time_{};
  Duration meta_ready_time_{};  // For the next commit.
  std::optional<Duration> max_commit_delay_;
  std::optional<Duration> window_;
  JobRecorder recorder_{{}, TimePoint(), TimePoint(), proto::STAGE_PLANNING};
  ModelResult result_;
};

}  // namespace stripeline
