#include "cli/maintenance_checks.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "cli/wait_notice.h"
#include "coding/reed_solomon.h"
#include "maintenance/group_lookup.h"
#include "metadata/copy_holder.h"
#include "metalog/identity.h"
#include "metalog/recovery_quorum.h"
#include "metalog/voter_calls.h"

namespace stripeline {
namespace {

constexpr Duration kPollInterval = 200ms;

Task<absl::Status> WaitUntilLivenessIsKnown(ClusterViewWatcher& cluster) {
  WaitNotice notice;
  while (true) {
    CO_RETURN_IF_ERROR(co_await cluster.Refresh());
    if (std::ranges::all_of(cluster.view().statuses(), IsLivenessKnown)) co_return absl::OkStatus();
    notice.Print("the metadata writer to hear from every node");
    co_await Sleep(kPollInterval);
  }
}

// Returns `nodes` and those that are in maintenance already.
std::set<NodeId> AddNodesInMaintenance(const ClusterViewWatcher& cluster, std::set<NodeId> nodes) {
  for (NodeId node = 0; node < cluster.topology().node_count(); ++node) {
    if (cluster.status(node).maintenance_remaining_ms() > 0) nodes.insert(node);
  }
  return nodes;
}

// True if `meta` shares a machine with one of `stopped_nodes`, or its whole rack is among them.
bool IsStoppedWithNodes(const ProcessConfig& meta, const ClusterViewWatcher& cluster,
                        const std::set<NodeId>& stopped_nodes) {
  const Topology& topology = cluster.topology();
  const auto is_stopped = [&](NodeId node) { return stopped_nodes.contains(node); };
  return std::ranges::any_of(stopped_nodes, [&](NodeId node) {
    const proto::NodeDeclaration& declaration = cluster.node(node).declaration();
    return (declaration.host() == meta.address.host && !IsLoopbackHost(meta.address.host)) ||
           (declaration.rack_name() == meta.rack &&
            std::ranges::all_of(topology.nodes_in_rack(topology.rack_of(node)), is_stopped));
  });
}

// Returns the voters that follow a writer with a quorum, and so can acknowledge writes.
Task<std::set<std::string>> ListServingVoters(const ClientContext& context,
                                              const ClusterConfig& group_config) {
  RpcClient client(context.executor, context.tls);
  const auto voters = co_await metalog::ProbeVoters(group_config, client);
  std::set<std::string> names;
  for (const auto& voter :
       metalog::SelectEligibleVoters(voters, metalog::FormatVoterSet(group_config))) {
    if (voter.is_generation_serving()) names.insert(voter.name());
  }
  co_return names;
}

Task<absl::Status> CheckVotersRemain(const ClientContext& context,
                                     const ClusterViewWatcher& cluster,
                                     std::set<NodeId> stopped_nodes, GroupId group) {
  const ClusterConfig group_config = context.config.SelectMetaGroup(group);
  std::vector<std::string> stopped_names;
  std::vector<std::string> other_names;
  for (const ProcessConfig& meta : group_config.metas) {
    if (!meta.is_voter) continue;
    (IsStoppedWithNodes(meta, cluster, stopped_nodes) ? stopped_names : other_names)
        .push_back(meta.name);
  }
  if (context.config.is_test_stand_in || stopped_names.empty()) co_return absl::OkStatus();
  const std::set<std::string> serving_names = co_await ListServingVoters(context, group_config);
  std::erase_if(other_names, [&](const std::string& name) { return serving_names.contains(name); });
  const size_t missing_count = stopped_names.size() + other_names.size();
  if (missing_count <= kMetaVoterCount / 2) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(absl::StrFormat(
      "refused: %d of the %d metadata voters would be missing: in_maintenance=[%s] down=[%s]",
      missing_count, kMetaVoterCount, absl::StrJoin(stopped_names, ", "),
      absl::StrJoin(other_names, ", ")));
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
  for (GroupId group = 0; group < connection.groups.group_count(); ++group) {
    for (const NodeId node : nodes) {
      scans.push_back(VisitNodeGroups(connection.groups.group(group), node, ~DiskMask(), visit));
    }
  }
  for (const absl::Status& status : co_await WhenAll(std::move(scans))) CO_RETURN_IF_ERROR(status);
  if (unreadable_ids.empty()) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(
      absl::StrFormat("refused: %d blocks or stripes would be unreadable, counting the nodes that "
                      "are down or in maintenance",
                      unreadable_ids.size()));
}

}  // namespace

Task<absl::Status> CheckMaintenanceIsSafe(const ClientContext& context, MetaConnection& connection,
                                          std::set<NodeId> nodes) {
  CO_RETURN_IF_ERROR(co_await WaitUntilLivenessIsKnown(connection.cluster));
  const std::set<NodeId> stopped_nodes = AddNodesInMaintenance(connection.cluster, nodes);
  for (GroupId group = 0; group < context.config.GetMetaGroupCount(); ++group) {
    CO_RETURN_IF_ERROR(
        co_await CheckVotersRemain(context, connection.cluster, stopped_nodes, group));
  }
  co_return co_await CheckDataStaysReadable(connection, std::move(nodes), stopped_nodes);
}

}  // namespace stripeline
