#pragma once

// A *hot replica* is a spare of a striped data block that was made because the block is read much.
// Reclaim leaves it until DropHotReplicas, or the block's deletion, makes it an ordinary spare.

#include <algorithm>

#include "metadata/block_copies.h"

namespace stripeline {

inline constexpr int kHotReplicaCount = kLiveReplicaCount - 1;

inline int CountHotReplicas(const proto::BlockRecord& block) {
  return static_cast<int>(std::ranges::count_if(block.copies(), &proto::BlockCopy::is_hot));
}

inline bool IsReclaimableSpare(const proto::BlockCopy& copy) {
  return copy.state() == proto::COPY_SPARE && !copy.is_hot();
}

// Returns whether the block has a single copy for customers to read, or lacks a hot replica.
inline bool LacksHotReplicas(const proto::BlockRecord& block) {
  return IsStriped(block) && !block.deleted() && CountHotReplicas(block) < kHotReplicaCount;
}

// Returns whether reads of the block are stored, because they delay the removal of replicas.
inline bool StoresReadTimes(const proto::BlockRecord& block) {
  return IsArchivable(block) || CountHotReplicas(block) > 0;
}

// Returns whether the objects of the block have the storage class STANDARD_IA.
inline bool IsArchivedAndCold(const proto::BlockRecord& block) {
  return IsStriped(block) && CountHotReplicas(block) == 0;
}

}  // namespace stripeline
