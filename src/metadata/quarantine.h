#pragma once

// The storage of the quarantine: entries by file, a queue by start time, and an index of the
// outputs of attempts. metadata/deletion_rule.h decides what enters and leaves it.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns the record of a copy that belongs to no block.
proto::CopyRecord MakeUnownedCopy(NodeId node_id, const std::string& copy_id);

// Adds `file` with its delete_condition, unless it has an entry. The entry expires one quarantine
// after `start_delay`.
void AddQuarantineEntry(Transaction& state, const proto::CopyRecord& file,
                        Duration start_delay = {});

// Returns the condition of the entry, which is empty if its file had none.
std::optional<proto::DeleteCondition> FindQuarantineEntry(const Reader& state, NodeId node_id,
                                                          std::string_view copy_id);

// Removes and returns up to `max_count` entries that started before `cutoff_unix_ms`.
std::vector<proto::CopyRecord> PopQuarantineEntries(Transaction& state, int64_t cutoff_unix_ms,
                                                    size_t max_count);

// Adds the entry of `file` to the index of outputs, or removes it.
void SetAttemptOutput(Transaction& state, const proto::CopyRecord& file, bool is_output);
bool IsAttemptOutput(const Reader& state, NodeId node_id, std::string_view copy_id);
std::vector<proto::CopyRecord> ListAttemptOutputs(const Reader& state, size_t max_count);

}  // namespace stripeline::metadata
