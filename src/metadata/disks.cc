#include "metadata/disks.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "metadata/block_copies.h"
#include "metadata/copy_holder.h"
#include "metadata/disk_state.h"
#include "metadata/groups.h"
#include "metadata/handlers.h"
#include "metadata/node_declarations.h"
#include "metadata/recovery.h"
#include "metadata/root_copy.h"

namespace stripeline::metadata {
namespace {

bool IsAncestorPath(const std::string& ancestor, const std::string& path) {
  return !ancestor.empty() && ancestor != path &&
         path.starts_with(ancestor == "/" ? ancestor : ancestor + "/");
}

void RetireDisk(proto::DiskRecord& disk) {
  if (disk.mode() != proto::DISK_RETIRED) disk.set_awaits_reconcile(true);
  disk.set_mode(proto::DISK_RETIRED);
  disk.clear_drain_proposal();
}

class DiskMatcher {
 public:
  DiskMatcher(const Reader& state, const proto::ClusterRecord& cluster,
              std::span<const proto::FoundDisk> found, proto::NodeRecord& node)
      : state_(state), cluster_(cluster), found_(found), node_(node), previous_(node) {}

  std::vector<proto::DiskDecision> Decide() {
    std::vector<proto::DiskDecision> decisions(found_.size());
    // Whether an empty directory is a new disk depends on which known disks were found.
    for (const bool is_empty_pass : {false, true}) {
      for (size_t position = 0; position < found_.size(); ++position) {
        const proto::FoundDisk& disk = found_[position];
        if ((disk.cluster_id().empty() && !FindIndex(disk)) != is_empty_pass) continue;
        const absl::StatusOr<DiskIndex> index =
            is_empty_pass ? AcceptEmpty(disk) : AcceptUsed(disk);
        if (index.ok()) {
          decisions[position].set_disk_index(*index);
        } else {
          decisions[position].set_refusal(absl::StrCat(disk.path(), " ", index.status().message()));
        }
      }
      if (!is_empty_pass) RecordListedDisks(decisions);
    }
    ReassignDisplacedDisks();
    return decisions;
  }

 private:
  // Adds the disks that an accepted one lists and that restored metadata has forgotten. They then
  // count as absent until the node finds them.
  void RecordListedDisks(std::span<const proto::DiskDecision> decisions) {
    for (size_t position = 0; position < found_.size(); ++position) {
      if (found_[position].cluster_id().empty() || !decisions[position].refusal().empty()) continue;
      for (const proto::DiskRecord& listed : found_[position].listed_disks()) {
        if (std::ranges::count(node_.disks(), listed.disk_id(), &proto::DiskRecord::disk_id) > 0) {
          continue;
        }
        proto::FoundDisk disk;
        disk.set_disk_id(listed.disk_id());
        disk.set_path(listed.path());
        if (const auto index = AddRecord(disk); index.ok()) accepted_indexes_.erase(*index);
      }
    }
  }

  // A missing disk whose path another disk has taken gets a path that a disk has left. So a path
  // denotes one disk, and the node keeps searching a path that only `disk add` has named.
  void ReassignDisplacedDisks() {
    const auto count_disks_at = [&](const std::string& path) {
      return std::ranges::count_if(node_.disks(), [&](const proto::DiskRecord& record) {
        return record.mode() != proto::DISK_RETIRED && record.path() == path;
      });
    };
    const auto is_vacated = [&](const proto::DiskRecord& previous) {
      return previous.mode() != proto::DISK_RETIRED && count_disks_at(previous.path()) == 0;
    };
    for (int index = 0; index < node_.disks_size(); ++index) {
      proto::DiskRecord& record = *node_.mutable_disks(index);
      if (record.mode() == proto::DISK_RETIRED || accepted_indexes_.contains(index) ||
          count_disks_at(record.path()) == 1) {
        continue;
      }
      const auto vacated = std::ranges::find_if(previous_.disks(), is_vacated);
      if (vacated == previous_.disks().end()) return;
      record.set_path(vacated->path());
      record.set_mount_path(vacated->mount_path());
    }
  }

  std::optional<DiskIndex> FindIndex(const proto::FoundDisk& disk) const {
    const auto& disks = previous_.disks();
    const auto record = std::ranges::find(disks, disk.disk_id(), &proto::DiskRecord::disk_id);
    if (record == disks.end()) return std::nullopt;
    return record - disks.begin();
  }

  const proto::ExpectedDisk* FindPermission(const proto::FoundDisk& disk) const {
    const auto& expected = previous_.expected_disks();
    const auto entry = std::ranges::find(expected, disk.path(), &proto::ExpectedDisk::path);
    return entry == expected.end() ? nullptr : &*entry;
  }

  bool WasAdded(const proto::FoundDisk& disk) const {
    const proto::ExpectedDisk* permission = FindPermission(disk);
    return permission != nullptr && !permission->is_replacement();
  }

  std::string FormatCommand(const char* action, const proto::FoundDisk& disk) const {
    return absl::StrFormat("`stripeline disk %s %s %s`", action, node_.declaration().name(),
                           disk.path());
  }

  // Returns whether the node that the identity of `disk` names has a record of it.
  bool IsRecordedForOwner(const proto::FoundDisk& disk) const {
    const absl::StatusOr<proto::NodeRecord> owner = state_.GetNode(disk.node_id());
    return owner.ok() && std::ranges::any_of(owner->disks(), [&](const proto::DiskRecord& record) {
             return record.disk_id() == disk.disk_id() &&
                    disk.incarnation() >= record.first_incarnation();
           });
  }

  // Returns whether any node has a record of `disk_id`, which must be one of `found_`.
  bool IsRecordedForAnyNode(const std::string& disk_id) const {
    if (!recorded_disk_ids_) {
      recorded_disk_ids_.emplace();
      for (const auto& node : state_.List<proto::NodeRecord>(MakeKey(Table::kNode))) {
        for (const proto::DiskRecord& record : node.disks()) {
          if (std::ranges::count(found_, record.disk_id(), &proto::FoundDisk::disk_id) > 0) {
            recorded_disk_ids_->insert(record.disk_id());
          }
        }
      }
    }
    return recorded_disk_ids_->contains(disk_id);
  }

  // Every file of a foreign disk would be deleted as unknown.
  absl::Status CheckOwner(const proto::FoundDisk& disk) const {
    if (disk.cluster_id().empty()) return absl::OkStatus();
    if (disk.cluster_id() != cluster_.cluster_id()) {
      return absl::FailedPreconditionError(
          absl::StrCat("belongs to cluster_id=", EncodeHex(disk.cluster_id()), ", not to ",
                       EncodeHex(cluster_.cluster_id())));
    }
    if (!disk.disk_id().empty() && FindIndex(disk)) return absl::OkStatus();
    const NodeId node_id = node_.node_id();
    const auto make_refusal = [&](const std::string& suffix) {
      return absl::FailedPreconditionError(
          absl::StrCat("belongs to node_id=", disk.node_id(), ", not to ", node_id, suffix));
    };
    // Equal IDs can come from different restores.
    if (!disk.node_name().empty() && disk.node_name() != node_.declaration().name()) {
      return make_refusal(absl::StrCat("; its owner is node ", disk.node_name()));
    }
    // Metadata restored from a backup may predate the node, which then gets a new ID. Deletes are
    // frozen after a restore, so fsck reports its files before any is deleted.
    if (disk.node_id() == node_id ||
        ((state_.AreDeletesFrozen() || previous_.is_placeholder()) &&
         !HoldsBlocks(state_, node_id) && !IsRecordedForOwner(disk)) ||
        (node_id == cluster_.node_count() && disk.node_id() >= cluster_.node_count())) {
      return absl::OkStatus();
    }
    // This node had another ID after the restore of another backup.
    if (disk.node_name() == node_.declaration().name() &&
        (disk.disk_id().empty() || !IsRecordedForAnyNode(disk.disk_id()))) {
      return absl::OkStatus();
    }
    return make_refusal("");
  }

  // Of several directories with one identity, prefers the most recently used, then the one at the
  // recorded path, then the first.
  absl::Status CheckNotDuplicate(const proto::FoundDisk& disk) const {
    const std::optional<DiskIndex> index = FindIndex(disk);
    const auto get_rank = [&](const proto::FoundDisk& other) {
      return std::pair(RankIncarnation(state_, other.incarnation()),
                       index && previous_.disks(static_cast<int>(*index)).path() == other.path());
    };
    for (const proto::FoundDisk& other : found_) {
      if (&other == &disk || other.disk_id() != disk.disk_id() || !CheckOwner(other).ok()) continue;
      if (get_rank(other) > get_rank(disk) ||
          (get_rank(other) == get_rank(disk) && &other < &disk)) {
        return absl::FailedPreconditionError("is a duplicate of the disk at " + other.path());
      }
    }
    return absl::OkStatus();
  }

  // Returns whether the node has registered without the unrecorded `disk` since a recovery, so that
  // `disk` may be older than the recorded disks. That need not be the last recovery: the history
  // mark on `disk` can begin another.
  bool MayHaveBeenReplaced(const proto::FoundDisk& disk) const {
    return !previous_.is_placeholder() &&
           IsFromEarlierRecovery(state_, disk.incarnation(), previous_.incarnation());
  }

  absl::StatusOr<DiskIndex> AcceptUsed(const proto::FoundDisk& disk) {
    RETURN_IF_ERROR(CheckOwner(disk));
    RETURN_IF_ERROR(CheckNotDuplicate(disk));
    const std::optional<DiskIndex> index = FindIndex(disk);
    // The metadata was restored from a backup that predates the disk.
    if (!index) {
      const bool may_be_replaced = MayHaveBeenReplaced(disk);
      // While deletes are frozen, the restored metadata may need its files.
      if (may_be_replaced && !state_.AreDeletesFrozen() && FindPermission(disk) == nullptr) {
        const bool is_path_in_use = std::ranges::any_of(node_.disks(), [&](const auto& record) {
          return record.mode() != proto::DISK_RETIRED && record.path() == disk.path();
        });
        return absl::FailedPreconditionError(absl::StrCat(
            "holds a disk that was not in use at the last restore; mount the current disk or, to "
            "use this one, run ",
            FormatCommand(is_path_in_use ? "replace" : "add", disk)));
      }
      ASSIGN_OR_RETURN(const DiskIndex new_index, AddRecord(disk));
      if (!WasAdded(disk) && !may_be_replaced) RetirePredecessor(disk);
      return new_index;
    }
    proto::DiskRecord& record = *node_.mutable_disks(static_cast<int>(*index));
    if (record.mode() == proto::DISK_RETIRED) {
      if (!WasAdded(disk)) {
        return absl::FailedPreconditionError(
            absl::StrCat("holds a disk that was replaced or removed; to use it again, run ",
                         FormatCommand("add", disk)));
      }
      record.set_mode(proto::DISK_ACTIVE);
    }
    return UpdateRecord(*index, disk);
  }

  // Repeats the `disk replace` that the metadata has forgotten.
  void RetirePredecessor(const proto::FoundDisk& disk) {
    for (proto::DiskRecord& record : *node_.mutable_disks()) {
      if (record.path() == disk.path() &&
          std::ranges::count(found_, record.disk_id(), &proto::FoundDisk::disk_id) == 0) {
        RetireDisk(record);
      }
    }
  }

  absl::Status CheckNoDiskIsMissing(const proto::FoundDisk& disk) const {
    absl::Status status;
    for (int index = 0; index < node_.disks_size(); ++index) {
      const proto::DiskRecord& record = node_.disks(index);
      const bool is_missing = IsInUse(record.mode()) && !accepted_indexes_.contains(index);
      if (record.path() == disk.path() && is_missing) {
        return absl::FailedPreconditionError(
            absl::StrCat("is empty, but held a disk of this node; mount that disk or, if it was "
                         "replaced, run ",
                         FormatCommand("replace", disk)));
      }
      if (is_missing || record.path() == disk.path()) {
        status = absl::FailedPreconditionError(absl::StrCat("is empty, and the disk that was at ",
                                                            record.path(),
                                                            " is not there; if a new disk is "
                                                            "mounted, run ",
                                                            FormatCommand("add", disk)));
      }
    }
    return FindPermission(disk) != nullptr ? absl::OkStatus() : status;
  }

  // A mount point with nothing mounted on it is an empty directory of a parent file system.
  absl::Status CheckIsMounted(const proto::FoundDisk& disk) const {
    const auto is_same_mount = [&](const proto::DiskRecord& record) {
      return record.path() == disk.path() && record.mount_path() == disk.mount_path();
    };
    const auto is_child_mount = [&](const auto& other) {
      return IsAncestorPath(disk.mount_path(), other.mount_path());
    };
    if (WasAdded(disk) || std::ranges::any_of(previous_.disks(), is_same_mount) ||
        (std::ranges::none_of(previous_.disks(), is_child_mount) &&
         std::ranges::none_of(found_, is_child_mount))) {
      return absl::OkStatus();
    }
    return absl::FailedPreconditionError(absl::StrCat(
        "is on the file system of ", disk.mount_path(),
        "; mount a disk there or, to use that file system, run ", FormatCommand("add", disk)));
  }

  absl::StatusOr<DiskIndex> AcceptEmpty(const proto::FoundDisk& disk) {
    RETURN_IF_ERROR(CheckNoDiskIsMissing(disk));
    RETURN_IF_ERROR(CheckIsMounted(disk));
    RETURN_IF_ERROR(CheckNotDuplicate(disk));
    return AddRecord(disk);
  }

  // An index is reused only after all have been used, so a late request cannot name the wrong disk.
  absl::StatusOr<DiskIndex> AddRecord(const proto::FoundDisk& disk) {
    if (std::cmp_greater_equal(
            std::ranges::count_if(node_.disks(), IsInUse, &proto::DiskRecord::mode),
            kMaxDisksPerNode)) {
      return absl::FailedPreconditionError(
          absl::StrCat("would exceed the limit of ", kMaxDisksPerNode, " disks"));
    }
    DiskIndex index = node_.disks_size();
    if (index < kAnyDisk) {
      node_.add_disks();
    } else {
      ASSIGN_OR_RETURN(index, FindReusableIndex());
    }
    proto::DiskRecord& record = *node_.mutable_disks(static_cast<int>(index));
    record.set_disk_id(disk.disk_id());
    record.clear_first_incarnation();
    record.set_mode(proto::DISK_ACTIVE);
    return UpdateRecord(index, disk);
  }

  absl::StatusOr<DiskIndex> FindReusableIndex() const {
    for (int index = 0; index < node_.disks_size(); ++index) {
      if (node_.disks(index).mode() == proto::DISK_RETIRED &&
          !HoldsBlocks(state_, node_.node_id(), index)) {
        return index;
      }
    }
    return absl::FailedPreconditionError("has no free disk index until repair has finished");
  }

  DiskIndex UpdateRecord(DiskIndex index, const proto::FoundDisk& disk) {
    proto::DiskRecord& record = *node_.mutable_disks(static_cast<int>(index));
    record.set_path(disk.path());
    record.set_mount_path(disk.mount_path());
    // Only the incarnation tells it from the disk that had this node ID before the restore.
    if (disk.disk_id().empty() && !disk.cluster_id().empty() && disk.node_id() != node_.node_id()) {
      record.set_first_incarnation(GetNextIncarnation(cluster_, node_));
    }
    // A delayed request must not make earlier reports valid again.
    record.set_generation(std::max(record.generation(), disk.generation()));
    accepted_indexes_.insert(index);
    auto& expected = *node_.mutable_expected_disks();
    const auto permission = std::ranges::find(expected, disk.path(), &proto::ExpectedDisk::path);
    if (permission != expected.end()) expected.erase(permission);
    return index;
  }

  const Reader& state_;
  const proto::ClusterRecord& cluster_;
  const std::span<const proto::FoundDisk> found_;
  proto::NodeRecord& node_;
  const proto::NodeRecord previous_;
  std::set<DiskIndex> accepted_indexes_;
  mutable std::optional<std::set<std::string>> recorded_disk_ids_;  // Reads all nodes, so is lazy.
};

// Returns whether the disk of a running node may be intact although it does not serve yet: it is
// being opened, or no heartbeat has listed it.
bool IsDiskOpening(const Environment& environment, const proto::NodeRecord& node, DiskIndex index) {
  if (!environment.is_node_alive(node.node_id())) return false;
  // A node reports a drained disk as absent until it serves.
  if (!IsInUse(GetDiskMode(node, index))) return !node.reconciled();
  // The status omits the disks if all that the heartbeat lists are healthy.
  const proto::DiskState state =
      GetDiskState(environment.get_node_status(node.node_id()).load(), index);
  return state == proto::DISK_OPENING || state == proto::DISK_SERVING;
}

absl::Status SetDiskMode(Transaction& state, proto::NodeRecord& node, DiskIndex index,
                         proto::DiskMode mode) {
  if (std::cmp_greater_equal(index, node.disks_size())) {
    return absl::InvalidArgumentError(absl::StrCat("unknown disk_index=", index));
  }
  proto::DiskRecord& disk = *node.mutable_disks(static_cast<int>(index));
  const std::string name = absl::StrCat(node.declaration().name(), ":", disk.path());
  if (disk.mode() == proto::DISK_RETIRED && mode != proto::DISK_RETIRED) {
    return absl::FailedPreconditionError(name + " was replaced or removed");
  }
  if (mode == proto::DISK_DRAINED && disk.mode() == proto::DISK_ACTIVE) {
    return absl::FailedPreconditionError(name + " is not draining");
  }
  if (mode == proto::DISK_DRAINED && HoldsBlocks(state, node.node_id(), index)) {
    return absl::FailedPreconditionError(name + " still holds blocks");
  }
  if (mode == proto::DISK_DRAINED && disk.mode() != mode) {
    disk.set_drain_proposal(ProposeEndOfDrain(state, node.node_id(), disk.drain_proposal()));
    if (disk.drain_proposal() != 0) return absl::OkStatus();
  }
  if (mode != proto::DISK_RETIRED) {
    disk.clear_drain_proposal();
    disk.set_mode(mode);
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(
      CheckLivenessIsKnown(state.environment().get_node_status(node.node_id()), node.node_id()));
  // A disk that serves or is opening is given up as empty, and any other as lost.
  const bool is_serving = state.environment().is_disk_serving(node.node_id(), index);
  if (disk.mode() != proto::DISK_RETIRED &&
      (is_serving || IsDiskOpening(state.environment(), node, index))) {
    if (!IsDrained(node, index) || HoldsBlocks(state, node.node_id(), index)) {
      return absl::AbortedError(
          absl::StrCat(name, " is ", is_serving ? "serving" : "opening", "; drain it first"));
    }
    if (state.AreDeletesFrozen()) {
      return absl::FailedPreconditionError(
          name + " may hold files that the restored metadata needs; run `stripeline fsck` first");
    }
  }
  RetireDisk(disk);
  return absl::OkStatus();
}

}  // namespace

std::vector<proto::DiskDecision> AcceptDisks(const Reader& state,
                                             const proto::ClusterRecord& cluster,
                                             std::span<const proto::FoundDisk> found,
                                             proto::NodeRecord& node) {
  return DiskMatcher(state, cluster, found, node).Decide();
}

bool HoldsBlocks(const Reader& state, NodeId node_id, DiskIndex disk_index) {
  bool holds_blocks = false;
  state.store().ScanPrefix(
      MakeKey(Table::kCopy, node_id), [&](std::string_view, std::string_view value) {
        const auto copy = ParseRecord<proto::CopyRecord>(value);
        holds_blocks =
            BelongsToBlock(copy) && (disk_index == kAnyDisk || disk_index == copy.disk_index());
        return !holds_blocks;
      });
  return holds_blocks;
}

void StoreNode(Transaction& state, proto::ClusterRecord cluster, const proto::NodeRecord& node) {
  NoteNodeChange(state, node);
  cluster.set_topology_version(cluster.topology_version() + 1);
  state.Put(kClusterKey, cluster);
  state.Put(MakeKey(Table::kNode, node.node_id()), node);
}

absl::StatusOr<proto::NodeRecord> GetCurrentNode(const Reader& state, NodeId node_id,
                                                 uint64_t incarnation) {
  ASSIGN_OR_RETURN(proto::NodeRecord node, state.GetNode(node_id));
  if (node.incarnation() == incarnation) return node;
  return absl::FailedPreconditionError(absl::StrCat("node ", node.declaration().name(),
                                                    " has incarnation=", node.incarnation(),
                                                    ", not ", incarnation));
}

bool ResumeDrain(proto::NodeRecord& node, DiskIndex disk_index) {
  if (!IsDrained(node, disk_index)) return false;
  if (node.mode() == proto::NODE_DRAINED) node.set_mode(proto::NODE_DRAINING);
  proto::DiskRecord& disk = *node.mutable_disks(static_cast<int>(disk_index));
  if (disk.mode() == proto::DISK_DRAINED) disk.set_mode(proto::DISK_DRAINING);
  return true;
}

absl::StatusOr<proto::NodeRecord> GetNode(const Reader& state,
                                          const proto::GetNodeRequest& request) {
  const auto node_id = state.store().Get(MakeKey(Table::kNodeName, request.name()));
  if (!node_id) return absl::NotFoundError("no registered node named " + request.name());
  return state.GetNode(DecodeKeyInteger<NodeId>(*node_id));
}

absl::StatusOr<proto::RegisterNodeResponse> AttachDisks(Transaction& state,
                                                        const proto::AttachDisksRequest& request) {
  ASSIGN_OR_RETURN(proto::NodeRecord node,
                   GetCurrentNode(state, request.node_id(), request.incarnation()));
  const std::string previous_record = node.SerializeAsString();
  const auto cluster = state.Get<proto::ClusterRecord>(kClusterKey);
  const std::vector found(request.disks().begin(), request.disks().end());
  RETURN_IF_ERROR(CheckFoundDisks(found));
  proto::RegisterNodeResponse response;
  for (proto::DiskDecision& decision : AcceptDisks(state, cluster, found, node)) {
    *response.add_decisions() = std::move(decision);
  }
  if (node.SerializeAsString() != previous_record) StoreNode(state, cluster, node);
  response.set_cluster_id(cluster.cluster_id());
  *response.mutable_node() = std::move(node);
  return response;
}

absl::StatusOr<proto::MetaAck> ChangeDisks(Transaction& state,
                                           const proto::ChangeDisksRequest& request) {
  if (!proto::DiskMode_IsValid(request.mode())) {
    return absl::InvalidArgumentError(absl::StrCat("unknown mode=", request.mode()));
  }
  ASSIGN_OR_RETURN(proto::NodeRecord node, state.GetNode(request.node_id()));
  std::map<std::string, proto::ExpectedDisk> expected;
  for (const proto::ExpectedDisk& disk : node.expected_disks()) expected[disk.path()] = disk;
  for (const std::string& path : request.withdrawn_paths()) {
    if (expected.erase(path) == 0) {
      return absl::NotFoundError(
          absl::StrCat("node ", node.declaration().name(), " expects no disk at ", path));
    }
  }
  for (const DiskIndex index : request.disk_indexes()) {
    RETURN_IF_ERROR(SetDiskMode(state, node, index, request.mode()));
    expected.erase(node.disks(static_cast<int>(index)).path());
  }
  for (const proto::ExpectedDisk& disk : request.expected_disks()) {
    if (!disk.path().starts_with('/')) {
      return absl::InvalidArgumentError("expected an absolute path: path=" + disk.path());
    }
    expected[disk.path()] = disk;
  }
  RETURN_IF_ERROR(CheckCount("expected_disks", expected.size(), kMaxDisksPerNode));
  node.clear_expected_disks();
  for (auto& [path, disk] : expected) *node.add_expected_disks() = std::move(disk);
  StoreNode(state, state.Get<proto::ClusterRecord>(kClusterKey), node);
  return proto::MetaAck();
}

}  // namespace stripeline::metadata
