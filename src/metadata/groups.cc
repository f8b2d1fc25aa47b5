#include "metadata/groups.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <bitset>
#include <utility>

#include "base/version.h"
#include "metadata/disks.h"
#include "metadata/handlers.h"
#include "metadata/history.h"
#include "metadata/node_declarations.h"
#include "metadata/policy.h"
#include "metadata/recovery.h"
#include "metadata/root_changes.h"
#include "metadata/slot_map.h"
#include "metadata/slot_state.h"
#include "metadata/slots.h"
#include "metadata/state_machine.h"

namespace stripeline::metadata {
namespace {

// Lists the nodes that have a drain_proposal.
std::string MakeProposalPrefix() { return MakeKey(Table::kNodeNotice, "drain"); }

// Refuses a store that is not the one of its group. It would call that group's files unknown.
absl::Status CheckGroupIdentity(const Reader& state, const proto::GroupRecord& record,
                                const proto::SyncGroupRequest& request) {
  const std::string cluster_id = state.GetOrDefault<proto::ClusterRecord>(kClusterKey).cluster_id();
  const proto::GroupMembership& membership = request.membership();
  if (!state.Contains(kSlotMapKey) || cluster_id.empty() || request.mark().cluster_id().empty()) {
    return absl::UnavailableError(
        "the root takes other groups once it has assigned the slots and every process is upgraded");
  }
  if (request.has_membership() && membership.root_cluster_id() != cluster_id) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "group %d belongs to another cluster: cluster_id=%s root_cluster_id=%s", request.group_id(),
        EncodeHex(membership.root_cluster_id()), EncodeHex(cluster_id)));
  }
  if (!record.store_id().empty() && record.store_id() != request.mark().cluster_id() &&
      std::ranges::count(ListDataGroups(state), request.group_id()) > 0) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the voters of group %d lack its data: store_id=%s expected_store_id=%s; start them on "
        "their own directories, or restore a backup of that group",
        request.group_id(), request.mark().cluster_id(), record.store_id()));
  }
  return absl::OkStatus();
}

absl::Status ApplyNotice(Transaction& state, const proto::NodeNotice& notice) {
  ASSIGN_OR_RETURN(proto::NodeRecord node, state.GetNode(notice.node_id()));
  if (notice.needs_reconcile())
    node.set_reconcile_request_count(node.reconcile_request_count() + 1);
  if (notice.is_node_used()) {
    node.clear_drain_proposal();
    if (node.mode() == proto::NODE_DRAINED) node.set_mode(proto::NODE_DRAINING);
  }
  for (const DiskIndex index : notice.used_disk_indexes()) {
    if (std::cmp_greater_equal(index, node.disks_size())) continue;
    proto::DiskRecord& disk = *node.mutable_disks(static_cast<int>(index));
    disk.clear_drain_proposal();
    if (disk.mode() == proto::DISK_DRAINED) disk.set_mode(proto::DISK_DRAINING);
  }
  StoreNode(state, state.Get<proto::ClusterRecord>(kClusterKey), node);
  return absl::OkStatus();
}

// Takes back a bucket or a node that a recovery has lost, and of which a group has records.
void RestoreEntry(Transaction& state, const proto::RootEntry& entry) {
  if (entry.key().starts_with(MakeKey(Table::kBucket))) {
    if (!state.Contains(entry.key())) state.PutBytes(entry.key(), entry.value());
    return;
  }
  auto cluster = state.Get<proto::ClusterRecord>(kClusterKey);
  proto::NodeRecord node;
  if (!node.ParseFromString(entry.value()) || node.node_id() != cluster.node_count()) return;
  std::string name_key = MakeKey(Table::kNodeName, node.declaration().name());
  if (state.Contains(name_key)) return;
  std::string encoded_id;
  AppendKeyPart(encoded_id, node.node_id());
  state.PutBytes(std::move(name_key), encoded_id);
  node.set_rack_id(StoreRack(state, cluster, node.declaration()));
  cluster.set_node_count(node.node_id() + 1);
  StoreNode(state, std::move(cluster), node);
}

// Ends the drains whose proposal every group has applied without sending a notice.
void EndAgreedDrains(Transaction& state) {
  const std::string prefix = MakeProposalPrefix();
  for (const std::string& key : state.ListKeys(prefix, GetPrefixEnd(prefix), kMaxPageEntries)) {
    proto::NodeRecord node = *state.GetNode(DecodeKeyInteger<NodeId>(key.substr(prefix.size())));
    const std::string previous_record = node.SerializeAsString();
    bool is_pending = false;
    const auto settle = [&](auto& record, DiskIndex disk_index, auto drained_mode) {
      if (record.drain_proposal() == 0) return;
      if (!ListLaggingGroups(state, record.drain_proposal()).empty()) {
        is_pending = true;
        return;
      }
      record.clear_drain_proposal();
      if (!HoldsBlocks(state, node.node_id(), disk_index)) record.set_mode(drained_mode);
    };
    settle(node, kAnyDisk, proto::NODE_DRAINED);
    for (int index = 0; index < node.disks_size(); ++index) {
      settle(*node.mutable_disks(index), index, proto::DISK_DRAINED);
    }
    if (!is_pending) state.Delete(key);
    if (node.SerializeAsString() == previous_record) continue;
    StoreNode(state, state.Get<proto::ClusterRecord>(kClusterKey), node);
  }
}

}  // namespace

bool IsClusterNew(const Reader& state) {
  return state.GetOrDefault<proto::ClusterRecord>(kClusterKey).node_count() == 0 &&
         state.List<proto::BucketRecord>(MakeKey(Table::kBucket), 1).empty();
}

bool MayInitializeGroups(const Reader& state) {
  return !state.Contains(kSlotMapKey) &&
         state.GetOrDefault<proto::ClusterRecord>(kClusterKey).format_version() >= kProtocolVersion;
}

void InitializeGroups(KeyValueTransaction& store, GroupId group_count) {
  const Reader state(store);
  if (!MayInitializeGroups(state)) return;
  const proto::SlotMap map = MakeEvenSlotMap(IsClusterNew(state) ? group_count : 1);
  store.Put(std::string(kSlotMapKey), map.SerializeAsString());
  const SlotSet root_slots =
      SlotSet::Select([&](SlotIndex slot) { return GetSlotGroup(map, slot) == kRootGroup; });
  store.Put(std::string(kOwnedSlotsKey), root_slots.Encode());
  store.Put(std::string(kRootPositionKey), "");
}

std::vector<GroupId> ListDataGroups(const Reader& state) {
  const auto map = state.GetOrDefault<proto::SlotMap>(kSlotMapKey);
  std::bitset<kMaxGroupCount> is_owner;
  for (const GroupId group : map.groups()) is_owner.set(group);
  for (const GroupId group : map.data_groups()) is_owner.set(group);
  std::vector<GroupId> groups;
  for (GroupId group = kRootGroup + 1; group < kMaxGroupCount; ++group) {
    if (is_owner[group]) groups.push_back(group);
  }
  return groups;
}

std::vector<GroupId> ListLaggingGroups(const Reader& state, uint64_t change_number) {
  std::vector<GroupId> groups = ListDataGroups(state);
  std::erase_if(groups, [&, recovery_number = ReadRecoveryNumber(state)](GroupId group) {
    const auto record = state.GetOrDefault<proto::GroupRecord>(MakeKey(Table::kGroup, group));
    return record.has_position() && record.position().recovery_number() == recovery_number &&
           record.position().change_number() >= change_number;
  });
  return groups;
}

uint64_t ProposeEndOfDrain(Transaction& state, NodeId node_id, uint64_t proposal) {
  if (proposal != 0 || ListDataGroups(state).empty()) return proposal;
  std::string key = MakeProposalPrefix();
  AppendKeyPart(key, node_id);
  state.PutBytes(std::move(key));
  return GetRootPosition(state).change_number() + 1;
}

absl::Status CheckNodeIdsAreKnown(const Reader& state) {
  if (!state.AreDeletesFrozen()) return absl::OkStatus();
  const std::vector<GroupId> groups = ListLaggingGroups(state, /*change_number=*/0);
  if (groups.empty()) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat(
      "after a recovery, a new node waits for the metadata groups ", absl::StrJoin(groups, ", ")));
}

void AddGroupSpace(const Reader& state, proto::SpaceCounters& space) {
  for (const auto& group : state.List<proto::GroupRecord>(MakeKey(Table::kGroup))) {
    AddSpaceCounters(space, group.space());
  }
}

absl::StatusOr<proto::GroupStatus> GetGroupStatus(const Reader& state,
                                                  const proto::GetGroupStatusRequest& request) {
  proto::GroupStatus status;
  status.set_group_id(state.GetGroup());
  status.set_store_id(
      EncodeHex(state.GetOrDefault<proto::ClusterRecord>(kClusterKey).cluster_id()));
  *status.mutable_space() = state.GetSpace();
  status.set_slot_count(state.GetOwnedSlots().size());
  status.set_owned_slots(state.EncodeOwnedSlots());
  *status.mutable_moves() = GetSlotMoveStatus(state);
  status.set_deletes_frozen(state.AreDeletesFrozen());
  for (auto& group : state.List<proto::GroupRecord>(MakeKey(Table::kGroup))) {
    *status.add_groups() = std::move(group);
  }
  if (!request.with_unreconciled_nodes()) return status;
  for (const auto& node : state.List<proto::NodeRecord>(MakeKey(Table::kNode))) {
    if (!node.reconciled()) status.add_unreconciled_node_ids(node.node_id());
  }
  return status;
}

absl::StatusOr<proto::SyncGroupResponse> SyncGroup(Transaction& state,
                                                   const proto::SyncGroupRequest& request) {
  const GroupId group = request.group_id();
  if (group == kRootGroup || group >= kMaxGroupCount) {
    return absl::InvalidArgumentError(absl::StrCat("group_id=", group, " is out of range"));
  }
  // A running cluster takes an empty group before its root is configured with it.
  if (!IsClusterNew(state) && MayInitializeGroups(state))
    InitializeGroups(state.mutable_store(), 1);
  const std::string key = MakeKey(Table::kGroup, group);
  auto record = state.GetOrDefault<proto::GroupRecord>(key);
  RETURN_IF_ERROR(CheckGroupIdentity(state, record, request));
  if (record.store_id() != request.mark().cluster_id()) record.Clear();
  record.set_group_id(group);
  record.set_store_id(request.mark().cluster_id());
  *record.mutable_space() = request.space();
  record.set_synced_at_unix_ms(state.now_unix_ms());
  UpdateKnownMark(request.checked_mark(), request.mark(), *record.mutable_mark());

  const proto::GroupMembership& membership = request.membership();
  const bool is_group_recovering =
      !request.freeze_id().empty() && request.freeze_id() != record.reported_freeze_id();
  if (is_group_recovering) SuspendObjectAcls(state.mutable_store());
  if (membership.has_position() && IsPositionLost(state, membership.position())) {
    BeginRecovery(state.mutable_store(), state.request_id());
  } else if (is_group_recovering) {
    // The root has lost no key and no share.
    BeginRecovery(state.mutable_store(), state.request_id(), /*lost_unix_ms=*/-1);
  }
  if (!request.freeze_id().empty()) record.set_reported_freeze_id(request.freeze_id());
  for (const proto::RootEntry& entry : request.offered_entries()) RestoreEntry(state, entry);
  // The node of a notice is unknown only if a recovery has lost it for good.
  for (const proto::NodeNotice& notice : request.notices())
    ApplyNotice(state, notice).IgnoreError();
  // A change counts as applied only once the group has sent all that it has to say about it.
  if (membership.has_position() && membership.next_copy_key().empty() &&
      request.notices().empty() && request.offered_entries().empty()) {
    *record.mutable_position() = membership.position();
  }
  state.Put(key, record);
  proto::SyncGroupResponse response;
  RETURN_IF_ERROR(SyncSlotClaims(state, request, response));
  EndAgreedDrains(state);
  state.FinishRootChange();

  *response.mutable_witnessed_mark() = record.mark();
  *response.mutable_cluster() = ReadClusterStatus(state.store());
  *response.mutable_lease() = state.GetOrDefault<proto::LeaseRecord>(kLeaseKey);
  proto::GroupMembership& next = *response.mutable_membership() = membership;
  next.set_group_id(group);
  next.set_root_cluster_id(response.cluster().cluster_id());
  ReadRootChanges(state, response);
  return response;
}

}  // namespace stripeline::metadata
