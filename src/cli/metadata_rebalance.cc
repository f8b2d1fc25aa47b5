// `stripeline metadata rebalance` stores a target group for each slot. The groups move the slots by
// themselves, so the command only follows them, and can be interrupted and repeated.

#include "cli/metadata_rebalance.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/meta_connection.h"
#include "cli/wait_notice.h"
#include "client/group_discovery.h"
#include "client/slot_targets.h"
#include "monitoring/group_health.h"
#include "net/rpc_status.h"

namespace stripeline {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr size_t kMaxNamedNodeCount = 5;

struct RebalanceArguments {
  bool is_cancel = false;
  bool is_detached = false;
};

// What a step still waits for. Empty once it is complete.
using Awaited = absl::StatusOr<std::string>;

std::string DescribeMove(GroupId group, const proto::SlotMoveStatus& moves) {
  if (!moves.has_outgoing()) {
    if (moves.purged_slot_count() == 0) return "";
    return absl::StrFormat("group %d to remove the names of %d slots", group,
                           moves.purged_slot_count());
  }
  const proto::SlotMoveStatus::Outgoing& move = moves.outgoing();
  return absl::StrFormat("group %d to %s %d slots to group %d (%d records copied%s%s)", group,
                         move.is_handed_over() ? "hand over" : "copy", move.slot_count(),
                         move.destination_group(), move.copied_record_count(),
                         move.delay_cause().empty() ? "" : "; ", move.delay_cause());
}

class Rebalance {
 public:
  explicit Rebalance(ClientContext& context) : context_(context), connection_(context) {}

  Task<absl::Status> Run(RebalanceArguments arguments) {
    CO_RETURN_IF_ERROR(co_await connection_.cluster.Refresh());
    if (group_count() > 1 && arguments.is_cancel) {
      CO_RETURN_IF_ERROR((co_await connection_.meta.Call(proto::SetSlotTargetsRequest())).status());
    } else if (group_count() > 1) {
      CO_RETURN_IF_ERROR(co_await StartMoves());
      if (!arguments.is_detached) CO_RETURN_IF_ERROR(co_await WaitFor(&Rebalance::CheckMoves));
    }
    PrintResult(co_await ProbeGroups(connection_.groups, connection_.cluster.view()), arguments);
    co_return absl::OkStatus();
  }

 private:
  GroupId group_count() const { return connection_.groups.group_count(); }

  // Outlasts any outage: the groups resume by themselves.
  Task<absl::Status> WaitFor(Task<Awaited> (Rebalance::*check)()) {
    for (WaitNotice notice;; co_await Sleep(kPollInterval)) {
      Awaited awaited = co_await (this->*check)();
      if (IsRetryable(awaited.status()))
        awaited = absl::StrCat("the metadata: ", awaited.status().message());
      if (!awaited.ok() || awaited->empty()) co_return awaited.status();
      notice.Print(*awaited);
    }
  }

  Task<absl::Status> StartMoves() {
    const proto::ClusterRecord cluster = connection_.cluster.view().cluster();
    if (cluster.deletes_frozen()) {
      co_return absl::FailedPreconditionError(
          "no slot moves after a recovery until `stripeline fsck` has passed");
    }
    if (cluster.format_version() < kProtocolVersion) {
      co_return absl::FailedPreconditionError("no slot moves until every process is upgraded");
    }
    CO_RETURN_IF_ERROR(co_await WaitFor(&Rebalance::CheckGroups));
    CO_ASSIGN_OR_RETURN(const auto map, co_await connection_.meta.Call(proto::GetSlotMapRequest()));
    const std::vector<GroupId> owners = ListSlotOwners(map);
    // A repeated command keeps the moves in progress.
    const std::vector<GroupId> planned(map.target_groups().begin(), map.target_groups().end());
    targets_ = PlanSlotTargets(planned.empty() ? owners : planned, group_count());
    moved_slot_count_ = CountMisplacedSlots(map);
    if (moved_slot_count_ > 0 || cluster.group_count() > 0) {
      CO_RETURN_IF_ERROR(co_await PublishGroups(connection_.meta, context_.config));
    }
    if (moved_slot_count_ == 0) co_return absl::OkStatus();
    CO_RETURN_IF_ERROR(co_await WaitFor(&Rebalance::CheckNodes));
    if (!context_.is_json) std::cout << "Moving " << moved_slot_count_ << " slots\n" << std::flush;
    co_return co_await WaitFor(&Rebalance::StoreTargets);
  }

  Task<Awaited> CheckGroups() {
    const GroupHealth health = co_await ProbeGroups(connection_.groups, connection_.cluster.view());
    for (GroupId group = 0; group < group_count(); ++group) {
      CO_RETURN_IF_ERROR(AddContext(health[group].status(), absl::StrCat("group ", group)));
    }
    co_return "";
  }

  // A group reclaims nothing on a node that has not reconciled with it.
  Task<Awaited> CheckNodes() {
    ClusterViewWatcher& cluster = connection_.cluster;
    CO_RETURN_IF_ERROR(co_await cluster.Refresh());
    proto::GetGroupStatusRequest request;
    request.set_with_unreconciled_nodes(true);
    for (GroupId group = kRootGroup + 1; group < group_count(); ++group) {
      CO_ASSIGN_OR_RETURN(const auto status,
                          co_await connection_.groups.group(group).Call(request));
      std::vector<std::string> names;
      for (const NodeId node : status.unreconciled_node_ids()) {
        if (node < cluster.topology().node_count() && cluster.topology().node_state(node).alive)
          names.push_back(cluster.node(node).declaration().name());
      }
      const size_t node_count = names.size();
      if (node_count == 0) continue;
      names.resize(std::min(node_count, kMaxNamedNodeCount));
      co_return absl::StrFormat("%d nodes to reconcile with group %d, such as %s", node_count,
                                group, absl::StrJoin(names, " "));
    }
    co_return "";
  }

  Task<Awaited> StoreTargets() {
    proto::SetSlotTargetsRequest request;
    request.mutable_target_groups()->Assign(targets_.begin(), targets_.end());
    CO_RETURN_IF_ERROR((co_await connection_.meta.Call(std::move(request))).status());
    co_return "";
  }

  Task<Awaited> CheckMoves() {
    CO_ASSIGN_OR_RETURN(const auto map, co_await connection_.meta.Call(proto::GetSlotMapRequest()));
    const int misplaced_count = CountMisplacedSlots(map);
    if (misplaced_count > 0 && !std::ranges::equal(map.target_groups(), targets_)) {
      co_return absl::AbortedError(
          absl::StrCat("the rebalance was cancelled or replaced, or the metadata was recovered: "
                       "remaining_slots=",
                       misplaced_count));
    }
    const GroupHealth health = co_await ProbeGroups(connection_.groups, connection_.cluster.view());
    std::vector<std::string> steps;
    steps.reserve(health.size());
    for (GroupId group = 0; group < group_count(); ++group) {
      steps.push_back(health[group].ok() ? DescribeMove(group, health[group]->moves())
                                         : absl::StrCat("group ", group, ", which is down"));
    }
    std::erase(steps, "");
    if (steps.empty() && misplaced_count == 0 && map.unowned_slots().empty()) co_return "";
    co_return absl::StrFormat("%s; %d of %d slots have moved",
                              steps.empty() ? "the next move" : absl::StrJoin(steps, ", and for "),
                              moved_slot_count_ - misplaced_count, moved_slot_count_);
  }

  int CountMisplacedSlots(const proto::SlotMap& map) const {
    int slot_count = 0;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (GetSlotGroup(map, slot) != targets_[slot]) ++slot_count;
    }
    return slot_count;
  }

  void PrintResult(const GroupHealth& health, RebalanceArguments arguments) const {
    const bool is_running = arguments.is_detached && moved_slot_count_ > 0;
    const char* state = is_running ? "running" : "even";
    if (arguments.is_cancel) state = "cancelled";
    const double elapsed_s = ToSeconds(Clock::now() - start_time_);
    if (context_.is_json) {
      return PrintJson({{"state", state},
                        {"slot_count", moved_slot_count_},
                        {"elapsed_s", elapsed_s},
                        {"metadata_groups", DescribeGroups(health)}});
    }
    absl::PrintF("Groups     %s\n", SummarizeGroups(health));
    if (arguments.is_cancel) {
      std::cout << "Cancelled. Slots that have moved stay in their new groups.\n";
    } else if (is_running) {
      std::cout << "Run the command again to follow the moves.\n";
    } else if (moved_slot_count_ == 0) {
      std::cout << "The groups are even.\n";
    } else {
      absl::PrintF(
          "Moved %d slots in %.0f s. Back up the metadata now: an earlier backup of one group "
          "no longer fits the others.\n",
          moved_slot_count_, elapsed_s);
    }
  }

  ClientContext& context_;
  MetaConnection connection_;
  const TimePoint start_time_ = Clock::now();
  std::vector<GroupId> targets_;
  int moved_slot_count_ = 0;
};

Task<absl::Status> RunRebalance(ClientContext& context, RebalanceArguments arguments) {
  co_return co_await Rebalance(context).Run(arguments);
}

Task<absl::Status> AdoptSlots(ClientContext& context, GroupId group) {
  MetaConnection connection(context);
  if (group >= connection.groups.group_count()) {
    co_return absl::NotFoundError(
        absl::StrCat("the configuration has no [[metas]] with group = ", group));
  }
  // A group that is down may own them.
  CO_ASSIGN_OR_RETURN(const SlotCoverage coverage, co_await FetchSlotCoverage(connection.groups));
  CO_ASSIGN_OR_RETURN(const auto map, co_await connection.meta.Call(proto::GetSlotMapRequest()));
  const size_t slot_count = coverage.ListDoubtfulSlots().size();
  if (slot_count == 0 || map.unowned_slots().empty()) {
    co_return absl::FailedPreconditionError("every slot has an owner");
  }
  proto::AdoptSlotsRequest request;
  request.set_slots(map.unowned_slots());
  CO_RETURN_IF_ERROR((co_await connection.groups.group(group).Call(std::move(request))).status());
  if (context.is_json) {
    PrintJson({{"group", group}, {"slot_count", slot_count}});
  } else {
    absl::PrintF("Group %d adopts %d slots, with those of their objects that it still has.\n",
                 group, slot_count);
  }
  co_return absl::OkStatus();
}

}  // namespace

void DefineSlotCommands(CLI::App& metadata) {
  CLI::App* rebalance = metadata.add_subcommand(
      "rebalance", "Move hash slots until the metadata groups are even, while they serve");
  const auto arguments = std::make_shared<RebalanceArguments>();
  CLI::Option* no_wait =
      rebalance->add_flag("--no-wait", arguments->is_detached, "Return once the moves have begun");
  rebalance->add_flag("--cancel", arguments->is_cancel, "Stop the moves")->excludes(no_wait);
  SetClientAction(*rebalance, [arguments](ClientContext& context) {
    return RunRebalance(context, *arguments);
  });

  CLI::App* adopt = metadata.add_subcommand(
      "adopt-slots", "After a restore, give the slots that no group owns to one group");
  const auto group = std::make_shared<GroupId>();
  adopt->add_option("--group", *group, "Their new owner")->required();
  adopt->add_flag("--accept-data-loss")
      ->description("Objects that the group lacks are lost")
      ->required();
  SetClientAction(*adopt, [group](ClientContext& context) { return AdoptSlots(context, *group); });
}

}  // namespace stripeline
