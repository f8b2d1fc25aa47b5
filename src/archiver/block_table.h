#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "archival/plan_compiler.h"
#include "base/ids.h"
#include "base/status.h"
#include "planning/plan.h"
#include "proto/records.pb.h"
#include "striping/block.h"

namespace stripeline {

// The IDs of a batch's blocks and their live replicas, by BlockIndex: 88 bytes a block.
class BlockTable {
 public:
  // Both return what the batch engine needs to know of the block.
  absl::StatusOr<Block> AppendBlock(const proto::BlockRecord& record);
  absl::StatusOr<Block> UpdateBlock(BlockIndex index, const proto::BlockRecord& record);

  BlockId GetBlockId(BlockIndex index) const { return entries_[index].block_id; }

  // Leaves out the holders whose replica is on an unavailable disk, those that registered after
  // `topology` was taken and, if CanAvoidSlowReplica(), those whose replica is on a slow disk.
  ReplicaNodes GetUsableHolders(BlockIndex index, const Topology& topology) const;
  // Applies that to `blocks`, which is indexed like the table.
  void ExcludeUnusableHolders(const Topology& topology, std::span<Block> blocks) const;

  // Call BuildIndex once, after the last AppendBlock and off the event loop, to enable FindBlock.
  void BuildIndex();
  std::optional<BlockIndex> FindBlock(BlockId block_id) const;

  // Returns the copies behind the inputs of `plan`, with a fresh copy ID for each move.
  std::vector<InputBinding> BindInputs(const StripeGroup& stripe, const Plan& plan,
                                       GroupId owner) const;

  size_t block_count() const { return entries_.size(); }

 private:
  struct Entry {
    BlockId block_id;
    std::array<CopyId, std::tuple_size_v<ReplicaNodes>> copy_ids;
    ReplicaNodes holders = {kNoNode, kNoNode, kNoNode};
    uint32_t crc32c = 0;
    std::array<uint8_t, std::tuple_size_v<ReplicaNodes>> disk_indexes{};
  };

  std::deque<Entry> entries_;  // Grows without copying gigabytes.
  std::vector<BlockIndex> indexes_by_id_;
};

}  // namespace stripeline
