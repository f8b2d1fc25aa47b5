#include "metadata/quarantine.h"

#include <limits>
#include <utility>
#include <vector>

#include "metadata/disk_state.h"
#include "metadata/disks.h"

namespace stripeline::metadata {
namespace {

// The node of an abandoned copy's entry.
constexpr NodeId kUnboundNodeId = std::numeric_limits<NodeId>::max();
constexpr size_t kMaxEndedQuarantines = 1000;

void AddEntry(Transaction& state, const proto::CopyRecord& file, Duration start_delay = {}) {
  if (IsQuarantined(state, file.node_id(), file.copy_id())) return;
  state.PutBytes(MakeKey(Table::kQuarantine, file.node_id(), file.copy_id()));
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
  if (state.Contains(MakeKey(Table::kAttemptOutput, kUnboundNodeId, file.copy_id()))) {
    QuarantineAttemptOutput(state, file.node_id(), file.copy_id());
  } else if (IsQuarantined(state, kUnboundNodeId, file.copy_id())) {
    state.PutTombstone(std::move(file), proto::TOMBSTONE_NEVER_COMMITTED);
  } else if (state.environment().quarantine_duration == Duration::zero()) {
    state.PutTombstone(std::move(file), proto::TOMBSTONE_UNKNOWN_FILE);
  } else {
    AddEntry(state, file);
  }
}

void AbandonCopy(Transaction& state, const std::string& copy_id, Duration extra_retention) {
  AddEntry(state, MakeUnownedCopy(kUnboundNodeId, copy_id), extra_retention);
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
  if (state.AreDeletesFrozen()) return false;
  const int64_t last_start_unix_ms =
      state.now_unix_ms() - ToMilliseconds(state.environment().quarantine_duration);
  const std::vector<std::string> keys =
      state.ListKeys(MakeKey(Table::kQuarantineQueue),
                     MakeKey(Table::kQuarantineQueue, last_start_unix_ms), kMaxEndedQuarantines);
  for (const std::string& key : keys) {
    auto file = state.Get<proto::CopyRecord>(key);
    state.Delete(key);
    state.Delete(MakeKey(Table::kQuarantine, file.node_id(), file.copy_id()));
    std::string output_key = MakeKey(Table::kAttemptOutput, file.node_id(), file.copy_id());
    if (state.Contains(output_key)) state.Delete(std::move(output_key));
    TombstoneIfUnknown(state, std::move(file), proto::TOMBSTONE_UNKNOWN_FILE);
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
