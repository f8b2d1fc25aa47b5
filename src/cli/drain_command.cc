// `stripeline drain`: retires a rack, a node or some of its disks. The archiver leader moves the
// copies, so the drain outlives the command.

#include <absl/strings/str_format.h>

#include <algorithm>
#include <iostream>
#include <iterator>
#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cli/disk_selection.h"
#include "cli/meta_connection.h"
#include "cli/metadata_output.h"
#include "cli/redundancy_request.h"
#include "client/node_declaration.h"
#include "maintenance/group_lookup.h"
#include "maintenance/options.h"
#include "metadata/disk_state.h"
#include "monitoring/drain_state.h"
#include "monitoring/redundancy_format.h"
#include "pricing/link_prices.h"
#include "repair/repair_step.h"

namespace stripeline {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kProgressInterval = 5s;
// A check may read the node's whole copy index, so the next waits this many times its duration.
constexpr int kCheckIdleFactor = 10;

struct DrainArguments {
  std::string name;
  std::vector<std::string> disks;
  bool cancel = false;
  bool no_wait = false;
};

constexpr const char* kBlockedContext = "the drain cannot progress now, and stays in force";
constexpr const char* kFreezeNotice =
    "files that no block lists may be needed, so keep the node and its disks in service unless "
    "they are lost: deletes are frozen; run `stripeline fsck`";

// A whole node, or one of its disks.
struct DrainTarget {
  NodeId node = 0;
  DiskIndex disk = kAnyDisk;
};

// What a drain still waits for. The counts are complete only if `block_ids` is empty, and include
// the node's copies whose disk is unknown.
struct RemainingCopies {
  std::vector<std::string> block_ids;
  GroupId meta_group = kRootGroup;  // Of those blocks.
  uint64_t tombstone_count = 0;
  uint64_t pending_count = 0;
  uint64_t spare_count = 0;
};

proto::NodeMode GetMode(const ClusterViewWatcher& cluster, DrainTarget target) {
  if (target.disk == kAnyDisk) return cluster.node(target.node).mode();
  const proto::DiskMode mode = GetDiskMode(cluster.node(target.node), target.disk);
  if (!IsInUse(mode)) return proto::NODE_DRAINED;
  return mode == proto::DISK_ACTIVE ? proto::NODE_ACTIVE : proto::NODE_DRAINING;
}

// Returns whether the archiver has finished the drain, but the target must not be retired yet.
bool AwaitsFsck(const ClusterViewWatcher& cluster, DrainTarget target) {
  return GetMode(cluster, target) == proto::NODE_DRAINED &&
         MayHoldUnindexedFiles(cluster.view(), target.node, target.disk);
}

Task<absl::Status> SetDraining(MetaClient& meta, DrainTarget target, bool is_draining) {
  if (target.disk == kAnyDisk) {
    proto::SetNodeModeRequest request;
    request.set_node_id(target.node);
    request.set_mode(is_draining ? proto::NODE_DRAINING : proto::NODE_ACTIVE);
    co_return (co_await meta.Call(request)).status();
  }
  proto::ChangeDisksRequest request;
  request.set_node_id(target.node);
  request.add_disk_indexes(target.disk);
  request.set_mode(is_draining ? proto::DISK_DRAINING : proto::DISK_ACTIVE);
  co_return (co_await meta.Call(request)).status();
}

// Reads the copy index up to the target's first kGroupPageSize blocks. The index is by node, so a
// disk's copies may begin on any page.
Task<absl::Status> AddRemainingCopies(MetaClient& meta, DrainTarget target,
                                      RemainingCopies& remaining) {
  const DiskMask disks = target.disk == kAnyDisk ? ~DiskMask() : DiskMask().set(target.disk);
  proto::ListNodeCopiesRequest request;
  request.set_node_id(target.node);
  request.set_limit(kGroupPageSize);
  std::vector<std::string>& block_ids = remaining.block_ids;
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await meta.Call(request));
    std::ranges::move(ListBlockIds(page, disks), std::back_inserter(block_ids));
    for (const proto::CopyRecord& copy : page.copies()) {
      if (!copy.block_id().empty() && !disks[copy.disk_index()]) continue;
      if (copy.state() == proto::COPY_TOMBSTONED) ++remaining.tombstone_count;
      if (copy.state() == proto::COPY_PENDING) ++remaining.pending_count;
      if (copy.state() == proto::COPY_SPARE) ++remaining.spare_count;
    }
    request.set_page_token(page.next_page_token());
  } while (block_ids.size() < kGroupPageSize && !request.page_token().empty());
  block_ids.resize(std::min<size_t>(block_ids.size(), kGroupPageSize));
  co_return absl::OkStatus();
}

// Stops at the first metadata group that has blocks on the target.
Task<absl::StatusOr<RemainingCopies>> ListRemainingCopies(MetaGroups& groups, DrainTarget target) {
  RemainingCopies remaining;
  for (GroupId group = 0; group < groups.group_count() && remaining.block_ids.empty(); ++group) {
    remaining.meta_group = group;
    CO_RETURN_IF_ERROR(co_await AddRemainingCopies(groups.group(group), target, remaining));
  }
  co_return remaining;
}

// Returns whether the archiver waits for the target's tombstoned and pending copies.
bool HasReachableFiles(const ClusterViewWatcher& cluster, DrainTarget target) {
  const proto::NodeStatus& status = cluster.status(target.node);
  const proto::NodeLoad& load = status.load();
  if (!status.alive()) return false;
  if (target.disk == kAnyDisk) return load.copy_count() > 0;
  return std::cmp_less(target.disk, load.disks_size()) &&
         GetDiskState(load, target.disk) == proto::DISK_SERVING &&
         load.disks(static_cast<int>(target.disk)).copy_count() > 0;
}

absl::Status MakeFrozenError() {
  return absl::FailedPreconditionError(
      "the remaining copies await their deletion, and deletes are frozen; run `stripeline fsck`");
}

// Plans the moves of the target's first copies as the archiver would. Returns the cause if there is
// no node for any of them, or if only deletes are left and those are frozen.
Task<absl::Status> CheckDrainCanProgress(const ClusterConfig& config, MetaConnection& connection,
                                         DrainTarget target, const RemainingCopies& remaining) {
  const bool are_deletes_frozen = connection.cluster.view().cluster().deletes_frozen();
  if (remaining.block_ids.empty()) {
    const bool awaits_deletes =
        remaining.tombstone_count > 0 && HasReachableFiles(connection.cluster, target);
    if (are_deletes_frozen && awaits_deletes) co_return MakeFrozenError();
    co_return absl::OkStatus();
  }
  CO_ASSIGN_OR_RETURN(const MaintenanceOptions options, ParseMaintenanceOptions(config));
  CO_ASSIGN_OR_RETURN(const std::vector<ProtectionGroup> groups,
                      co_await LookupBlockGroups(connection.groups.group(remaining.meta_group),
                                                 remaining.block_ids));
  const Topology& topology = connection.cluster.topology();
  const ReplicaPlacer placer(topology, options.placement);
  const LinkPrices prices = ComputeIdlePrices(topology, topology.GetLinkCaps());
  const RepairContext context{.planning = {.topology = &topology,
                                           .prices = prices,
                                           .max_pieces_per_rack = options.max_pieces_per_rack},
                              .placer = &placer,
                              .lost_nodes = {target.node},
                              .are_deletes_frozen = are_deletes_frozen,
                              .allows_fallback_adoption = false};
  absl::Status planning_status;
  for (const ProtectionGroup& group : groups) {
    const auto step = ChooseRepairStep(group, context);
    if (step.ok() && (*step || !are_deletes_frozen)) co_return absl::OkStatus();
    planning_status = step.ok()
                          ? MakeFrozenError()
                          : AddContext(step.status(), (group.stripe ? "stripe_id=" : "block_id=") +
                                                          EncodeHex(group.id()));
  }
  co_return planning_status;
}

void PrintAwaitedOperations(const RemainingCopies& remaining) {
  if (!remaining.block_ids.empty()) {
    if (remaining.spare_count == 0) return;
    absl::FPrintF(stderr,
                  "waiting for at least %d spare replicas, which stay until their stripes have all "
                  "14 pieces or their blocks have three other copies\n",
                  remaining.spare_count);
    return;
  }
  if (remaining.tombstone_count + remaining.pending_count == 0) return;
  absl::FPrintF(stderr,
                "no block has a copy left; waiting for %d deletes and for %d copies of open "
                "writes, which expire after 10 idle minutes\n",
                remaining.tombstone_count, remaining.pending_count);
}

void PrintProgress(const ClusterViewWatcher& cluster, const std::vector<DrainTarget>& targets,
                   const proto::RedundancyReport& report) {
  uint64_t copy_count = 0;
  uint64_t used_bytes = 0;
  const auto add_load = [&](const auto& load) {
    copy_count += load.copy_count();
    used_bytes += load.used_bytes();
  };
  for (const DrainTarget target : targets) {
    const proto::NodeStatus& status = cluster.status(target.node);
    if (!status.alive()) continue;
    if (target.disk == kAnyDisk) {
      add_load(status.load());
    } else if (std::cmp_less(target.disk, status.load().disks_size())) {
      add_load(status.load().disks(static_cast<int>(target.disk)));
    }
  }
  if (copy_count > 0) {
    absl::FPrintF(stderr, "%d copies (%s) left\n", copy_count, FormatByteSize(used_bytes));
  }
  // The copies of a dead node are rebuilt.
  const bool is_rebuild = report.drain().remaining_bytes() == 0;
  const auto progress = is_rebuild ? GetRepairProgress(report) : report.drain();
  if (progress.remaining_bytes() == 0) return;
  absl::FPrintF(stderr, "in the cluster: %s\n",
                DescribeProgress(progress, is_rebuild ? "rebuild" : "move"));
}

Task<absl::Status> WaitUntilDrained(ClientContext& context, MetaConnection& connection,
                                    std::vector<DrainTarget> targets) {
  const auto get_mode = [&](DrainTarget target) { return GetMode(connection.cluster, target); };
  const auto awaits_fsck = [&](DrainTarget target) {
    return AwaitsFsck(connection.cluster, target);
  };
  TimePoint next_report_time = Clock::now() + kProgressInterval;
  while (true) {
    if (std::ranges::count(targets, proto::NODE_ACTIVE, get_mode) > 0) {
      co_return absl::CancelledError("the drain was cancelled");
    }
    const auto draining = std::ranges::find(targets, proto::NODE_DRAINING, get_mode);
    if (draining == targets.end() && std::ranges::none_of(targets, awaits_fsck)) {
      co_return absl::OkStatus();
    }
    if (Clock::now() >= next_report_time) {
      if (draining == targets.end()) {
        co_return AddContext(absl::FailedPreconditionError(kFreezeNotice), kBlockedContext);
      }
      const TimePoint start_time = Clock::now();
      CO_ASSIGN_OR_RETURN(const RemainingCopies remaining,
                          co_await ListRemainingCopies(connection.groups, *draining));
      CO_RETURN_IF_ERROR(AddContext(
          co_await CheckDrainCanProgress(context.config, connection, *draining, remaining),
          kBlockedContext));
      const Duration idle_time = kCheckIdleFactor * (Clock::now() - start_time);
      next_report_time = Clock::now() + std::max(kProgressInterval, idle_time);
      if (!context.is_json) {
        PrintProgress(connection.cluster, targets, co_await FetchRedundancy(context));
        PrintAwaitedOperations(remaining);
      }
    }
    co_await Sleep(kPollInterval);
    CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  }
}

absl::StatusOr<std::vector<DrainTarget>> SelectTargets(const ClusterViewWatcher& cluster,
                                                       const DrainArguments& arguments) {
  ASSIGN_OR_RETURN(const std::vector<NodeId> nodes,
                   SelectNodes(cluster.topology(), arguments.name));
  std::vector<DrainTarget> targets;
  if (arguments.disks.empty()) {
    for (const NodeId node : nodes) targets.push_back({.node = node});
    return targets;
  }
  if (nodes.size() != 1) return absl::InvalidArgumentError("--disk needs a node, not a rack");
  ASSIGN_OR_RETURN(const auto disks, SelectDisks(cluster.node(nodes.front()), arguments.disks));
  for (const DiskIndex disk : disks) targets.push_back({.node = nodes.front(), .disk = disk});
  return targets;
}

void PrintState(const ClientContext& context, const ClusterViewWatcher& cluster,
                DrainTarget target) {
  const proto::NodeRecord& node = cluster.node(target.node);
  std::string name = node.declaration().name();
  std::string state = GetNodeStateName(cluster, target.node);
  if (target.disk != kAnyDisk) {
    name += ":" + node.disks(static_cast<int>(target.disk)).path();
    state = GetDiskStateName(cluster, target.node, target.disk);
  }
  if (context.is_json) {
    PrintJson({{"name", name}, {"state", state}});
  } else {
    absl::PrintF("%s is %s\n", name, state);
  }
}

// A node that was added after a backup and then lost cannot register with the restored metadata,
// and needs a record that says that it is drained. `name` is that of a node or a rack.
Task<absl::Status> RegisterForgottenNodes(const ClusterConfig& config, MetaConnection& connection,
                                          std::string name) {
  for (const ProcessConfig& node : config.nodes) {
    if (node.name != name && node.rack != name) continue;
    proto::GetNodeRequest query;
    query.set_name(node.name);
    absl::Status status = (co_await connection.meta.Call(query)).status();
    if (absl::IsNotFound(status)) {
      proto::RegisterNodeRequest request;
      *request.mutable_declaration() = DeclareNode(config, node);
      request.set_is_placeholder(true);
      status = (co_await connection.meta.Call(request)).status();
    }
    CO_RETURN_IF_ERROR(status);
  }
  co_return co_await connection.cluster.Refresh();
}

Task<absl::StatusOr<std::vector<DrainTarget>>> SetTargetModes(const ClientContext& context,
                                                              MetaConnection& connection,
                                                              DrainArguments arguments) {
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  if (connection.cluster.view().cluster().deletes_frozen() && !arguments.cancel &&
      arguments.disks.empty()) {
    CO_RETURN_IF_ERROR(co_await RegisterForgottenNodes(context.config, connection, arguments.name));
  }
  CO_ASSIGN_OR_RETURN(const auto targets, SelectTargets(connection.cluster, arguments));
  for (const DrainTarget target : targets) {
    if (!arguments.cancel && GetMode(connection.cluster, target) != proto::NODE_ACTIVE) continue;
    CO_RETURN_IF_ERROR(co_await SetDraining(connection.meta, target, !arguments.cancel));
  }
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  co_return targets;
}

Task<absl::Status> Drain(ClientContext& context, DrainArguments arguments) {
  MetaConnection connection(context);
  connection.cluster.InvalidateOnRecovery();
  const auto started = co_await SetTargetModes(context, connection, arguments);
  // After a restore, the first request of a running process can begin another recovery.
  if (connection.cluster.is_invalidated()) {
    std::cerr << "Note: the metadata was recovered during the command, which starts again.\n";
    co_return co_await Drain(context, arguments);
  }
  CO_ASSIGN_OR_RETURN(const std::vector<DrainTarget> targets, started);
  if (!arguments.cancel && !arguments.no_wait) {
    CO_RETURN_IF_ERROR(co_await WaitUntilDrained(context, connection, targets));
  }
  const auto may_hold_files = [&](DrainTarget target) {
    return MayHoldUnindexedFiles(connection.cluster.view(), target.node, target.disk);
  };
  if (!arguments.cancel && std::ranges::any_of(targets, may_hold_files)) {
    std::cerr << "Note: " << kFreezeNotice << ".\n";
  }
  for (const DrainTarget target : targets) PrintState(context, connection.cluster, target);
  co_return absl::OkStatus();
}

void DefineDrain(CLI::App& root) {
  CLI::App* command =
      root.add_subcommand("drain", "Move every copy off a rack, a node or a disk, to retire it");
  const auto arguments = std::make_shared<DrainArguments>();
  command->add_option("name", arguments->name, "A node or a rack")->required();
  command->add_option("--disk", arguments->disks, "Only these disks of the node, by path or index");
  command->add_flag("--cancel", arguments->cancel, "Put it back in service, also once drained");
  command->add_flag("--no-wait", arguments->no_wait, "Return as soon as the drain has started");
  SetClientAction(*command,
                  [arguments](ClientContext& context) { return Drain(context, *arguments); });
}

const CommandRegistration kDrain(DefineDrain);

}  // namespace
}  // namespace stripeline
