// `stripeline maintenance`: announces that nodes will be off for a time, so that no data moves.

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "cli/disk_selection.h"
#include "cli/meta_connection.h"
#include "coding/reed_solomon.h"
#include "maintenance/group_lookup.h"

namespace stripeline {
namespace {

constexpr Duration kMaxDuration = 7 * 24h;

struct MaintenanceArguments {
  std::vector<std::string> names;
  std::string duration;  // Empty to end the maintenance.
};

// Returns `nodes` and those that are in maintenance already.
std::set<NodeId> AddNodesInMaintenance(const ClusterViewWatcher& cluster, std::set<NodeId> nodes) {
  for (NodeId node = 0; node < cluster.topology().node_count(); ++node) {
    if (cluster.status(node).maintenance_remaining_ms() > 0) nodes.insert(node);
  }
  return nodes;
}

absl::Status CheckVotersRemain(const ClusterConfig& config, const ClusterViewWatcher& cluster,
                               const std::set<NodeId>& stopped_nodes) {
  const auto is_stopped = [&](const ProcessConfig& meta) {
    return meta.is_voter && !IsLoopbackHost(meta.address.host) &&
           std::ranges::any_of(stopped_nodes, [&](NodeId node) {
             return cluster.node(node).declaration().host() == meta.address.host;
           });
  };
  const auto stopped_count = std::ranges::count_if(config.metas, is_stopped);
  if (config.is_test_stand_in || stopped_count <= kMetaVoterCount / 2) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrFormat(
      "refused: the machines in maintenance would include %d of the %d metadata voters",
      stopped_count, kMetaVoterCount));
}

// A stripe that cannot be decoded still serves its remaining data blocks.
bool LosesReadableData(const ProtectionGroup& group, const Topology& before,
                       const Topology& after) {
  const auto is_readable = [](const proto::BlockRecord& block, const Topology& topology) {
    return std::ranges::any_of(block.copies(),
                               [&](const auto& copy) { return IsReadable(copy, topology); });
  };
  const bool was_decodable = GetLossMargin(group, before) >= 0;
  return std::ranges::any_of(group.blocks, [&](const proto::BlockRecord& block) {
    return block.piece_index() < kDataPieceCount && !block.deleted() &&
           !is_readable(block, after) && (was_decodable || is_readable(block, before));
  });
}

// Fails if data with a copy on `nodes` is readable now, but not without `stopped_nodes`.
Task<absl::Status> CheckDataStaysReadable(MetaConnection& connection, std::set<NodeId> nodes,
                                          std::set<NodeId> stopped_nodes) {
  const Topology before = connection.cluster.topology();
  Topology after = before;
  for (const NodeId node : stopped_nodes) after.SetNodeState(node, {.alive = false});
  absl::flat_hash_set<std::string> unreadable_ids;
  const auto visit = [&](const ProtectionGroup& group) {
    if (GetLossMargin(group, after) < 0 && LosesReadableData(group, before, after)) {
      unreadable_ids.insert(group.id());
    }
  };
  std::vector<Task<absl::Status>> scans;
  scans.reserve(nodes.size());
  for (const NodeId node : nodes) {
    scans.push_back(VisitNodeGroups(connection.meta, node, ~DiskMask(), visit));
  }
  for (const absl::Status& status : co_await WhenAll(std::move(scans))) CO_RETURN_IF_ERROR(status);
  if (unreadable_ids.empty()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      absl::StrFormat("refused: %d blocks or stripes would be unreadable, counting the nodes that "
                      "are down or in maintenance",
                      unreadable_ids.size()));
}

Task<absl::Status> SetMaintenance(MetaConnection& connection, std::set<NodeId> nodes,
                                  Duration duration) {
  proto::SetMaintenanceRequest request;
  request.mutable_node_ids()->Assign(nodes.begin(), nodes.end());
  request.set_duration_ms(ToMilliseconds(duration));
  CO_RETURN_IF_ERROR((co_await connection.meta.Call(std::move(request))).status());
  co_return co_await connection.cluster.Refresh();
}

Task<absl::Status> StartMaintenance(const ClusterConfig& config, MetaConnection& connection,
                                    std::set<NodeId> nodes, Duration duration) {
  const auto check = [&](std::set<NodeId> stopped_nodes) -> Task<absl::Status> {
    CO_RETURN_IF_ERROR(CheckVotersRemain(config, connection.cluster, stopped_nodes));
    co_return co_await CheckDataStaysReadable(connection, nodes, stopped_nodes);
  };
  const std::set<NodeId> checked_nodes = AddNodesInMaintenance(connection.cluster, nodes);
  CO_RETURN_IF_ERROR(co_await check(checked_nodes));
  CO_RETURN_IF_ERROR(co_await SetMaintenance(connection, nodes, duration));
  // Another operator may have started a maintenance during the check.
  const std::set<NodeId> stopped_nodes = AddNodesInMaintenance(connection.cluster, nodes);
  if (std::ranges::includes(checked_nodes, stopped_nodes)) co_return absl::OkStatus();
  const absl::Status status = co_await check(stopped_nodes);
  if (!status.ok()) CO_RETURN_IF_ERROR(co_await SetMaintenance(connection, nodes, 0s));
  co_return status;
}

Task<absl::Status> ChangeMaintenance(ClientContext& context, MaintenanceArguments arguments) {
  Duration duration{};
  if (!arguments.duration.empty()) {
    CO_ASSIGN_OR_RETURN(duration, ParseDuration(arguments.duration));
    if (duration < 1s || duration > kMaxDuration) {
      co_return absl::InvalidArgumentError("--for: expected a duration from 1s to 7d");
    }
  }
  MetaConnection connection(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  std::set<NodeId> nodes;
  for (const std::string& name : arguments.names) {
    CO_ASSIGN_OR_RETURN(const auto selected, SelectNodes(connection.cluster.topology(), name));
    nodes.insert(selected.begin(), selected.end());
  }
  if (duration > 0s) {
    CO_RETURN_IF_ERROR(co_await StartMaintenance(context.config, connection, nodes, duration));
  } else {
    CO_RETURN_IF_ERROR(co_await SetMaintenance(connection, nodes, duration));
  }
  if (context.is_json) {
    PrintJson({{"node_count", nodes.size()}, {"duration_s", ToSeconds(duration)}});
  } else if (duration > 0s) {
    absl::PrintF("%d nodes may be off for %s\n", nodes.size(), FormatDuration(duration));
  } else {
    absl::PrintF("%d nodes are out of maintenance\n", nodes.size());
  }
  co_return absl::OkStatus();
}

void DefineMaintenance(CLI::App& root) {
  CLI::App* maintenance =
      root.add_subcommand("maintenance", "Switch nodes off for a time without moving their data");
  maintenance->require_subcommand(1);
  const auto arguments = std::make_shared<MaintenanceArguments>();
  CLI::App* start = maintenance->add_subcommand("start", "Start or extend a maintenance");
  start->add_option("--for", arguments->duration, "Repair starts after this time")
      ->type_name("DURATION")
      ->check([](const std::string& text) { return text.empty() ? "expected a duration" : ""; })
      ->required();
  for (CLI::App* command : {start, maintenance->add_subcommand("end", "End it early")}) {
    command->add_option("names", arguments->names, "Nodes or racks")->required();
    SetClientAction(*command, [arguments](ClientContext& context) {
      return ChangeMaintenance(context, *arguments);
    });
  }
}

const CommandRegistration kMaintenance(DefineMaintenance);

}  // namespace
}  // namespace stripeline
