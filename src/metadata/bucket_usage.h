#pragma once

// Each group counts its objects by bucket, in the transactions that change them. Earlier versions
// did not, so the counters cover only the objects before CursorRecord.counted_objects_end_key,
// which CountStoredObjects advances once no such version can be the writer.

#include <string_view>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Metrics name this many buckets, and give the sum of the others a label that is no bucket's name.
inline constexpr size_t kMaxLabeledBucketCount = 1000;
inline constexpr const char* kOtherBucketsLabel = "(other)";

// Adds the counters of `addition` to `usage`.
void AddUsage(proto::BucketUsage& usage, const proto::BucketUsage& addition);

// A bucket's usage is the sum of its shards, like the space counters.
void AddToUsageShard(Transaction& state, std::string_view bucket, uint8_t shard_index,
                     const proto::BucketUsage& delta);

// For a deleted bucket. Does nothing if the group still counts objects in it.
void RemoveBucketUsage(Transaction& state, std::string_view bucket);

bool IsObjectCountDue(const Reader& state);

}  // namespace stripeline::metadata
