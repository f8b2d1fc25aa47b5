#include "metadata/root_copy.h"

#include <algorithm>
#include <set>
#include <utility>

#include "metadata/bucket_settings.h"
#include "metadata/bucket_usage.h"
#include "metadata/closed_uploads.h"
#include "metadata/disks.h"
#include "metadata/groups.h"
#include "metadata/name_tables.h"
#include "metadata/policy.h"
#include "metadata/public_access.h"
#include "metadata/recovery.h"
#include "metadata/slot_state.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxOutboxPageCount = 500;

// ---- The outbox ----

template <typename... Parts>
std::string MakeNoticeKey(const Parts&... node_id) {
  return MakeKey(Table::kNodeNotice, "notice", node_id...);
}

// Holds the value of the shared `key`, which the root has lost.
std::string MakeOfferKey(std::string_view key) { return MakeKey(Table::kNodeNotice, "offer", key); }

void AddNotice(Transaction& state, NodeId node_id, const proto::NodeNotice& addition) {
  if (addition.ByteSizeLong() == 0) return;
  auto notice = state.GetOrDefault<proto::NodeNotice>(MakeNoticeKey(node_id));
  notice.MergeFrom(addition);
  const std::set<DiskIndex> indexes(notice.used_disk_indexes().begin(),
                                    notice.used_disk_indexes().end());
  notice.mutable_used_disk_indexes()->Assign(indexes.begin(), indexes.end());
  notice.set_node_id(node_id);
  notice.set_version(notice.version() + 1);
  state.Put(MakeNoticeKey(node_id), notice);
}

void ClearOutbox(Transaction& state, const proto::SyncGroupRequest& request) {
  for (const proto::NodeNotice& sent : request.notices()) {
    std::string key = MakeNoticeKey(sent.node_id());
    if (state.GetOrDefault<proto::NodeNotice>(key).version() == sent.version()) {
      state.Delete(std::move(key));
    }
  }
  for (const proto::RootEntry& entry : request.offered_entries()) {
    state.Delete(MakeOfferKey(entry.key()));
  }
}

// ---- Entries ----

// Sets the mode of `record`, a node or a disk as the root has it. Drained, it takes no more copies
// of this group. Returns false if the group cannot agree to that, because it has blocks there.
template <typename Record, typename Mode>
bool SettleDrain(Record& record, Mode own_mode, Mode draining, Mode drained,
                 absl::FunctionRef<bool()> holds_blocks) {
  if (record.mode() != drained && record.drain_proposal() == 0) return true;
  record.clear_drain_proposal();
  record.set_mode(own_mode == drained || !holds_blocks() ? drained : draining);
  return record.mode() == drained;
}

void ApplyNodeChange(Transaction& state, const std::string& key, const std::string& value) {
  auto node = ParseRecord<proto::NodeRecord>(value);
  AddImplicitDisk(node);
  const auto own = state.GetOrDefault<proto::NodeRecord>(key);
  const bool has_restarted = own.incarnation() != node.incarnation();
  node.set_reconciled(own.reconciled() && !has_restarted);
  proto::NodeNotice notice;
  notice.set_is_node_used(!SettleDrain(node, own.mode(), proto::NODE_DRAINING, proto::NODE_DRAINED,
                                       [&] { return HoldsBlocks(state, node.node_id()); }));
  for (int index = 0; index < node.disks_size(); ++index) {
    proto::DiskRecord& disk = *node.mutable_disks(index);
    const bool is_known = index < own.disks_size() && own.disks(index).disk_id() == disk.disk_id();
    const auto& own_disk = is_known ? own.disks(index) : proto::DiskRecord::default_instance();
    disk.set_awaits_comparison(!is_known || has_restarted || own_disk.awaits_comparison() ||
                               own_disk.generation() != disk.generation());
    disk.set_awaits_reconcile(
        is_known && disk.mode() == proto::DISK_RETIRED &&
        (own_disk.mode() != proto::DISK_RETIRED || own_disk.awaits_reconcile()));
    if (!SettleDrain(disk, own_disk.mode(), proto::DISK_DRAINING, proto::DISK_DRAINED,
                     [&] { return HoldsBlocks(state, node.node_id(), index); })) {
      notice.add_used_disk_indexes(index);
    }
  }
  AddNotice(state, node.node_id(), notice);
  if (node.SerializeAsString() == own.SerializeAsString()) return;
  auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  cluster.set_node_count(std::max(cluster.node_count(), node.node_id() + 1));
  cluster.set_topology_version(cluster.topology_version() + 1);
  state.Put(kClusterKey, cluster);
  state.Put(key, node);
}

// The group keeps the record, because its copies name the node's ID.
void OfferLostNode(Transaction& state, const std::string& key) {
  auto node = state.Get<proto::NodeRecord>(key);
  node.clear_reconciled();
  if (node.mode() == proto::NODE_DRAINED) node.set_mode(proto::NODE_DRAINING);
  for (proto::DiskRecord& disk : *node.mutable_disks()) {
    disk.clear_awaits_comparison();
    disk.set_awaits_reconcile(disk.mode() == proto::DISK_RETIRED);
    if (disk.mode() == proto::DISK_DRAINED) disk.set_mode(proto::DISK_DRAINING);
  }
  state.Put(MakeOfferKey(key), node);
}

void ApplyBucketChange(Transaction& state, const std::string& key,
                       const std::optional<std::string>& value) {
  const std::string bucket = key.substr(1);
  std::optional<proto::BucketRecord> own = state.Find<proto::BucketRecord>(key);
  const auto has_keys = [&](Table table) {
    return !ListOwnedNames(state, MakeKey(table, bucket, kSeparator), 1).empty();
  };
  const bool was_closed = own && !own->closing_id().empty();
  if (own && !value &&
      (has_keys(Table::kObject) || has_keys(Table::kRetainedObject) ||
       (!was_closed && has_keys(Table::kUpload)))) {
    // No deletion has found it empty, so the root or this group was restored.
    own->clear_closing_id();
    // Its settings may predate a withdrawal of public access.
    SetBucketSetting(*own, MakeFullBlockRequest(bucket), state.request_id());
    state.Put(key, *own);
    return state.Put(MakeOfferKey(key), *own);
  }
  const std::string deletion_key = MakeKey(Table::kDeletedBucket, bucket);
  const bool is_deleted =
      was_closed && (!value || ParseRecord<proto::BucketRecord>(*value).created_at_unix_ms() !=
                                   own->created_at_unix_ms());
  state.Delete(key);
  if (is_deleted || state.Contains(deletion_key)) {
    state.Delete(deletion_key);
    CloseUploadsOfBucket(state, bucket);
    RemoveBucketUsage(state, bucket);
  }
  // A new bucket must not have the uploads of a deleted one. See AwaitsUploadRemoval.
  if (value && !state.Contains(deletion_key)) state.PutBytes(key, *value);
}

bool AwaitsUploadRemoval(const Reader& state, const proto::RootEntry& entry) {
  return entry.has_value() && entry.key().starts_with(MakeKey(Table::kBucket)) &&
         !state.Contains(entry.key());
}

void ApplyEntry(Transaction& state, const std::string& key,
                const std::optional<std::string>& value) {
  const auto table = static_cast<Table>(key.front());
  if (table == Table::kNode && value) return ApplyNodeChange(state, key, *value);
  if (state.store().Get(key) == value) return;
  if (table == Table::kNode) return OfferLostNode(state, key);
  if (table == Table::kBucket) return ApplyBucketChange(state, key, value);
  std::vector<std::string> keys = {key};
  // A job's value and its first counters are both empty.
  if (table == Table::kJob) keys.push_back(MakeKey(Table::kJobCounters, key.substr(1)));
  for (std::string& changed_key : keys) {
    if (value) {
      state.PutBytes(std::move(changed_key), *value);
    } else {
      state.Delete(std::move(changed_key));
    }
  }
}

void ApplyEntries(Transaction& state, const proto::SyncGroupResponse& response) {
  std::set<std::string> absent_keys;
  if (!response.begin_key().empty()) {
    for (std::string& key : state.ListKeys(response.begin_key(), response.end_key(), SIZE_MAX)) {
      absent_keys.insert(std::move(key));
    }
  }
  for (const proto::RootEntry& entry : response.entries()) {
    absent_keys.erase(entry.key());
    ApplyEntry(state, entry.key(), entry.has_value() ? std::optional(entry.value()) : std::nullopt);
  }
  for (const std::string& key : absent_keys) ApplyEntry(state, key, std::nullopt);
}

// ---- The freeze, the policy and the epoch ----

// Returns the ID of a recovery that the root has not followed, or an empty string.
std::string GetOwnFreezeId(const Reader& state, const proto::GroupMembership& membership) {
  std::string freeze_id = state.store().Get(kDeletesFrozenKey).value_or("");
  return freeze_id == membership.root_freeze_id() ? "" : freeze_id;
}

void FollowRecovery(Transaction& state, const proto::GroupMembership& previous,
                    const proto::SyncGroupResponse& response) {
  const proto::ClusterRecord& root = response.cluster();
  KeyValueTransaction& store = state.mutable_store();
  if (root.deletes_frozen()) {
    if (store.Get(kDeletesFrozenKey) != root.delete_freeze_id()) {
      BeginRecovery(store, root.delete_freeze_id());
    }
  } else {
    // The group was down throughout a freeze.
    if (previous.has_position() && !state.AreDeletesFrozen() &&
        previous.position().recovery_number() != GetRecoveryNumber(root)) {
      BeginRecovery(store, state.request_id());
    }
    if (state.AreDeletesFrozen()) EndFreeze(store, state.now_unix_ms());
  }
  if (root.is_policy_suspended() && !IsPolicySuspended(state)) SuspendPolicy(store);
  if (!root.is_policy_suspended() && IsPolicySuspended(state)) ResumePolicy(store);
  SetObjectAclsSuspended(store, root.are_object_acls_suspended());

  const uint64_t epoch = response.lease().epoch();
  if (state.GetOrDefault<proto::LeaseRecord>(kLeaseKey).epoch() == epoch) return;
  state.Put(kLeaseKey, response.lease());
  // After a recovery, the root's epoch may be lower than an earlier one.
  state.GetCursors().set_first_open_epoch(std::min(epoch, state.GetCursors().first_open_epoch()));
}

}  // namespace

absl::Status CheckStoreGroup(const Reader& state, GroupId group, GroupId group_count) {
  const auto membership = state.Find<proto::GroupMembership>(kMembershipKey);
  const bool is_root =
      !membership && (state.Contains(kSlotMapKey) ||
                      state.GetOrDefault<proto::ClusterRecord>(kClusterKey).node_count() > 0);
  const GroupId stored_group = membership ? membership->group_id() : kRootGroup;
  if ((membership || is_root) && stored_group != group) {
    return absl::FailedPreconditionError(
        absl::StrFormat("the metadata is that of group %d, but the configuration has group = %d",
                        stored_group, group));
  }
  const std::vector<GroupId> groups = ListDataGroups(state);
  const GroupId published_count =
      state.GetOrDefault<proto::ClusterRecord>(kClusterKey).group_count();
  if (groups.empty() || groups.back() < std::max(group_count, published_count)) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrFormat(
      "group %d holds objects, but the configuration has no [[metas]] with group = %d",
      groups.back(), groups.back()));
}

absl::Status CheckRootCopyIsUsable(const Reader& state) {
  const auto membership = state.Find<proto::GroupMembership>(kMembershipKey);
  if (membership && membership->next_copy_key().empty() &&
      GetOwnFreezeId(state, *membership).empty()) {
    return absl::OkStatus();
  }
  return absl::UnavailableError("this group has yet to catch up with the root");
}

proto::SyncGroupRequest MakeSyncRequest(const Reader& state, GroupId group) {
  proto::SyncGroupRequest request;
  request.set_group_id(group);
  if (auto membership = state.Find<proto::GroupMembership>(kMembershipKey)) {
    *request.mutable_membership() = *std::move(membership);
  }
  *request.mutable_space() = state.GetSpace();
  if (state.Contains(kOwnedSlotsKey)) {
    *request.mutable_slot_claims() = MakeSlotClaims(LoadSlotState(state));
  }
  request.set_freeze_id(GetOwnFreezeId(state, request.membership()));
  for (auto& notice : state.List<proto::NodeNotice>(MakeNoticeKey(), kMaxOutboxPageCount)) {
    *request.add_notices() = std::move(notice);
  }
  const std::string offers = MakeOfferKey("");
  state.ScanPage(offers, "", kMaxOutboxPageCount,
                 [&](std::string_view key, std::string_view value) {
                   proto::RootEntry& entry = *request.add_offered_entries();
                   entry.set_key(std::string(key.substr(offers.size())));
                   entry.set_value(std::string(value));
                 });
  return request;
}

absl::StatusOr<bool> ApplySyncResponse(Transaction& state, const proto::SyncGroupRequest& request,
                                       const proto::SyncGroupResponse& response) {
  const auto previous = state.GetOrDefault<proto::GroupMembership>(kMembershipKey);
  if (previous.SerializeAsString() != request.membership().SerializeAsString() ||
      GetOwnFreezeId(state, previous) != request.freeze_id()) {
    return false;
  }
  FollowRecovery(state, previous, response);
  ApplySlotResponse(state, request, response);
  ClearOutbox(state, request);
  ApplyEntries(state, response);
  const bool is_complete = std::ranges::none_of(
      response.entries(), [&](const auto& entry) { return AwaitsUploadRemoval(state, entry); });
  proto::GroupMembership membership = is_complete ? response.membership() : previous;
  membership.set_root_freeze_id(response.cluster().delete_freeze_id());
  if (membership.SerializeAsString() != previous.SerializeAsString()) {
    state.Put(kMembershipKey, membership);
  }
  return is_complete;
}

void NoteNodeChange(Transaction& state, const proto::NodeRecord& node) {
  if (!state.Contains(kMembershipKey)) return;
  const auto previous = state.Get<proto::NodeRecord>(MakeKey(Table::kNode, node.node_id()));
  proto::NodeNotice notice;
  notice.set_needs_reconcile(node.reconcile_request_count() != previous.reconcile_request_count());
  notice.set_is_node_used(node.mode() != previous.mode());
  for (int index = 0; index < previous.disks_size(); ++index) {
    if (node.disks(index).mode() != previous.disks(index).mode())
      notice.add_used_disk_indexes(index);
  }
  AddNotice(state, node.node_id(), notice);
}

}  // namespace stripeline::metadata
