#pragma once

// A *shared* block is a packed block with objects of several buckets, so its record names none. The
// KeySummary of its UnarchivedRecord has one entry for each bucket: the name, a NUL, and the
// top-level directory of the keys if they have the same. See journal/shared-blocks.md.

#include <string>
#include <string_view>
#include <vector>

#include "metadata/key_summary.h"
#include "proto/records.pb.h"

namespace stripeline {

inline bool IsShared(const proto::BlockRecord& block) {
  return block.is_packed() && block.bucket().empty();
}

// Returns whether `summary` has changed.
bool AddBucketKey(std::string_view bucket, std::string_view key, proto::KeySummary& summary);

// Returns the buckets of the objects that were written to `block`. A shared block that compaction
// has taken out of a stripe has none.
std::vector<std::string_view> ListBlockBuckets(const proto::BlockRecord& block,
                                               const proto::UnarchivedRecord& entry);

// Returns whether an object of `bucket` whose key starts with `prefix` was written to `block`, a
// data block of any kind. An empty `bucket` stands for all.
PrefixMatch MatchBlock(const proto::BlockRecord& block, const proto::UnarchivedRecord& entry,
                       std::string_view bucket, std::string_view prefix);

}  // namespace stripeline
