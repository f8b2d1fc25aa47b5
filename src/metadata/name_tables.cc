#include "metadata/name_tables.h"

#include <algorithm>
#include <array>
#include <utility>

#include "metadata/completed_uploads.h"
#include "metadata/expiration_queue.h"
#include "metadata/object_codec.h"
#include "metadata/objects.h"
#include "metadata/retention.h"
#include "metadata/slots.h"

namespace stripeline::metadata {
namespace {

struct NameTable {
  Table table;
  std::optional<SlotIndex> (*find_slot)(std::string_view key, std::string_view value);
  // Updates counters and indexes when a move stores (sign = 1) or removes (sign = -1) a record.
  void (*update_indexes)(Transaction&, std::string_view key, std::string_view value,
                         int64_t sign) = nullptr;
};

// For a store key that consists of a bucket, NUL, an S3 key and a suffix of fixed length.
template <size_t SuffixLength>
std::optional<SlotIndex> GetSlotFromKey(std::string_view key, std::string_view /*value*/) {
  const size_t separator = key.find(kSeparator);
  key.remove_suffix(SuffixLength);
  return GetKeySlot(key.substr(1, separator - 1), key.substr(separator + 1));
}

// Each group expires its completions by itself, so their deletion has no slot.
std::optional<SlotIndex> FindCompletionSlot(std::string_view key, std::string_view value) {
  if (value.empty()) return std::nullopt;
  return GetKeySlot(key.substr(1 + kIdSizeBytes), ParseRecord<proto::ObjectRecord>(value).key());
}

void IndexCompletion(Transaction& state, std::string_view key, std::string_view /*value*/,
                     int64_t sign) {
  if (sign > 0) QueueCompletionExpiry(state, key);
}

void IndexObjectRecord(Transaction& state, std::string_view key, std::string_view value,
                       int64_t sign) {
  CountObject(state, key.substr(1, key.find(kSeparator) - 1), DecodeObject(key, value), sign);
}

void IndexRetainedObject(Transaction& state, std::string_view /*key*/, std::string_view value,
                         int64_t sign) {
  CountRetainedObject(state, ParseRecord<proto::RetainedObjectRecord>(value), sign);
}

constexpr std::array kNameTables = {
    NameTable{Table::kRetainedObject, GetSlotFromKey<kSeparator.size() + sizeof(uint64_t)>,
              IndexRetainedObject},
    NameTable{Table::kCompletion, FindCompletionSlot, IndexCompletion},
    NameTable{Table::kCopyIntents, GetSlotFromKey<0>},
    NameTable{Table::kUpload, GetSlotFromKey<kSeparator.size() + kIdSizeBytes>},
    NameTable{Table::kObject, GetSlotFromKey<0>, IndexObjectRecord},
};
static_assert(std::ranges::is_sorted(kNameTables, {}, &NameTable::table));

const NameTable* FindNameTable(std::string_view key) {
  const auto* row = std::ranges::find(kNameTables, Table{key.front()}, &NameTable::table);
  return row == kNameTables.end() ? nullptr : row;
}

// Returns the child before which `visit` has ended the scan, or an empty string.
std::string ScanChildren(const Reader& state, std::string_view key, const std::string& first_child,
                         NameVisitor visit) {
  const std::string prefix = GetChildPrefix(key);
  std::string next_child;
  if (prefix.empty()) return next_child;
  state.store().Scan(std::max(prefix, first_child), GetPrefixEnd(prefix),
                     [&](std::string_view child, std::string_view value) {
                       if (!visit(child, value)) next_child = child;
                       return next_child.empty();
                     });
  return next_child;
}

}  // namespace

std::optional<SlotIndex> FindNameSlot(std::string_view key, std::string_view value) {
  const NameTable* table = FindNameTable(key);
  return table == nullptr ? std::nullopt : table->find_slot(key, value);
}

bool OwnsName(const Reader& state, std::string_view key, std::string_view value) {
  if (state.OwnsAllSlots()) return true;
  const std::optional<SlotIndex> slot = FindNameSlot(key, value);
  return slot && state.GetOwnedSlots().Contains(*slot);
}

std::vector<std::string> ListOwnedNames(const Reader& state, const std::string& prefix,
                                        size_t max_count) {
  std::vector<std::string> keys;
  if (state.GetOwnedSlots().empty()) return keys;
  state.store().ScanPrefix(prefix, [&](std::string_view key, std::string_view value) {
    if (OwnsName(state, key, value)) keys.emplace_back(key);
    return keys.size() < max_count;
  });
  return keys;
}

std::string GetChildPrefix(std::string_view key) {
  return Table{key.front()} == Table::kUpload ? MakeKey(Table::kPart, GetTrailingId(key)) : "";
}

void ScanNames(const Reader& state, const SlotSet& slots, bool with_children, size_t max_read_count,
               proto::NameCursor& cursor, NameVisitor visit) {
  if (cursor.is_finished()) return;
  const proto::NameCursor start = std::exchange(cursor, {});
  const auto visit_name = [&](std::string_view key, std::string_view value) {
    const bool is_resumed = key == start.key() && !start.child_key().empty();
    const std::optional<SlotIndex> slot = FindNameSlot(key, value);
    const bool is_selected = slot && slots.Contains(*slot);
    bool should_stop =
        !is_resumed && (max_read_count-- == 0 || (is_selected && !visit(key, value)));
    if (!should_stop && is_selected && with_children) {
      cursor.set_child_key(ScanChildren(state, key, is_resumed ? start.child_key() : "", visit));
      should_stop = !cursor.child_key().empty();
    }
    if (should_stop) cursor.set_key(std::string(key));
    return !should_stop;
  };
  for (const NameTable& table : kNameTables) {
    const std::string prefix = MakeKey(table.table);
    const std::string end = GetPrefixEnd(prefix);
    if (start.key() < end) state.store().Scan(std::max(prefix, start.key()), end, visit_name);
    if (!cursor.key().empty()) return;
  }
  cursor.set_is_finished(true);
}

bool HasVisitedName(const proto::NameCursor& cursor, std::string_view key) {
  return cursor.is_finished() || key < cursor.key() ||
         (key == cursor.key() && !cursor.child_key().empty());
}

void UpdateNameIndexes(Transaction& state, std::string_view key, std::string_view value,
                       int64_t sign) {
  const NameTable* table = FindNameTable(key);
  if (table != nullptr && table->update_indexes != nullptr) {
    table->update_indexes(state, key, value, sign);
  }
}

void PutTransferredRecord(Transaction& state, const std::string& key, const std::string& value) {
  if (const auto old_value = state.store().Get(key)) UpdateNameIndexes(state, key, *old_value, -1);
  state.PutBytes(key, value);
  UpdateNameIndexes(state, key, value, 1);
  ScheduleExpiration(state, key, value);
}

void RemoveTransferredRecord(Transaction& state, const std::string& key) {
  const std::optional<std::string> value = state.store().Get(key);
  if (!value) return;
  UpdateNameIndexes(state, key, *value, -1);
  RemoveChildren(state, key);
  state.Delete(key);
}

void RemoveChildren(Transaction& state, std::string_view key) {
  const std::string prefix = GetChildPrefix(key);
  if (prefix.empty()) return;
  for (std::string& child : state.ListKeys(prefix, GetPrefixEnd(prefix), SIZE_MAX)) {
    state.Delete(std::move(child));
  }
}

}  // namespace stripeline::metadata
