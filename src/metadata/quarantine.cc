#include "metadata/quarantine.h"

#include <limits>
#include <utility>
#include <vector>

namespace stripeline::metadata {
namespace {

// The node of an abandoned copy's entry.
constexpr NodeId kUnboundNodeId = std::numeric_limits<NodeId>::max();
constexpr size_t kMaxEndedQuarantines = 1000;

void AddEntry(Transaction& state, const proto::CopyRecord& file) {
  if (IsQuarantined(state, file.node_id(), file.copy_id())) return;
  state.PutBytes(MakeKey(Table::kQuarantine, file.node_id(), file.copy_id()));
  state.Put(MakeKey(Table::kQuarantineQueue, state.now_unix_ms(), file.node_id(), file.copy_id()),
            file);
}

}  // namespace

void QuarantineFile(Transaction& state, proto::CopyRecord file) {
  if (IsQuarantined(state, kUnboundNodeId, file.copy_id())) {
    state.PutTombstone(std::move(file), proto::TOMBSTONE_NEVER_COMMITTED);
  } else if (state.environment().quarantine_duration == Duration::zero()) {
    state.PutTombstone(std::move(file), proto::TOMBSTONE_UNKNOWN_FILE);
  } else {
    AddEntry(state, file);
  }
}

void AbandonCopy(Transaction& state, const std::string& copy_id) {
  proto::CopyRecord copy;
  copy.set_node_id(kUnboundNodeId);
  copy.set_copy_id(copy_id);
  AddEntry(state, copy);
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
    if (file.node_id() != kUnboundNodeId && !state.FindCopy(file.node_id(), file.copy_id())) {
      state.PutTombstone(std::move(file), proto::TOMBSTONE_UNKNOWN_FILE);
    }
  }
  return keys.size() == kMaxEndedQuarantines;
}

}  // namespace stripeline::metadata
