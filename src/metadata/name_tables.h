#pragma once

// A *name* is a record that belongs to an S3 key, and so moves with the key's hash slot. To add a
// table of names, add a row to kNameTables in name_tables.cc.
//
// A store also holds names that it does not own: those of a move that is not complete, and those
// that await their purge. Every scan and background change must skip them (Reader::OwnsKey).

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/transaction.h"
#include "proto/slot_records.pb.h"

namespace stripeline::metadata {

// Returns the slot of a name, or nullopt for any other key. `value` is empty for a deleted name.
std::optional<SlotIndex> FindNameSlot(std::string_view key, std::string_view value);

// Returns whether this group owns the name `key`.
bool OwnsName(const Reader& state, std::string_view key, std::string_view value = {});

// Returns up to `max_count` keys under `prefix` whose names this group owns.
std::vector<std::string> ListOwnedNames(const Reader& state, const std::string& prefix,
                                        size_t max_count);

// The records of a name whose own keys do not show their slot, such as the parts of an upload.
// Returns the prefix of their keys, or an empty string. They are deleted only with the name, and
// their writer calls RecordChildChange (metadata/name_changes.h).
std::string GetChildPrefix(std::string_view key);

// Returns false to end the scan before the record.
using NameVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

// Visits the names of `slots` from `cursor` on, each before its children if `with_children`, and
// advances `cursor`. It ends after `max_read_count` names of any slot.
void ScanNames(const Reader& state, const SlotSet& slots, bool with_children, size_t max_read_count,
               proto::NameCursor& cursor, NameVisitor visit);

// Returns whether a scan at `cursor` has visited the name `key`.
bool HasVisitedName(const proto::NameCursor& cursor, std::string_view key);

// Adds a name to the counters and indexes (sign = 1), or removes it from them (sign = -1).
void UpdateNameIndexes(Transaction& state, std::string_view key, std::string_view value,
                       int64_t sign);

// These store and remove a name or child of another group, with its counters and indexes. They
// release no extent.
void PutTransferredRecord(Transaction& state, const std::string& key, const std::string& value);
void RemoveTransferredRecord(Transaction& state, const std::string& key);
void RemoveChildren(Transaction& state, std::string_view key);

}  // namespace stripeline::metadata
