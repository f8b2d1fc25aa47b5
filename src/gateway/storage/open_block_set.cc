#include "gateway/storage/open_block_set.h"

#include <algorithm>
#include <utility>

#include "metadata/transaction.h"

namespace stripeline::gateway {
namespace {

// `meta` seals a block kResultRetention after its first commit.
constexpr Duration kMaxBlockAge = metadata::kResultRetention - 30s;

bool IsFinished(const OpenPackedBlock& block, const ClusterState& cluster) {
  // A node that is silent may be back before the block is needed.
  const auto can_store = [&](const proto::SyncedCopy& copy) {
    return cluster.IsNodeKnown(copy.node_id()) &&
           (!cluster.IsNodeAlive(copy.node_id()) ||
            cluster.topology().CanStore(copy.node_id(), /*bytes=*/1));
  };
  return block.builder.is_full() || block.is_abandoned ||
         Clock::now() - block.open_time > kMaxBlockAge ||
         !std::ranges::all_of(block.appender.synced().copies(), can_store);
}

bool HasLiveNodes(const OpenPackedBlock& block, const ClusterState& cluster) {
  return std::ranges::all_of(block.appender.synced().copies(), [&](const proto::SyncedCopy& copy) {
    return cluster.IsNodeAlive(copy.node_id());
  });
}

}  // namespace

OpenPackedBlock::OpenPackedBlock(Backend& backend, const OpenedBlock& opened, uint64_t capacity)
    : builder(BlockId(opened.write_id.high(), opened.write_id.low()), capacity),
      appender(backend, builder.block_id(), opened, capacity),
      was_opened_on_failed_node(!HasFitNodes(backend)) {}

bool OpenPackedBlock::HasFitNodes(const Backend& backend) const {
  return std::ranges::all_of(appender.synced().copies(), [&](const proto::SyncedCopy& copy) {
    return backend.CanStore(copy.node_id(), /*length=*/1);
  });
}

void OpenBlockSet::AddBlock(std::shared_ptr<OpenPackedBlock> block) {
  const auto position =
      std::ranges::upper_bound(blocks_, block->open_time, {}, &OpenPackedBlock::open_time);
  blocks_.insert(position, std::move(block));
}

void OpenBlockSet::RemoveFinishedBlocks(
    const ClusterState& cluster, std::vector<std::shared_ptr<OpenPackedBlock>>& finished_blocks) {
  std::erase_if(blocks_, [&](const std::shared_ptr<OpenPackedBlock>& block) {
    const bool is_finished = IsFinished(*block, cluster);
    if (is_finished) finished_blocks.push_back(block);
    return is_finished;
  });
}

std::shared_ptr<OpenPackedBlock> OpenBlockSet::TakeBlock(const Backend& backend, bool is_retry) {
  auto position =
      std::ranges::find_if(blocks_, [&](const auto& block) { return block->HasFitNodes(backend); });
  if (position == blocks_.end() && !is_retry) {
    position = std::ranges::find_if(blocks_, [&](const auto& block) {
      return block->was_opened_on_failed_node && HasLiveNodes(*block, backend.cluster());
    });
  }
  if (position == blocks_.end()) return nullptr;
  std::shared_ptr<OpenPackedBlock> block = std::move(*position);
  blocks_.erase(position);
  return block;
}

}  // namespace stripeline::gateway
