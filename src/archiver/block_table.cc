#include "archiver/block_table.h"

#include <algorithm>
#include <utility>

#include "placement/slow_replicas.h"

namespace stripeline {

ReplicaNodes BlockTable::GetUsableHolders(BlockIndex index, const Topology& topology) const {
  const Entry& entry = entries_[index];
  ReplicaNodes holders = entry.holders;
  ReplicaNodes fast_holders = {kNoNode, kNoNode, kNoNode};
  for (size_t replica = 0; replica < holders.size(); ++replica) {
    const DiskIndex disk = entry.disk_indexes[replica];
    if (holders[replica] >= topology.node_count() ||
        topology.node_state(holders[replica]).unavailable_disks[disk]) {
      holders[replica] = kNoNode;
    } else if (!topology.node_state(holders[replica]).slow_disks[disk]) {
      fast_holders[replica] = holders[replica];
    }
  }
  for (size_t replica = 0; replica < holders.size(); ++replica) {
    if (holders[replica] != fast_holders[replica] &&
        CanAvoidSlowReplica(topology, holders[replica], fast_holders)) {
      holders[replica] = kNoNode;
    }
  }
  return holders;
}

void BlockTable::ExcludeUnusableHolders(const Topology& topology, std::span<Block> blocks) const {
  for (BlockIndex index = 0; index < blocks.size(); ++index) {
    blocks[index].holders = GetUsableHolders(index, topology);
  }
}

absl::StatusOr<Block> BlockTable::AppendBlock(const proto::BlockRecord& record) {
  entries_.emplace_back();
  auto block = UpdateBlock(static_cast<BlockIndex>(entries_.size() - 1), record);
  if (!block.ok()) entries_.pop_back();
  return block;
}

absl::StatusOr<Block> BlockTable::UpdateBlock(BlockIndex index, const proto::BlockRecord& record) {
  Entry entry{.crc32c = record.crc32c()};
  ASSIGN_OR_RETURN(entry.block_id, BlockId::FromBytes(record.block_id()));
  size_t replica_count = 0;
  for (const proto::BlockCopy& copy : record.copies()) {
    if (copy.state() != proto::COPY_LIVE || replica_count == entry.holders.size()) continue;
    ASSIGN_OR_RETURN(entry.copy_ids[replica_count], CopyId::FromBytes(copy.copy_id()));
    entry.disk_indexes[replica_count] = copy.disk_index();
    entry.holders[replica_count++] = copy.node_id();
  }
  entries_[index] = entry;
  return Block{.length = static_cast<uint32_t>(record.length()), .holders = entry.holders};
}

void BlockTable::BuildIndex() {
  // Sorting copies of the IDs avoids a cache miss per comparison.
  std::vector<std::pair<BlockId, BlockIndex>> keys;
  keys.reserve(entries_.size());
  for (const Entry& entry : entries_) keys.emplace_back(entry.block_id, keys.size());
  std::ranges::sort(keys);
  indexes_by_id_.reserve(keys.size());
  for (const auto& [block_id, index] : keys) indexes_by_id_.push_back(index);
}

std::optional<BlockIndex> BlockTable::FindBlock(BlockId block_id) const {
  const auto found = std::ranges::lower_bound(
      indexes_by_id_, block_id, {}, [this](BlockIndex index) { return GetBlockId(index); });
  if (found == indexes_by_id_.end() || GetBlockId(*found) != block_id) return std::nullopt;
  return *found;
}

std::vector<InputBinding> BlockTable::BindInputs(const StripeGroup& stripe, const Plan& plan,
                                                 GroupId owner) const {
  std::vector<InputBinding> bindings;
  bindings.reserve(stripe.blocks.size());
  for (size_t input = 0; input < stripe.blocks.size(); ++input) {
    const Entry& entry = entries_[stripe.blocks[input]];
    InputBinding binding{.block_id = entry.block_id, .crc32c = entry.crc32c};
    for (size_t replica = 0; replica < entry.holders.size(); ++replica) {
      const auto position = static_cast<size_t>(
          std::ranges::find(entry.holders, plan.inputs[input].holders[replica]) -
          entry.holders.begin());
      if (position == entry.copy_ids.size()) continue;
      binding.copy_ids[replica] = entry.copy_ids[position];
      binding.disk_indexes[replica] = entry.disk_indexes[position];
    }
    if (plan.kept[input].is_move()) binding.move_copy_id = CopyId::Generate(owner);
    bindings.push_back(binding);
  }
  return bindings;
}

}  // namespace stripeline
