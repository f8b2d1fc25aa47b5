#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "gateway/storage/block_appender.h"
#include "packing/block_builder.h"

namespace stripeline::gateway {

// A packed block that the gateway has not sealed.
struct OpenPackedBlock {
  OpenPackedBlock(Backend& backend, const OpenedBlock& opened, uint64_t capacity);

  const std::string& id() const { return appender.synced().block_id(); }
  bool HasFitNodes(const Backend& backend) const;

  PackedBlockBuilder builder;
  BlockAppender appender;
  const TimePoint open_time = Clock::now();
  // Placement could not avoid a recently failed node, so a new block would be no better.
  const bool was_opened_on_failed_node;
  uint64_t hole_bytes = 0;    // Of appends that lagged.
  bool is_abandoned = false;  // An append or a commit has failed.
};

// The open blocks of one bucket or upload that have no append in progress.
class OpenBlockSet {
 public:
  bool empty() const { return blocks_.empty(); }

  void AddBlock(std::shared_ptr<OpenPackedBlock> block);

  // Moves the blocks that can take no further append to `finished_blocks`.
  void RemoveFinishedBlocks(const ClusterState& cluster,
                            std::vector<std::shared_ptr<OpenPackedBlock>>& finished_blocks);

  // Removes and returns the oldest block, so that the blocks fill one after another. Those on a
  // silent or recently failed node stay open for later. Returns null if a new block is the better
  // choice.
  std::shared_ptr<OpenPackedBlock> TakeBlock(const Backend& backend, bool is_retry);

 private:
  std::vector<std::shared_ptr<OpenPackedBlock>> blocks_;  // Oldest first.
};

}  // namespace stripeline::gateway
