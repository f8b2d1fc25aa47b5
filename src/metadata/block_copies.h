#pragma once

// Inspects and edits the copy list of a block record in memory.

#include <algorithm>
#include <string_view>

#include "base/ids.h"
#include "proto/records.pb.h"

namespace stripeline {

// Live copies that a block outside a stripe needs.
inline constexpr int kLiveReplicaCount = 3;
// The index of colocated blocks lists those with surplus replicas under this count.
inline constexpr int kSurplusReplicaCount = kLiveReplicaCount + 1;

inline bool IsStriped(const proto::BlockRecord& block) { return !block.stripe_id().empty(); }

// Returns the bytes of `block` that no object uses.
inline uint64_t GetDeletedBytes(const proto::BlockRecord& block) {
  return block.deleted() ? block.length() : block.deleted_bytes();
}

// Returns whether `block` is a replicated block of an existing object.
inline bool IsArchivable(const proto::BlockRecord& block) {
  return !IsStriped(block) && !block.deleted();
}

// Returns whether a block lists `copy`: it is live, spare or damaged.
inline bool BelongsToBlock(const proto::CopyRecord& copy) {
  return copy.state() != proto::COPY_PENDING && copy.state() != proto::COPY_TOMBSTONED;
}

inline int GetRequiredCopyCount(const proto::BlockRecord& block) {
  return IsStriped(block) ? 1 : kLiveReplicaCount;
}

// Returns null if `block` has no such copy.
inline const proto::BlockCopy* FindBlockCopy(const proto::BlockRecord& block, NodeId node_id,
                                             std::string_view copy_id) {
  const auto copy = std::ranges::find_if(block.copies(), [&](const proto::BlockCopy& candidate) {
    return candidate.node_id() == node_id && candidate.copy_id() == copy_id;
  });
  return copy == block.copies().end() ? nullptr : &*copy;
}

// Returns the first live copy, or null.
inline const proto::BlockCopy* FindLiveCopy(const proto::BlockRecord& block) {
  const auto copy = std::ranges::find(block.copies(), proto::COPY_LIVE, &proto::BlockCopy::state);
  return copy == block.copies().end() ? nullptr : &*copy;
}

// Sets the state and disk of the copy at `location`, adding it if `block` does not have it.
// `Location` is any message with a copy_id, a node_id and a disk_index.
template <typename Location>
void SetBlockCopy(proto::BlockRecord& block, const Location& location, proto::CopyState state) {
  const auto known = std::ranges::find_if(*block.mutable_copies(), [&](const auto& candidate) {
    return candidate.node_id() == location.node_id() && candidate.copy_id() == location.copy_id();
  });
  proto::BlockCopy& copy = known == block.mutable_copies()->end() ? *block.add_copies() : *known;
  copy.set_copy_id(location.copy_id());
  copy.set_node_id(location.node_id());
  copy.set_disk_index(location.disk_index());
  copy.set_state(state);
}

// Returns the number of copies removed.
template <typename Predicate>
int RemoveBlockCopies(proto::BlockRecord& block, Predicate should_remove) {
  auto& copies = *block.mutable_copies();
  const int old_count = copies.size();
  copies.erase(std::remove_if(copies.begin(), copies.end(), should_remove), copies.end());
  return old_count - copies.size();
}

inline int CountBlockCopies(const proto::BlockRecord& block, proto::CopyState state) {
  return static_cast<int>(std::ranges::count(block.copies(), state, &proto::BlockCopy::state));
}

inline bool HasSurplusReplicas(const proto::BlockRecord& block) {
  return !IsStriped(block) && CountBlockCopies(block, proto::COPY_LIVE) >= kSurplusReplicaCount;
}

}  // namespace stripeline
