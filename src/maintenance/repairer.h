#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "maintenance/maintenance.h"
#include "maintenance/metrics.h"
#include "maintenance/repair_store.h"
#include "repair/repair_step.h"
#include "repair/scan_cache.h"
#include "repair/space_budget.h"
#include "scheduling/backlog_prices.h"

namespace stripeline {

// Takes the most urgent groups from the damage tables and runs their steps, a bounded number at a
// time. Used from one event loop; it and its arguments live until the process ends.
class Repairer {
 public:
  Repairer(const MaintenanceServices& services, MaintenanceMetrics& metrics);

  Task<void> RunForever();

  // For groups that may have to wait for long: queues `group` only if it has a next step now.
  void EnqueueIfRepairable(const ProtectionGroup& group);
  void EnqueueCompaction(const std::string& stripe_id);
  // For compaction's own attempts. The context is valid until the caller suspends.
  PlanningContext GetPlanningContext();
  Task<void> AbortAttempt(std::string attempt_id);

  // Moves the copy of `group` on `source`, at the lowest priority. Returns whether it did.
  Task<bool> MoveCopy(const ProtectionGroup& group, NodeId source, NodeId destination);
  // Adds the hot replicas that a piece lacks, at the lowest priority. Returns their bytes.
  Task<uint64_t> AddHotReplicas(const ProtectionGroup& group, uint8_t piece_index);

 private:
  using Turn = DamageTable::Turn;

  // What the failed steps of a group have shown. See RepairContext.
  struct FailureHistory {
    std::vector<NodeId> excluded_nodes;  // Lasts for one turn.
    std::vector<SuspectSet> suspect_sets;
    std::vector<SuspectSet> slow_sender_sets;  // One per timeout.
    std::vector<SuspectSet> destination_sets;  // One per timeout without a slow flow.
    IntactRanges intact_ranges;                // Lasts for one turn.
  };

  const Topology& topology() const { return services_.runner.directory().topology(); }
  uint64_t epoch() const { return services_.runner.directory().epoch(); }

  // With one metadata group, an ID's marker does not count.
  GroupId GetMetaGroup(std::string_view id) const {
    return services_.groups.FindIdGroup(id).value_or(kRootGroup);
  }
  RepairStore& GetStore(std::string_view id) { return stores_[GetMetaGroup(id)]; }

  size_t GetConcurrencyLimit() const;
  // The scans of unreadable groups can take minutes, and may repair nothing.
  bool HasUnreadableSlot() const { return unreadable_ids_.size() < GetConcurrencyLimit() / 2; }
  // These ignore the metadata groups that do not answer, whose turns only wait.
  size_t CountRunningTurns();
  std::optional<std::pair<Turn, DamageTable*>> FindNextTurn();
  bool HasTurnBelowRank(int rank);
  Task<void> RunTurn(DamageTable& table, Turn turn);
  // Returns nothing if the group has only waited for its links, and a more urgent one needs a slot.
  Task<std::optional<absl::Status>> RepairGroup(DamageTable& table, const Turn& turn,
                                                FailureHistory& failures);
  RepairContext MakeContext(const ProtectionGroup& group, const FailureHistory& failures);
  absl::StatusOr<std::optional<RepairStep>> ChooseStep(const ProtectionGroup& group,
                                                       const FailureHistory& failures);
  // Raises (count = 1) or lowers (count = -1) the prices of the links that `plan` uses.
  void CountPlan(const Plan& plan, int count);
  // Adds the nodes of a failed transfer to `failures`. Returns nothing if the step did not
  // start because its links had no capacity.
  Task<std::optional<absl::Status>> RunStep(const ProtectionGroup& group, const RepairStep& step,
                                            FailureHistory& failures);
  // Runs a step that no damage asks for, under the metric label `name`. Returns whether it
  // committed.
  Task<bool> RunOptionalStep(const ProtectionGroup& group, const RepairStep& step,
                             const char* name);
  Task<std::optional<absl::Status>> RunTransfer(const RepairStep& step, PlanPriority priority,
                                                FailureHistory& failures);
  Task<absl::StatusOr<PlanResult>> RunPlan(const RepairStep& step, TransferId grant,
                                           double timeout_factor, std::vector<NodeId> fast_senders);
  // Cancels `execution` once a block has changed, so that `commit` would be refused, or once
  // another transfer has found one of `fast_senders` to be slow.
  Task<void> CancelWhenStale(std::weak_ptr<PlanExecution> execution,
                             proto::CommitRepairRequest commit, std::vector<NodeId> fast_senders);
  Task<absl::Status> FinishPlan(const RepairStep& step, PlanResult result,
                                FailureHistory& failures);
  void RecordFailure(const Plan& plan, const PlanFailure& failure, FailureHistory& failures);
  // Runs a kAdopt or kScan step.
  Task<absl::Status> AdoptCopy(const RepairStep& step, IntactRanges& intact_ranges);
  Task<absl::Status> Commit(const RepairStep& step, std::vector<proto::VerifiedCopy> reports);
  Task<absl::Status> SetCompacting(std::string stripe_id, bool is_compacting);

  const MaintenanceServices& services_;
  MaintenanceMetrics& metrics_;
  std::deque<RepairStore> stores_;  // By GroupId.
  absl::flat_hash_set<std::string>
      unreadable_ids_;  // Of the running groups with a negative margin.
  // By group ID, for the next turn of the groups whose last turn failed.
  absl::flat_hash_map<std::string, FailureHistory> failure_histories_;
  ScanCache scan_cache_;
  SlowNodeTable slow_nodes_;
  // Derived from the topology of this revision.
  std::optional<uint64_t> topology_revision_;
  std::optional<uint64_t> state_revision_;
  SpaceBudget space_;
  std::unique_ptr<ReplicaPlacer> placer_;
  std::unique_ptr<ReplicaPlacer> compaction_placer_;
  BacklogPrices prices_;
  uint64_t slowdown_revision_ = 0;
};

}  // namespace stripeline
