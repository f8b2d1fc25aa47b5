#pragma once

// A bucket with a retention keeps the record of each deleted, overwritten or expired object, and
// with it the object's extents. To blocks, archival, compaction and repair, those are in use like
// any others. The *removal IDs* of a key's retained objects grow with each removal.
// See journal/undelete.md.

#include <cstdint>
#include <string>
#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

inline constexpr int kMaxRetainedObjectsPerRequest = 1000;

// Stores `object`, which is no longer current, for at least `retention_ms`.
void RetainObject(Transaction& state, std::string_view bucket, const proto::ObjectRecord& object,
                  proto::RemovalCause cause, int64_t retention_ms);

// The caller takes over the extents.
void EraseRetainedObject(Transaction& state, const std::string& store_key,
                         const proto::RetainedObjectRecord& retained);

// Adds `retained` to the space counters or, with a `sign` of -1, subtracts it.
void CountRetainedObject(Transaction& state, const proto::RetainedObjectRecord& retained,
                         int64_t sign);

}  // namespace stripeline::metadata
