#pragma once

// Compiles a Plan into one task per node. No node learns more of the plan than its own task.

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "planning/plan.h"
#include "proto/node.pb.h"

namespace stripeline {

// The stored copies behind one of Plan::inputs.
struct InputBinding {
  BlockId block_id;
  uint32_t crc32c = 0;
  // Parallel to PlanInput::holders.
  std::array<CopyId, std::tuple_size_v<ReplicaNodes>> copy_ids;
  std::array<uint8_t, std::tuple_size_v<ReplicaNodes>> disk_indexes{};
  // The new copy, if the plan moves this input's kept replica.
  CopyId move_copy_id;
};

// The new copy that stores one of Plan::outputs. A repair passes the lost piece's block ID.
struct OutputBinding {
  BlockId block_id;
  CopyId copy_id;
  // For another copy of a parity. CompilePlan computes those of an encoding.
  std::string trailer;
};

// A term of a sum of stored copies. CompilePlan sets `weights.source_index`.
struct WeightedCopy {
  NodeId node = kNoNode;
  proto::SourceCopy source;
  proto::WeightedSource weights;
};

struct PlanBindings {
  std::vector<InputBinding> inputs;
  std::vector<OutputBinding> outputs;
  // For a plan of PlanSalvage(), which has no `inputs` here. Each step adds those of its node.
  std::vector<WeightedCopy> weighted_copies;
  // Returns a node's base address.
  std::function<Address(NodeId)> get_address;
};

// Returns the task of every node that takes part in `plan`, which must be valid and have one
// binding per input and output. A flow's index is its position in ListFlows(plan); its grant goes
// to the flow's source. Between them the tasks report every output and every kept replica.
std::map<NodeId, proto::NodeTask> CompilePlan(const Plan& plan, const PlanBindings& bindings);

}  // namespace stripeline
