#include "metadata/name_changes.h"

#include "metadata/name_tables.h"

namespace stripeline::metadata {
namespace {

void AppendChange(Transaction& state, std::string_view key, std::string_view value,
                  std::string_view child_key) {
  if (!state.GetMovingSlots()) return;
  const std::optional<SlotIndex> slot = FindNameSlot(key, value);
  if (!slot || !state.GetMovingSlots()->Contains(*slot)) return;
  proto::NameChange change;
  change.set_key(std::string(key));
  change.set_child_key(std::string(child_key));
  const uint64_t sequence = state.GetCursors().next_name_change_sequence();
  state.GetCursors().set_next_name_change_sequence(sequence + 1);
  state.Put(MakeKey(Table::kNameChange, sequence), change);
}

}  // namespace

void RecordNameChange(Transaction& state, std::string_view key, std::string_view value) {
  AppendChange(state, key, value, /*child_key=*/{});
}

void RecordChildChange(Transaction& state, std::string_view key, std::string_view child_key) {
  AppendChange(state, key, /*value=*/{}, child_key);
}

}  // namespace stripeline::metadata
