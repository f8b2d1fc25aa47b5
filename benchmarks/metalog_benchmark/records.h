#pragma once

#include <cstdint>

#include "config/cluster_config.h"
#include "proto/records.pb.h"

namespace stripeline {

inline constexpr const char* kBenchmarkBucket = "media";

struct RecordCounts {
  uint64_t block_count = 0;
  uint64_t object_count = 0;
};

// Returns the record `index` of `block_count`, of a packed 64 MiB block with three copies. IDs are
// pseudo-random and spread evenly over the key space in index order. Indexes from `block_count` on
// get IDs in random order.
proto::BlockRecord MakeBlockRecord(uint64_t index, uint64_t block_count);

// Returns a photo as a current SDK uploads it, in a random block. Its 40-byte key is a UUID and
// ".jpg". Keys grow with `index`.
proto::ObjectRecord MakeObjectRecord(uint64_t index, RecordCounts counts);

// Adds the blocks, their indexes and the objects to the tables of the stopped replica `process`.
// The cluster was created with `group_count` groups. Each gets `block_count` blocks of its own, and
// the objects of its slots.
absl::Status LoadRecords(const ProcessConfig& process, GroupId group_count, RecordCounts counts);

}  // namespace stripeline
