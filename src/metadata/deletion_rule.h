#pragma once

#include <cstdint>

#include "base/status.h"
#include "proto/records.pb.h"

namespace stripeline::metadata {

// Returns FailedPrecondition unless a node may act on tombstones that the leader of `sender_epoch`
// has sent. A recovery revokes all tombstones, and changes the epoch.
absl::Status CheckTombstoneEpoch(uint64_t sender_epoch, uint64_t latest_epoch);

// Returns whether a node deletes a file of `file_length` payload bytes whose tombstone has
// `condition`. The file's owner has checked the node's history mark without a gap since
// `contact_start_unix_ms`.
bool IsTombstoneCertain(const proto::DeleteCondition& condition, int64_t contact_start_unix_ms,
                        uint64_t file_length);

}  // namespace stripeline::metadata
