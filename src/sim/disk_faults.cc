#include "sim/disk_faults.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "placement/random.h"

namespace stripeline {
namespace {

uint32_t CountDisks(const Scenario& scenario, RackId rack) {
  for (const RackKind& kind : scenario.racks) {
    if (rack < kind.count) return kind.disks_per_node;
    rack -= kind.count;
  }
  return 1;
}

void ScaleDiskRate(NodeId node, double factor, FlowModel& model) {
  NodeDisks disks = model.topology().node(node).disks;
  disks.rate *= factor;
  model.SetNodeDisks(node, disks);
}

void ReplaceHolder(BlockIndex index, NodeId old_holder, NodeId new_holder, FlowModel& model) {
  Block block = model.blocks()[index];
  *std::ranges::find(block.holders, old_holder) = new_holder;
  model.UpdateBlock(index, block);
}

}  // namespace

std::function<void()> StartDiskFault(const Scenario& scenario, const ScenarioFault& fault,
                                     NodeId node, FlowModel& model) {
  const uint32_t disk_count = CountDisks(scenario, model.topology().rack_of(node));
  const bool is_slow = fault.kind == FaultKind::kDiskSlow;
  if (!is_slow && disk_count == 1) {
    model.SetNodeReachable(node, false);
    return [node, &model] { model.SetNodeReachable(node, true); };
  }
  std::vector<BlockIndex> lost_blocks;
  for (BlockIndex index = 0; !is_slow && index < model.block_count(); ++index) {
    if (std::ranges::count(model.blocks()[index].holders, node) > 0 &&
        MixBits(index) % disk_count == 0) {
      lost_blocks.push_back(index);
      ReplaceHolder(index, node, kNoNode, model);
    }
  }
  const double factor = (disk_count - 1 + (is_slow ? fault.factor : 0)) / disk_count;
  ScaleDiskRate(node, factor, model);
  return [node, factor, lost_blocks = std::move(lost_blocks), &model] {
    ScaleDiskRate(node, 1 / factor, model);
    for (const BlockIndex index : lost_blocks) ReplaceHolder(index, kNoNode, node, model);
  };
}

}  // namespace stripeline
