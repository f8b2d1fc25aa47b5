#include "metadata/quarantine.h"

#include <limits>
#include <utility>
#include <vector>

#include "metadata/disk_state.h"
#include "metadata/disks.h"
#include "metadata/replacement_proposals.h"

namespace stripeline::metadata {
namespace {

// The node of an abandoned copy's entry.
constexpr NodeId kUnboundNodeId = std::numeric_limits<NodeId>::max();
constexpr size_t kMaxEndedQuarantines = 1000;
// Keeps a quarantine of zero length from restarting in every transaction.
constexpr Duration kProposalRecheckDelay = 1min;

void AddEntry(Transaction& state, const proto::CopyRecord& file, Duration start_delay = {}) {
  if (IsQuarantined(state, file.node_id(), file.copy_id())) return;
  state.Put(MakeKey(Table::kQuarantine, file.node_id(), file.copy_id()), file.delete_condition());
  state.Put(MakeKey(Table::kQuarantineQueue, state.now_unix_ms() + ToMilliseconds(start_delay),
                    file.node_id(), file.copy_id()),
            file);
}

void TombstoneIfUnknown(Transaction& state, proto::CopyRecord file, proto::TombstoneCause cause) {
  if (file.node_id() != kUnboundNodeId && !state.FindCopy(file.node_id(), file.copy_id())) {
    state.PutTombstone(std::move(file), cause);
  }
}

std::vector<std::string> ListTableKeys(const Reader& state, Table table, size_t max_count) {
  return state.ListKeys(MakeKey(table), GetPrefixEnd(MakeKey(table)), max_count);
}

// Returns whether the node's current incarnation has confirmed every copy that it is to hold.
bool AreNodeCopiesConfirmed(Transaction& state, NodeId node_id) {
  const proto::NodeRecord& node = **state.GetCachedNode(node_id);
  if (node.mode() == proto::NODE_DRAINED) return true;
  const proto::NodeStatus status = state.environment().get_node_status(node_id);
  if (!status.alive() || !status.reported() || !node.reconciled()) {
    return !HoldsBlocks(state, node_id);
  }
  // The copies of one disk could be counted only by a scan of the node's whole index.
  for (int index = 0; index < node.disks_size(); ++index) {
    if (MayHoldLiveCopies(node.disks(index)) &&
        GetDiskState(status.load(), index) != proto::DISK_SERVING) {
      return false;
    }
  }
  return true;
}

bool AreAllBlocksIntact(Transaction& state) {
  if (!ListTableKeys(state, Table::kDamaged, 1).empty()) return false;
  const NodeId node_count = state.GetOrDefault<proto::ClusterRecord>(kClusterKey).node_count();
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    if (!AreNodeCopiesConfirmed(state, node_id)) return false;
  }
  return true;
}

}  // namespace

proto::CopyRecord MakeUnownedCopy(NodeId node_id, const std::string& copy_id) {
  proto::CopyRecord copy;
  copy.set_copy_id(copy_id);
  copy.set_node_id(node_id);
  return copy;
}

void QuarantineFile(Transaction& state, proto::CopyRecord file) {
  if (RevalidateProposal(state, file.node_id(), file.copy_id())) {
    AddEntry(state, file);
    return;
  }
  if (state.Contains(MakeKey(Table::kAttemptOutput, kUnboundNodeId, file.copy_id()))) {
    QuarantineAttemptOutput(state, file.node_id(), file.copy_id());
  } else if (const auto condition = state.Find<proto::DeleteCondition>(
                 MakeKey(Table::kQuarantine, kUnboundNodeId, file.copy_id()))) {
    if (condition->has_since_unix_ms()) *file.mutable_delete_condition() = *condition;
    state.PutTombstone(std::move(file), proto::TOMBSTONE_NEVER_COMMITTED);
  } else if (state.environment().quarantine_duration == Duration::zero()) {
    state.PutTombstone(std::move(file), proto::TOMBSTONE_UNKNOWN_FILE);
  } else {
    AddEntry(state, file);
  }
}

void AbandonCopy(Transaction& state, const proto::CopyRecord& copy, Duration extra_retention) {
  proto::CopyRecord entry = MakeUnownedCopy(kUnboundNodeId, copy.copy_id());
  if (copy.has_delete_condition()) *entry.mutable_delete_condition() = copy.delete_condition();
  AddEntry(state, entry, extra_retention);
}

void QuarantineKeptFile(Transaction& state, const proto::CopyRecord& tombstone) {
  if (tombstone.delete_condition().is_attempt_output()) {
    QuarantineAttemptOutput(state, tombstone.node_id(), tombstone.copy_id());
  } else {
    AddEntry(state, MakeUnownedCopy(tombstone.node_id(), tombstone.copy_id()));
  }
}

int64_t GetQuarantineCutoffUnixMs(const Transaction& state) {
  const int64_t cutoff_unix_ms =
      state.now_unix_ms() - ToMilliseconds(state.environment().quarantine_duration);
  const auto cluster = state.GetOrDefault<proto::ClusterRecord>(kClusterKey);
  return state.AreDeletesFrozen() || cutoff_unix_ms < cluster.unfrozen_at_unix_ms()
             ? 0
             : cutoff_unix_ms;
}

void QuarantineAttemptOutput(Transaction& state, std::optional<NodeId> node_id,
                             const std::string& copy_id) {
  const proto::CopyRecord file = MakeUnownedCopy(node_id.value_or(kUnboundNodeId), copy_id);
  AddEntry(state, file);
  state.PutBytes(MakeKey(Table::kAttemptOutput, file.node_id(), copy_id));
}

bool IsQuarantined(const Reader& state, NodeId node_id, std::string_view copy_id) {
  return state.Contains(MakeKey(Table::kQuarantine, node_id, copy_id));
}

bool EndQuarantines(Transaction& state) {
  const std::vector<std::string> keys = state.ListKeys(
      MakeKey(Table::kQuarantineQueue),
      MakeKey(Table::kQuarantineQueue, GetQuarantineCutoffUnixMs(state)), kMaxEndedQuarantines);
  for (const std::string& key : keys) {
    auto file = state.Get<proto::CopyRecord>(key);
    state.Delete(key);
    state.Delete(MakeKey(Table::kQuarantine, file.node_id(), file.copy_id()));
    std::string output_key = MakeKey(Table::kAttemptOutput, file.node_id(), file.copy_id());
    if (state.Contains(output_key)) state.Delete(std::move(output_key));
    // The file may hold the last bytes of an unreadable block, so it stays until fsck has decided.
    if (RevalidateProposal(state, file.node_id(), file.copy_id())) {
      AddEntry(state, file, kProposalRecheckDelay);
    } else {
      TombstoneIfUnknown(state, std::move(file), proto::TOMBSTONE_UNKNOWN_FILE);
    }
  }
  return keys.size() == kMaxEndedQuarantines;
}

bool ReleaseAttemptOutputs(Transaction& state) {
  const std::vector<std::string> keys =
      ListTableKeys(state, Table::kAttemptOutput, kMaxEndedQuarantines);
  if (keys.empty() || state.AreDeletesFrozen() || !AreAllBlocksIntact(state)) return false;
  for (const std::string& key : keys) {
    state.Delete(key);
    const auto node_id = DecodeKeyInteger<NodeId>(std::string_view(key).substr(1));
    TombstoneIfUnknown(state, MakeUnownedCopy(node_id, GetTrailingId(key)),
                       proto::TOMBSTONE_NEVER_COMMITTED);
  }
  return keys.size() == kMaxEndedQuarantines;
}

}  // namespace stripeline::metadata
