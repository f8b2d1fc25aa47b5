#include "sim/disk_faults.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "placement/random.h"
#include "placement/slow_replicas.h"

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
  const bool is_avoided = !is_slow || fault.factor * kMinAvoidedDiskSlowdown < 1;
  std::vector<BlockIndex> lost_blocks;
  for (BlockIndex index = 0; is_avoided && index < model.block_count(); ++index) {
    const ReplicaNodes& holders = model.blocks()[index].holders;
    if (std::ranges::count(holders, node) > 0 && MixBits(index) % disk_count == 0 && (!is_slow || CanAvoidSlowReplica(model.topology(), node, holders))) {
      lost_blocks.push_back(index);
      ReplaceHolder(index, node, kNoNode, model);
    }
  }
  const double factor = (disk_count - 1 + (is_slow ? fault.factor : 0)) / disk_count;
  const auto set_active = [=, &model](bool is_active) {
    if (factor == 0) return model.SetNodeReachable(node, !is_active);
    ScaleDiskRate(node, is_active ? factor : 1 / factor, model);
    if (is_avoided && disk_count == 1) model.SetDiskFull(node, is_active);
  };
  set_active(true);
  return [node, set_active, lost_blocks = std::move(lost_blocks), &model] {
    set_active(false);
    for (const BlockIndex index : lost_blocks) ReplaceHolder(index, kNoNode, node, model);
  };
}

}  // namespace stripeline
