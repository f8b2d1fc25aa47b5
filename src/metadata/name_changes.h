#pragma once

// While a group copies slots to another, it logs each change of their names. An entry has only the
// key; the batch that covers it carries the current value.

#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Transaction calls it for each write. `value` is empty for a deletion.
void RecordNameChange(Transaction& state, std::string_view key, std::string_view value);

// For a write of `child_key`. See GetChildPrefix of metadata/name_tables.h.
void RecordChildChange(Transaction& state, std::string_view key, std::string_view child_key);

}  // namespace stripeline::metadata
