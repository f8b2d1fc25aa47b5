// Node registration, reconcile, modes and bad-copy reports.

#include <algorithm>
#include <vector>

#include "base/version.h"
#include "metadata/block_copies.h"
#include "metadata/blocks.h"
#include "metadata/copy_holder.h"
#include "metadata/deletion_rule.h"
#include "metadata/disk_state.h"
#include "metadata/disks.h"
#include "metadata/groups.h"
#include "metadata/handlers.h"
#include "metadata/node_declarations.h"
#include "metadata/operations.h"
#include "metadata/recovery.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxReportedCopies = 1000;
constexpr size_t kMaxRacksPerNode = 4;

// A registration without disks, such as a placeholder's, stands for one disk without an ID.
std::vector<proto::FoundDisk> ListFoundDisks(const proto::RegisterNodeRequest& request) {
  if (!request.disks().empty()) return {request.disks().begin(), request.disks().end()};
  proto::FoundDisk disk;
  disk.set_path(request.declaration().data_directory());
  disk.set_incarnation(UINT64_MAX);
  return {disk};
}

// Records the accepted disks in `response`. Fails unless they prove that the caller is the node.
absl::Status AcceptNodeDisks(const Transaction& state, const proto::ClusterRecord& cluster,
                             const proto::RegisterNodeRequest& request,
                             proto::RegisterNodeResponse& response) {
  proto::NodeRecord& node = *response.mutable_node();
  const std::vector<proto::FoundDisk> found = ListFoundDisks(request);
  RETURN_IF_ERROR(CheckFoundDisks(found));
  const auto get_rank = [&](uint64_t incarnation) { return RankIncarnation(state, incarnation); };
  std::optional<uint64_t> last_incarnation;
  for (proto::DiskDecision& decision : AcceptDisks(state, cluster, found, node)) {
    if (decision.refusal().empty()) {
      last_incarnation =
          std::ranges::max(last_incarnation.value_or(0),
                           found[response.decisions_size()].incarnation(), {}, get_rank);
    }
    *response.add_decisions() = std::move(decision);
  }
  if (!last_incarnation) return absl::FailedPreconditionError(response.decisions(0).refusal());
  if (get_rank(*last_incarnation) >= get_rank(node.incarnation())) return absl::OkStatus();
  // A copy of the machine must not displace the process that has used the disks since.
  RETURN_IF_ERROR(
      CheckLivenessIsKnown(state.environment().get_node_status(node.node_id()), node.node_id()));
  if (state.environment().is_node_alive(node.node_id())) {
    return absl::AbortedError(absl::StrFormat(
        "another process runs as node %s: incarnation=%d, but these disks have incarnation=%d",
        node.declaration().name(), node.incarnation(), *last_incarnation));
  }
  return absl::OkStatus();
}

// Refuses another rack than the last one for a node that holds blocks. `previous` is its record
// before this registration. While deletes are frozen, that record may predate a drain, a move or
// the node itself, so the accepted disks take precedence.
absl::Status CheckRackChange(const Reader& state, const proto::NodeRecord& previous,
                             const proto::RegisterNodeRequest& request,
                             const proto::RegisterNodeResponse& response) {
  const proto::NodeRecord& node = response.node();
  std::string last_rack_name = previous.declaration().rack_name();
  // Only the end of a drain tells the root that no other group has blocks on the node.
  bool may_hold_unrecorded_blocks =
      previous.mode() != proto::NODE_DRAINED && !previous.is_placeholder() &&
      last_rack_name != request.declaration().rack_name() && !ListDataGroups(state).empty();
  if (state.AreDeletesFrozen() && !request.disks().empty()) {
    const proto::FoundDisk* latest = nullptr;
    int empty_count = 0;
    for (int position = 0; position < request.disks_size(); ++position) {
      const proto::FoundDisk& disk = request.disks(position);
      if (!response.decisions(position).refusal().empty()) continue;
      if (disk.is_empty()) ++empty_count;
      if (latest == nullptr || RankIncarnation(state, disk.incarnation()) >
                                   RankIncarnation(state, latest->incarnation())) {
        latest = &disk;
      }
    }
    const auto is_attachable = [](proto::DiskMode mode) { return mode != proto::DISK_RETIRED; };
    if (empty_count ==
        std::ranges::count_if(node.disks(), is_attachable, &proto::DiskRecord::mode)) {
      return absl::OkStatus();
    }
    // If the order is unknown, the recorded rack stays acceptable: the disk may be a snapshot.
    const bool is_disk_later =
        RankIncarnation(state, latest->incarnation()) >
            RankIncarnation(state, previous.incarnation()) ||
        (request.declaration().rack_name() != last_rack_name &&
         MayBeFromOtherRestore(state, latest->incarnation(), previous.incarnation()));
    if (latest->rack_name().empty()) {
      // An earlier release has registered since, in an unknown rack. A refusal could lose data.
      if (is_disk_later) return absl::OkStatus();
    } else if (is_disk_later || latest->incarnation() == previous.incarnation()) {
      last_rack_name = latest->rack_name();
      may_hold_unrecorded_blocks = true;  // Even if drained: a cancellation may be lost.
    }
  }
  const proto::NodeDeclaration& declaration = request.declaration();
  if (last_rack_name.empty() || last_rack_name == declaration.rack_name() ||
      !(may_hold_unrecorded_blocks || HoldsBlocks(state, node.node_id()))) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(
      absl::StrCat("node ", declaration.name(), " holds blocks in rack ", last_rack_name,
                   "; drain it before moving it to rack ", declaration.rack_name(),
                   state.AreDeletesFrozen() ? ", and end the freeze of deletes" : ""));
}

void ConfirmPendingCopy(Transaction& state, const proto::ReconcileNodeRequest& request, int index) {
  const std::string& copy_id = request.present_pending_copy_ids(index);
  std::optional<proto::CopyRecord> copy = state.FindCopy(request.node_id(), copy_id);
  if (!copy || copy->state() != proto::COPY_PENDING) return;
  copy->set_confirmed_incarnation(request.incarnation());
  copy->set_confirmed_length(request.present_pending_lengths(index));
  copy->clear_confirmed_disk();
  if (index < request.present_pending_disks_size()) {
    *copy->mutable_confirmed_disk() = request.present_pending_disks(index);
  }
  state.Put(MakeKey(Table::kCopy, request.node_id(), copy_id), *copy);
}

absl::Status CheckDiskIndex(const proto::NodeRecord& node, DiskIndex index) {
  return CheckCount("disk_index + 1", size_t{index} + 1, node.disks_size());
}

absl::Status RecordMovedCopy(Transaction& state, proto::NodeRecord& node,
                             const proto::ReconcileNodeRequest::MovedCopy& moved) {
  RETURN_IF_ERROR(CheckDiskIndex(node, moved.disk_index()));
  // The reconcile that follows the retirement reports the copy as missing.
  if (GetDiskMode(node, moved.disk_index()) == proto::DISK_RETIRED) return absl::OkStatus();
  std::optional<proto::CopyRecord> copy = state.FindCopy(node.node_id(), moved.copy_id());
  if (!copy || !BelongsToBlock(*copy)) return absl::OkStatus();
  ResumeDrain(node, moved.disk_index());
  copy->set_disk_index(moved.disk_index());
  const proto::BlockRecord before = state.GetBlock(copy->block_id());
  proto::BlockRecord after = before;
  SetBlockCopy(after, *copy, copy->state());
  UpdateBlock(state, before, after, proto::TOMBSTONE_CAUSE_UNSPECIFIED);
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<proto::RegisterNodeResponse> RegisterNode(
    Transaction& state, const proto::RegisterNodeRequest& request) {
  const proto::NodeDeclaration& declaration = request.declaration();
  RETURN_IF_ERROR(CheckDeclaration(declaration));
  auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  if (cluster.cluster_id().empty()) {
    cluster.set_cluster_id(state.request_id());
    cluster.set_format_version(kProtocolVersion);
  }
  const std::string name_key = MakeKey(Table::kNodeName, declaration.name());
  const std::optional<std::string> known_id = state.store().Get(name_key);
  const NodeId node_id = known_id ? DecodeKeyInteger<NodeId>(*known_id) : cluster.node_count();

  proto::RegisterNodeResponse response;
  proto::NodeRecord& node = *response.mutable_node();
  const uint32_t previous_rack_count = cluster.rack_count();
  const RackId rack_id = StoreRack(state, cluster, declaration);
  if (known_id) {
    ASSIGN_OR_RETURN(node, state.GetNode(node_id));
  } else {
    RETURN_IF_ERROR(CheckNodeIdsAreKnown(state));
    std::string encoded_id;
    AppendKeyPart(encoded_id, node_id);
    state.PutBytes(name_key, encoded_id);
  }
  const proto::NodeRecord previous = node;
  node.set_node_id(node_id);
  node.set_rack_id(rack_id);
  *node.mutable_declaration() = declaration;
  for (proto::DiskRecord& disk : *node.mutable_disks()) disk.clear_generation();
  if (node.is_placeholder()) node.clear_disks();
  RETURN_IF_ERROR(AcceptNodeDisks(state, cluster, request, response));
  RETURN_IF_ERROR(CheckRackChange(state, previous, request, response));
  node.set_is_placeholder(request.is_placeholder() && !known_id);
  if (!known_id) cluster.set_node_count(node_id + 1);
  // A rack's record outlives its nodes, and one empty node must not fill the cluster view.
  if (cluster.rack_count() > previous_rack_count) {
    RETURN_IF_ERROR(CheckCount("the rack table", cluster.rack_count(),
                               kMaxRacksPerNode * cluster.node_count()));
  }
  node.set_incarnation(GetNextIncarnation(cluster, node));
  node.set_reconciled(false);
  response.set_cluster_id(cluster.cluster_id());
  response.set_reconcile_request_count(CountReconcileRequests(cluster, node));
  StoreNode(state, std::move(cluster), node);
  return response;
}

absl::StatusOr<proto::MetaAck> ReconcileNode(Transaction& state,
                                             const proto::ReconcileNodeRequest& request) {
  for (const int count :
       {request.unknown_copy_ids_size(), request.missing_copy_ids_size(),
        request.present_pending_copy_ids_size(), request.moved_copies_size(),
        request.present_pending_lengths_size(), request.retired_disk_indexes_size()}) {
    RETURN_IF_ERROR(CheckCount("a list of the report", count, kMaxReportedCopies));
  }
  ASSIGN_OR_RETURN(proto::NodeRecord node,
                   GetCurrentNode(state, request.node_id(), request.incarnation()));
  RETURN_IF_ERROR(CheckFileOwner(state, request.owner_group_id()));
  const std::string previous_record = node.SerializeAsString();
  for (const std::string& copy_id : request.unknown_copy_ids()) {
    RETURN_IF_ERROR(ResolveUnknownFile(state, node.node_id(), copy_id));
  }
  for (const std::string& copy_id : request.missing_copy_ids()) {
    MarkCopyDamaged(state, node.node_id(), copy_id);
  }
  for (int index = 0; index < std::min(request.present_pending_copy_ids_size(),
                                       request.present_pending_lengths_size());
       ++index) {
    ConfirmPendingCopy(state, request, index);
  }
  for (const proto::ReconcileNodeRequest::MovedCopy& copy : request.moved_copies()) {
    RETURN_IF_ERROR(RecordMovedCopy(state, node, copy));
  }
  for (const DiskIndex index : request.retired_disk_indexes()) {
    RETURN_IF_ERROR(CheckDiskIndex(node, index));
    node.mutable_disks(static_cast<int>(index))->clear_awaits_reconcile();
  }
  for (const proto::DiskGeneration& compared : request.compared_disks()) {
    RETURN_IF_ERROR(CheckDiskIndex(node, compared.disk_index()));
    proto::DiskRecord& disk = *node.mutable_disks(static_cast<int>(compared.disk_index()));
    if (compared.generation() >= disk.generation()) disk.clear_awaits_comparison();
  }
  if (request.finished()) node.set_reconciled(true);
  if (node.SerializeAsString() != previous_record) {
    StoreNode(state, state.Get<proto::ClusterRecord>(kClusterKey), node);
  }
  return proto::MetaAck();
}

absl::StatusOr<proto::MetaAck> SetNodeMode(Transaction& state,
                                           const proto::SetNodeModeRequest& request) {
  if (!proto::NodeMode_IsValid(request.mode())) {
    return absl::InvalidArgumentError(absl::StrCat("unknown mode=", request.mode()));
  }
  ASSIGN_OR_RETURN(proto::NodeRecord node, state.GetNode(request.node_id()));
  if (request.mode() == proto::NODE_DRAINED &&
      (node.mode() == proto::NODE_ACTIVE || HoldsBlocks(state, node.node_id()))) {
    return absl::FailedPreconditionError(
        absl::StrCat("node ", node.declaration().name(), " is active or still holds blocks"));
  }
  const auto cluster = state.Get<proto::ClusterRecord>(kClusterKey);
  const bool ends_drain = request.mode() == proto::NODE_DRAINED && node.mode() != request.mode();
  node.set_drain_proposal(
      ends_drain ? ProposeEndOfDrain(state, node.node_id(), node.drain_proposal()) : 0);
  if (node.drain_proposal() == 0) node.set_mode(request.mode());
  if (request.mode() == proto::NODE_DRAINING) {
    node.set_drain_recovery_number(GetRecoveryNumber(cluster));
    const proto::NodeStatus status = state.environment().get_node_status(node.node_id());
    node.set_was_running_at_drain(status.reported() && status.alive());
  }
  StoreNode(state, cluster, node);
  return proto::MetaAck();
}

absl::StatusOr<proto::MetaAck> SetMaintenance(Transaction& state,
                                              const proto::SetMaintenanceRequest& request) {
  RETURN_IF_ERROR(CheckCount("node_ids", request.node_ids_size(), kMaxPageEntries));
  for (const NodeId node_id : request.node_ids()) {
    ASSIGN_OR_RETURN(proto::NodeRecord node, state.GetNode(node_id));
    node.set_maintenance_start_unix_ms(state.now_unix_ms());
    node.set_maintenance_duration_ms(request.duration_ms());
    StoreNode(state, state.Get<proto::ClusterRecord>(kClusterKey), node);
  }
  return proto::MetaAck();
}

absl::StatusOr<proto::MetaAck> ConfirmManifests(Transaction& state,
                                                const proto::ConfirmManifestsRequest& request) {
  ASSIGN_OR_RETURN(proto::NodeRecord node,
                   GetCurrentNode(state, request.node_id(), request.incarnation()));
  node.set_has_parity_manifests(true);
  StoreNode(state, state.Get<proto::ClusterRecord>(kClusterKey), node);
  return proto::MetaAck();
}

absl::StatusOr<proto::MetaAck> ReportBadCopies(Transaction& state,
                                               const proto::ReportBadCopiesRequest& request) {
  RETURN_IF_ERROR(CheckCount("copies", request.copies_size(), kMaxReportedCopies));
  for (const proto::CopyLocation& copy : request.copies()) {
    MarkCopyDamaged(state, copy.node_id(), copy.copy_id());
  }
  return proto::MetaAck();
}

}  // namespace stripeline::metadata
