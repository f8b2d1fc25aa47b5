#include "maintenance/repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "coding/reed_solomon.h"
#include "maintenance/verification.h"
#include "metadata/block_copies.h"
#include "metadata/copy_messages.h"
#include "metadata/disk_state.h"
#include "planning/plan_flows.h"
#include "repair/step_chooser.h"

namespace stripeline {
namespace {

constexpr size_t kMaxFailureHistoryCount = 200'000;
// Enough to keep the links busy, and few enough that an urgent group soon gets a turn.
constexpr size_t kRepairsPerNode = 2;
constexpr size_t kMinConcurrentRepairs = 8;
constexpr size_t kMaxConcurrentRepairs = 2048;
// Then the group goes back to the queue, with a backoff.
constexpr int kMaxFailedSteps = 3;
// Per group. Older failures are discarded, since their causes may have ended.
constexpr size_t kMaxSuspectSetCount = 16;
constexpr Duration kRetryInterval = 200ms;
// Archival and deletes make steps obsolete. After this time, a step that still waits for its links
// is chosen again, possibly with another destination, and a running one is checked.
constexpr Duration kRecheckInterval = 2s;
// Unless a node changes, many waiting steps are chosen again only at this rate.
constexpr Duration kRecheckIntervalPerTurn = 5ms;

void AppendSuspectSet(SuspectSet suspects, std::vector<SuspectSet>& suspect_sets) {
  if (suspect_sets.size() == kMaxSuspectSetCount) suspect_sets.erase(suspect_sets.begin());
  suspect_sets.push_back(std::move(suspects));
}

bool HasDrainingCopy(const ProtectionGroup& group, const Topology& topology) {
  return std::ranges::any_of(group.blocks, [&](const proto::BlockRecord& block) {
    return std::ranges::any_of(block.copies(), [&](const proto::BlockCopy& copy) {
      const NodeState& state = topology.node_state(copy.node_id());
      return copy.state() == proto::COPY_LIVE && state.draining && !state.in_maintenance;
    });
  });
}

// A drain has the share of a rebuild, so that switching its nodes off first gains nothing.
PlanPriority GetPriority(const ProtectionGroup& group, const Topology& topology) {
  const int loss_margin = GetLossMargin(group, topology);
  const bool is_urgent = loss_margin < (group.stripe ? kParityPieceCount : kLiveReplicaCount - 1) ||
                         HasDrainingCopy(group, topology);
  return {.rank = loss_margin, .claim = is_urgent ? ShareClaim::kUrgent : ShareClaim::kBase};
}

}  // namespace

Repairer::Repairer(const MaintenanceServices& services, MaintenanceMetrics& metrics)
    : services_(services), metrics_(metrics) {
  for (GroupId meta_group = 0; meta_group < services.groups.group_count(); ++meta_group) {
    stores_.emplace_back(services.executor, services.groups.group(meta_group));
  }
}

void Repairer::EnqueueIfRepairable(const ProtectionGroup& group) {
  const auto step = ChooseStep(group, {});
  if (!step.ok() || !step->has_value()) return;
  services_.damage.table(GetMetaGroup(group.id()))
      .RequestTurn({.rank = static_cast<int8_t>(GetLossMargin(group, space_.repair_topology())),
                    .is_stripe = group.stripe.has_value(),
                    .id = GetGroupId(group)});
  services_.damage.has_progressed().NotifyAll();
}

void Repairer::EnqueueCompaction(const std::string& stripe_id) {
  services_.damage.table(GetMetaGroup(stripe_id))
      .RequestTurn({.rank = DamageTable::kLowestPriorityRank,
                    .is_stripe = true,
                    .id = *RawId::FromBytes(stripe_id)});
  services_.damage.has_progressed().NotifyAll();
}

Task<bool> Repairer::MoveCopy(const ProtectionGroup& group, NodeId source, NodeId destination) {
  const RepairContext context = MakeContext(group, {});
  const std::optional<RepairStep> step = StepChooser(group, context).MoveCopy(source, destination);
  if (!step) co_return false;
  co_return co_await RunOptionalStep(group, *step, "rebalance");
}

Task<uint64_t> Repairer::AddHotReplicas(const ProtectionGroup& group, uint8_t piece_index) {
  const RepairContext context = MakeContext(group, {});
  const std::optional<RepairStep> step = StepChooser(group, context).AddHotReplicas(piece_index);
  if (!step) co_return 0;
  uint64_t bytes = 0;
  for (const PlanOutput& output : step->plan.outputs) {
    // Unlike the repair topology, the cluster's leaves out the disks' reserves.
    if (!services_.cluster.topology().CanStore(output.node, output.length)) co_return 0;
    bytes += output.length;
  }
  const bool is_committed = co_await RunOptionalStep(group, *step, "hot_replicas");
  co_return is_committed ? bytes : 0;
}

Task<bool> Repairer::RunOptionalStep(const ProtectionGroup& group, const RepairStep& step,
                                     const char* name) {
  FailureHistory failures;
  const std::optional<absl::Status> status = co_await RunTransfer(step, PlanPriority(), failures);
  if (!status) co_return false;
  metrics_.steps.Add({{"step", name}, {"result", status->ok() ? "done" : "failed"}}).Increment();
  spdlog::info("repair step={} {}_id={} source={} destination={}: {}", name,
               group.stripe ? "stripe" : "block", EncodeHex(group.id()),
               step.plan.steps.front().node, step.plan.outputs.front().node, status->ToString());
  co_return status->ok();
}

size_t Repairer::GetConcurrencyLimit() const {
  // Until the directory has settled, running nodes look dead.
  if (!services_.runner.directory().is_settled()) return 0;
  return std::clamp(topology().node_count() * kRepairsPerNode, kMinConcurrentRepairs,
                    kMaxConcurrentRepairs);
}

Task<void> Repairer::RunForever() {
  DamageMonitor& damage = services_.damage;
  for (TimePoint next_update_time;;) {
    while (CountRunningTurns() < GetConcurrencyLimit()) {
      const auto next = FindNextTurn();
      if (!next) break;
      const auto [turn, table] = *next;
      table->StartTurn(turn);
      if (turn.rank < 0) unreadable_ids_.insert(turn.id.ToBytes());
      Spawn(services_.executor, RunTurn(*table, turn));
    }
    if (const TimePoint now = Clock::now(); now >= next_update_time) {
      next_update_time = now + kRetryInterval;
      slow_nodes_.RemoveExpired(now);
      metrics_.lost_nodes.Set(static_cast<double>(damage.outages().CountLostNodes()));
    }
    size_t turn_count = 0;
    for (GroupId meta_group = 0; meta_group < damage.meta_group_count(); ++meta_group) {
      turn_count +=
          damage.table(meta_group).queued_count() + damage.table(meta_group).running_count();
    }
    metrics_.queued_groups.Set(static_cast<double>(turn_count));
    co_await damage.has_progressed().WaitFor(kRetryInterval);
  }
}

size_t Repairer::CountRunningTurns() {
  DamageMonitor& damage = services_.damage;
  size_t count = 0;
  for (GroupId meta_group = 0; meta_group < damage.meta_group_count(); ++meta_group) {
    if (damage.IsReachable(meta_group)) count += damage.table(meta_group).running_count();
  }
  return count;
}

std::optional<std::pair<Repairer::Turn, DamageTable*>> Repairer::FindNextTurn() {
  std::optional<std::pair<Turn, DamageTable*>> next;
  for (GroupId meta_group = 0; meta_group < services_.damage.meta_group_count(); ++meta_group) {
    if (!services_.damage.IsReachable(meta_group)) continue;
    DamageTable& table = services_.damage.table(meta_group);
    const std::optional<Turn> turn = table.FindNextTurn(HasUnreadableSlot(), Clock::now());
    if (turn && (!next || *turn < next->first)) next.emplace(*turn, &table);
  }
  return next;
}

bool Repairer::HasTurnBelowRank(int rank) {
  const auto next = FindNextTurn();
  return next && next->first.rank < rank;
}

Task<void> Repairer::RunTurn(DamageTable& table, Turn turn) {
  const std::string id = turn.id.ToBytes();
  FailureHistory failures;
  if (auto saved = failure_histories_.extract(id)) failures = std::move(saved.mapped());
  const std::optional<absl::Status> status = co_await RepairGroup(table, turn, failures);
  if (status != absl::OkStatus() && !failures.suspect_sets.empty()) {
    if (failure_histories_.size() >= kMaxFailureHistoryCount) failure_histories_.clear();
    failure_histories_[id] = {.suspect_sets = std::move(failures.suspect_sets),
                              .slow_sender_sets = std::move(failures.slow_sender_sets),
                              .destination_sets = std::move(failures.destination_sets)};
  }
  if (status && !status->ok()) {
    spdlog::warn("cannot repair {}_id={}: {}", turn.is_stripe ? "stripe" : "block", EncodeHex(id),
                 status->ToString());
  }
  unreadable_ids_.erase(id);
  if (status) {
    table.FinishTurn(turn.id, status->ok(), Clock::now());
  } else {
    table.RequeueTurn(turn.id);
  }
  services_.damage.has_progressed().NotifyAll();
}

Task<std::optional<absl::Status>> Repairer::RepairGroup(DamageTable& table, const Turn& turn,
                                                        FailureHistory& failures) {
  const std::string id = turn.id.ToBytes();
  for (int failure_count = 0;;) {
    CO_ASSIGN_OR_RETURN(const std::optional<ProtectionGroup> found,
                        co_await GetStore(id).LookupGroup(id, turn.is_stripe));
    if (found) table.UpdateGroup(*found);
    // A block that has joined a stripe is repaired under the stripe's ID.
    if (!found || found->id() != id) {
      table.RemoveGroup(turn.id);
      co_return absl::OkStatus();
    }
    const ProtectionGroup& group = *found;
    failures.intact_ranges.merge(scan_cache_.FindResults(group, Clock::now()));
    const auto step = ChooseStep(group, failures);
    if (!step.ok() && !failures.excluded_nodes.empty()) {
      // The only possible destination may have been blamed for its source's fault.
      failures.excluded_nodes.clear();
      continue;
    }
    if (!step.ok()) {
      metrics_.steps.Add({{"step", "plan"}, {"result", "failed"}}).Increment();
      if (absl::IsResourceExhausted(step.status()) && group.stripe && group.stripe->compacting()) {
        // Lets reclaim free the replicas that were made so far.
        CO_RETURN_IF_ERROR(co_await SetCompacting(group.id(), false));
      }
      co_return step.status();
    }
    if (!step->has_value()) co_return absl::OkStatus();

    const char* name = GetStepName((*step)->kind);
    const int loss_margin = GetLossMargin(group, space_.repair_topology());
    if (loss_margin < 0 && HasUnreadableSlot()) unreadable_ids_.insert(id);
    if (loss_margin < 0 && !unreadable_ids_.contains(id)) {
      co_return absl::UnavailableError("it has become unreadable, and waits for a repair slot");
    }
    const size_t scanned_count = failures.intact_ranges.size();
    const std::optional<absl::Status> result = co_await RunStep(group, **step, failures);
    if (!result) {
      if (HasTurnBelowRank(std::min<int>(turn.rank, loss_margin))) co_return std::nullopt;
      continue;
    }
    const absl::Status& status = *result;
    metrics_.steps.Add({{"step", name}, {"result", status.ok() ? "done" : "failed"}}).Increment();
    spdlog::info("repair step={} {}_id={} loss_margin={}: {}", name,
                 turn.is_stripe ? "stripe" : "block", EncodeHex(id), loss_margin,
                 status.ToString());
    // A salvage needs all damaged copies to be scanned in one turn.
    if (failures.intact_ranges.size() > scanned_count) continue;
    if (!status.ok() && ++failure_count == kMaxFailedSteps) co_return AddContext(status, name);
  }
}

PlanningContext Repairer::GetPlanningContext() {
  const NodeDirectory& directory = services_.runner.directory();
  if (topology_revision_ != directory.topology_revision()) {
    topology_revision_ = directory.topology_revision();
    state_revision_.reset();
    space_.SetTopology(topology());
    placer_ =
        std::make_unique<ReplicaPlacer>(space_.repair_topology(), services_.options.placement);
    compaction_placer_ =
        std::make_unique<ReplicaPlacer>(space_.compaction_topology(), services_.options.placement);
    prices_.SetTopology(topology());
  }
  if (slowdown_revision_ != services_.runner.slowdown_revision()) {
    slowdown_revision_ = services_.runner.slowdown_revision();
    prices_.ApplySlowdowns(services_.runner.slowdowns());
  }
  if (state_revision_ != directory.state_revision()) {
    state_revision_ = directory.state_revision();
    // Otherwise a node that has returned counts as lost, and as a destination.
    services_.damage.UpdateNodes();
    space_.UpdateStates(topology(), services_.cluster.view(), Clock::now());
  }
  return {.topology = &space_.compaction_topology(),
          .prices = prices_.prices(),
          .max_pieces_per_rack = services_.options.max_pieces_per_rack};
}

absl::StatusOr<std::optional<RepairStep>> Repairer::ChooseStep(const ProtectionGroup& group,
                                                               const FailureHistory& failures) {
  return ChooseRepairStep(group, MakeContext(group, failures));
}

RepairContext Repairer::MakeContext(const ProtectionGroup& group, const FailureHistory& failures) {
  PlanningContext planning = GetPlanningContext();
  const bool is_compaction = group.stripe && group.stripe->compacting();
  if (!is_compaction) planning.topology = &space_.repair_topology();
  return {
      .planning = planning,
      .placer = is_compaction ? compaction_placer_.get() : placer_.get(),
      .lost_nodes = services_.damage.outages().ListLeavingNodes(group, space_.repair_topology()),
      .excluded_nodes = failures.excluded_nodes,
      .suspect_sets = failures.suspect_sets,
      .slow_nodes = &slow_nodes_,
      .intact_ranges = failures.intact_ranges,
      .is_disk_serving =
          [&view = services_.cluster.view()](NodeId node, DiskIndex disk) {
            return std::cmp_less(node, view.statuses_size()) &&
                   GetDiskState(view.statuses(static_cast<int>(node)).load(), disk) ==
                       proto::DISK_SERVING;
          },
      .are_deletes_frozen = services_.cluster.view().cluster().deletes_frozen()};
}

void Repairer::CountPlan(const Plan& plan, int count) {
  prices_.CountFlows(ListFlows(plan),
                     std::ranges::max(plan.outputs, {}, &PlanOutput::length).length, count);
}

Task<std::optional<absl::Status>> Repairer::RunStep(const ProtectionGroup& group,
                                                    const RepairStep& step,
                                                    FailureHistory& failures) {
  switch (step.kind) {
    case RepairStep::Kind::kCopy:
    case RepairStep::Kind::kDecode:
    case RepairStep::Kind::kSalvage:
      co_return co_await RunTransfer(step, GetPriority(group, space_.repair_topology()), failures);
    case RepairStep::Kind::kScan:
    case RepairStep::Kind::kAdopt:
      co_return co_await AdoptCopy(step, failures.intact_ranges);
    case RepairStep::Kind::kDrop:
      co_return co_await Commit(step, {});
    case RepairStep::Kind::kStartCompaction:
      co_return co_await SetCompacting(group.id(), true);
    case RepairStep::Kind::kRetireStripe:
      break;
  }
  co_return (co_await services_.groups.Call(MakeRetireRequest(epoch(), group.id()))).status();
}

Task<std::optional<absl::Status>> Repairer::RunTransfer(const RepairStep& step,
                                                        PlanPriority priority,
                                                        FailureHistory& failures) {
  std::vector<NodeId> fast_senders;
  for (const Flow& flow : ListFlows(step.plan)) {
    if (!slow_nodes_.IsSlowSender(flow.source)) fast_senders.push_back(flow.source);
  }
  CountPlan(step.plan, 1);
  space_.ReserveOutputs(step.plan);
  const Duration timeout =
      std::max(kRecheckInterval, kRecheckIntervalPerTurn * static_cast<int>(CountRunningTurns()));
  const auto is_obsolete = [&, start_time = Clock::now()] {
    const bool has_waited = Clock::now() - start_time >= kRecheckInterval;
    return services_.damage.change_time() > start_time ||
           (has_waited && HasTurnBelowRank(priority.rank));
  };
  const std::optional<TransferId> grant =
      co_await services_.runner.AcquireGrant(step.plan, priority, timeout, is_obsolete);
  if (!grant) {
    CountPlan(step.plan, -1);
    space_.ReleaseOutputs(step.plan, /*are_written=*/false, Clock::now());
    co_return std::nullopt;
  }
  const double timeout_factor =
      ComputeTimeoutFactor(step.plan, failures.slow_sender_sets, failures.destination_sets);
  absl::StatusOr<PlanResult> result =
      co_await RunPlan(step, *grant, timeout_factor, std::move(fast_senders));
  services_.runner.ReleaseGrant(*grant);
  CountPlan(step.plan, -1);
  const bool has_suspect =
      result.ok() && result->failure && result->failure->GetFailedNode() != kNoNode;
  absl::Status status = result.status();
  if (result.ok()) status = co_await FinishPlan(step, *std::move(result), failures);
  // Otherwise a salvage that keeps failing would keep replacing a copy or decode that works again.
  if (!status.ok() && !has_suspect && step.kind == RepairStep::Kind::kSalvage) {
    AppendSuspectSet({}, failures.suspect_sets);
  }
  space_.ReleaseOutputs(step.plan, /*are_written=*/status.ok(), Clock::now());
  if (!status.ok()) co_await AbortAttempt(step.commit.attempt_id());
  co_return status;
}

Task<absl::StatusOr<PlanResult>> Repairer::RunPlan(const RepairStep& step, TransferId grant,
                                                   double timeout_factor,
                                                   std::vector<NodeId> fast_senders) {
  RepairStore& store = GetStore(step.commit.attempt_id());
  CO_RETURN_IF_ERROR((co_await store.OpenAttempt(step.MakeOpenRequest(epoch()))).status());
  const auto execution = services_.runner.CreateExecution(step.plan, step.bindings, grant);
  execution->UseCumulativeTimeout(timeout_factor);
  Spawn(services_.executor, CancelWhenStale(execution, step.commit, std::move(fast_senders)));
  co_return co_await execution->Run();
}

Task<void> Repairer::CancelWhenStale(std::weak_ptr<PlanExecution> execution,
                                     proto::CommitRepairRequest commit,
                                     std::vector<NodeId> fast_senders) {
  const auto is_slow = [this](NodeId node) { return slow_nodes_.IsSlowSender(node); };
  const char* cause = nullptr;
  while (cause == nullptr) {
    co_await Sleep(kRecheckInterval);
    if (execution.expired()) co_return;
    if (std::ranges::any_of(fast_senders, is_slow)) {
      cause = "another transfer has found one of the senders to be slow";
      break;
    }
    for (const proto::BlockRepair& repair : commit.repairs()) {
      const auto block = co_await GetStore(repair.block_id()).LookupBlock(repair.block_id());
      if (block.ok() && (!*block || (*block)->version() != repair.block_version())) {
        cause = "a block changed or was deleted during the transfer";
      }
    }
  }
  if (const auto running = execution.lock()) running->Cancel(absl::AbortedError(cause));
}

Task<absl::Status> Repairer::FinishPlan(const RepairStep& step, PlanResult result,
                                        FailureHistory& failures) {
  if (result.failure) {
    const std::string cause(result.failure->status.message());
    for (const proto::CopyLocation& copy : result.bad_copies) {
      CO_RETURN_IF_ERROR(
          co_await ReportBadCopy(services_.groups.group(GetMetaGroup(copy.copy_id())),
                                 copy.node_id(), copy.copy_id(), cause));
      failures.intact_ranges.erase(copy.copy_id());
      scan_cache_.Remove(copy.copy_id());
    }
    RecordFailure(step.plan, *result.failure, failures);
    co_return result.failure->status;
  }
  CO_RETURN_IF_ERROR(co_await Commit(step, std::move(result.copies)));
  for (const PlanOutput& output : step.plan.outputs) {
    metrics_.written_bytes.Increment(static_cast<double>(output.length));
  }
  for (const Flow& flow : ListFlows(step.plan)) {
    if (topology().rack_of(flow.source) == topology().rack_of(flow.destination)) continue;
    metrics_.cross_rack_bytes.Increment(static_cast<double>(flow.bytes));
  }
  co_return absl::OkStatus();
}

void Repairer::RecordFailure(const Plan& plan, const PlanFailure& failure,
                             FailureHistory& failures) {
  if (failure.GetFailedNode() == kNoNode) return;
  if (failure.slow_flows.empty()) {
    failures.excluded_nodes.push_back(failure.GetFailedNode());
    AppendSuspectSet(ListSuspects(plan, failure), failures.suspect_sets);
    // A destination with a slow disk makes no flow slow: its sender only waits for the window.
    if (failure.kind == PlanFailure::Kind::kTimeout) {
      AppendSuspectSet(ListDestinations(plan), failures.destination_sets);
    }
    return;
  }
  SuspectSet senders;
  for (const FlowTimes& flow : failure.slow_flows) {
    slow_nodes_.AddSlowFlow(flow.source, flow.destination, Clock::now());
    failures.excluded_nodes.push_back(flow.destination);
    AppendSuspectSet({flow.source, flow.destination}, failures.suspect_sets);
    // A flow into a slow sender may only have waited for that node's acknowledgements.
    if (std::ranges::count(failure.slow_flows, flow.destination, &FlowTimes::source) == 0) {
      senders.push_back(flow.source);
    }
  }
  AppendSuspectSet(std::move(senders), failures.slow_sender_sets);
}

Task<absl::Status> Repairer::AdoptCopy(const RepairStep& step, IntactRanges& intact_ranges) {
  ByteRanges& ranges = intact_ranges[step.adopted_copy.source.copy_id()] = {};
  const std::array copies = {step.adopted_copy};
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await VerifyCopies(services_.runner.channel(), step.adopted_node,
                                            MakeScanRequest(step.adopted_copy)));
  CO_ASSIGN_OR_RETURN(const std::vector<BadCopy> bad_copies, FindBadCopies(copies, response));
  ranges = GetIntactRanges(step.adopted_copy, response);
  const proto::SourceCopy& source = step.adopted_copy.source;
  if (step.kind == RepairStep::Kind::kScan || !bad_copies.empty()) {
    const TimePoint now = Clock::now();
    scan_cache_.Add(source.copy_id(), step.adopted_node, ranges, now - start_time, now);
  }
  if (step.kind == RepairStep::Kind::kScan) co_return absl::OkStatus();
  if (!bad_copies.empty()) {
    const std::string& cause = bad_copies.front().cause;
    CO_RETURN_IF_ERROR(
        co_await ReportBadCopy(services_.groups.group(GetMetaGroup(source.copy_id())),
                               step.adopted_node, source.copy_id(), cause));
    co_return absl::DataLossError(cause);
  }
  co_return co_await Commit(step,
                            {MakeVerifiedCopy(source, step.adopted_node, response.incarnation(),
                                              response.results(0).report())});
}

// The metadata service compares the reports with the checksums recorded at write time.
Task<absl::Status> Repairer::Commit(const RepairStep& step,
                                    std::vector<proto::VerifiedCopy> reports) {
  CO_ASSIGN_OR_RETURN(
      const proto::AttemptResult result,
      co_await GetStore(step.commit.attempt_id()).Commit(step.MakeCommit(epoch(), reports)));
  if (result.state() == proto::OPERATION_COMMITTED) co_return absl::OkStatus();
  co_return absl::AbortedError(result.cause());
}

Task<void> Repairer::AbortAttempt(std::string attempt_id) {
  return GetStore(attempt_id).AbortAttempt(attempt_id);
}

Task<absl::Status> Repairer::SetCompacting(std::string stripe_id, bool is_compacting) {
  const auto request = MakeCompactingRequest(epoch(), stripe_id, is_compacting);
  co_return (co_await services_.groups.Call(request)).status();
}

}  // namespace stripeline
