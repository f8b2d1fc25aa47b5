#include "archival/plan_compiler.h"

#include <algorithm>
#include <bit>
#include <string>
#include <utility>

#include "packing/trailer.h"
#include "planning/plan_flows.h"

namespace stripeline {
namespace {

// Returns the position of `row` among the rows of `step`.
uint32_t GetRowPosition(const PlanStep& step, size_t row) {
  return std::popcount(step.rows & ((1U << row) - 1));
}

// Returns the entries of one column of `matrix` in the rows of `step`.
template <typename Matrix>
std::string GetColumn(const PlanStep& step, const Matrix& matrix, size_t column) {
  std::string entries;
  for (size_t row = 0; row < matrix.size(); ++row) {
    if (HasBit(step.rows, row)) entries += static_cast<char>(matrix[row][column]);
  }
  return entries;
}

// Returns the position of the entry with `copy_id`, and whether it was added.
template <typename Copies>
std::pair<uint32_t, bool> FindOrAddCopy(Copies& copies, CopyId copy_id) {
  std::string id_bytes = copy_id.ToBytes();
  for (int index = 0; index < copies.size(); ++index) {
    if (copies[index].copy_id() == id_bytes) return {index, false};
  }
  copies.Add()->set_copy_id(std::move(id_bytes));
  return {copies.size() - 1, true};
}

class PlanCompiler {
 public:
  PlanCompiler(const Plan& plan, const PlanBindings& bindings)
      : plan_(plan), bindings_(bindings), task_steps_(plan.steps.size()) {}

  std::map<NodeId, proto::NodeTask> Compile() && {
    // Declared first, because an empty copy is the output of no step.
    for (size_t output = 0; output < plan_.outputs.size(); ++output) {
      const uint32_t index = DeclareOutput(output);
      tasks_[plan_.outputs[output].node]
          .mutable_outputs(static_cast<int>(index))
          ->set_trailer(MakeTrailer(output));
    }
    for (size_t input = 0; input < plan_.kept.size(); ++input) DeclareKeptReplica(input);
    for (size_t index = 0; index < plan_.steps.size(); ++index) AddLocalWork(index);
    const std::vector<Flow> flows = ListFlows(plan_);
    for (size_t index = 0; index < flows.size(); ++index) AddFlow(flows[index], index);
    return std::move(tasks_);
  }

 private:
  uint32_t DeclareSource(NodeId node, size_t input) {
    const ReplicaNodes& holders = plan_.inputs[input].holders;
    const size_t holder = std::ranges::find(holders, node) - holders.begin();
    STRIPELINE_CHECK(holder < holders.size());
    const InputBinding& binding = bindings_.inputs[input];
    auto& sources = *tasks_[node].mutable_sources();
    const auto [index, is_new] = FindOrAddCopy(sources, binding.copy_ids[holder]);
    if (is_new) {
      proto::SourceCopy& source = *sources.rbegin();
      source.set_block_id(binding.block_id.ToBytes());
      source.set_length(plan_.inputs[input].length);
      source.set_crc32c(binding.crc32c);
      source.set_disk_index(binding.disk_indexes[holder]);
    }
    return index;
  }

  uint32_t DeclareNewCopy(NodeId node, const OutputBinding& binding, uint64_t length) {
    auto& outputs = *tasks_[node].mutable_outputs();
    const auto [index, is_new] = FindOrAddCopy(outputs, binding.copy_id);
    if (is_new) {
      outputs.rbegin()->set_block_id(binding.block_id.ToBytes());
      outputs.rbegin()->set_length(length);
    }
    return index;
  }

  uint32_t DeclareOutput(size_t output) {
    return DeclareNewCopy(plan_.outputs[output].node, bindings_.outputs[output],
                          plan_.outputs[output].length);
  }

  std::string MakeTrailer(size_t output) const {
    const OutputBinding& binding = bindings_.outputs[output];
    if (plan_.kind != PlanKind::kEncode) return binding.trailer;
    proto::ParityManifest manifest;
    manifest.set_row(output);
    for (size_t input = 0; input < plan_.inputs.size(); ++input) {
      proto::ParityManifest::Block& block = *manifest.add_blocks();
      block.set_block_id(bindings_.inputs[input].block_id.ToBytes());
      block.set_length(plan_.inputs[input].length);
      block.set_crc32c(bindings_.inputs[input].crc32c);
    }
    return EncodeTrailer(TrailerKind::kParity, binding.block_id.ToBytes(), manifest);
  }

  uint32_t DeclareMovedCopy(size_t input) {
    const InputBinding& binding = bindings_.inputs[input];
    return DeclareNewCopy(plan_.kept[input].node,
                          {.block_id = binding.block_id, .copy_id = binding.move_copy_id},
                          plan_.inputs[input].length);
  }

  void DeclareKeptReplica(size_t input) {
    const KeptReplica& kept = plan_.kept[input];
    if (kept.is_move()) {
      DeclareMovedCopy(input);
    } else {
      const uint32_t source_index = DeclareSource(kept.node, input);
      tasks_[kept.node].add_verified_source_indexes(source_index);
    }
  }

  proto::TaskStep& AddStep(NodeId node, uint64_t offset, uint64_t length, uint32_t row_count) {
    proto::TaskStep& step = *tasks_[node].add_steps();
    step.set_offset(offset);
    step.set_length(length);
    step.set_row_count(row_count);
    return step;
  }

  // Returns the task's step for one of the plan's, created on first use and extended to at least
  // `length` bytes. A step that has no bytes in its range is left out.
  proto::TaskStep& ExtendStep(size_t index, uint64_t length) {
    const PlanStep& step = plan_.steps[index];
    proto::TaskStep*& task_step = task_steps_[index];
    if (task_step == nullptr) {
      task_step = &AddStep(step.node, step.begin, 0, std::popcount(step.rows));
    }
    task_step->set_length(std::max(task_step->length(), length));
    return *task_step;
  }

  void AddWeightedCopies(NodeId node, proto::TaskStep& step) {
    for (const WeightedCopy& copy : bindings_.weighted_copies) {
      if (copy.node != node) continue;
      proto::WeightedSource& weights = *step.add_inputs()->mutable_weighted_source() = copy.weights;
      weights.set_source_index(tasks_[node].sources_size());
      *tasks_[node].add_sources() = copy.source;
    }
  }

  // Adds the folds of local replicas, and the rows that the step stores itself.
  void AddLocalWork(size_t index) {
    const PlanStep& step = plan_.steps[index];
    for (size_t input = 0; input < plan_.inputs.size(); ++input) {
      const uint64_t length = step.ClipLength(plan_.inputs[input].length);
      if (!HasBit(step.local_inputs, input) || length == 0) continue;
      if (bindings_.inputs.empty()) {
        AddWeightedCopies(step.node, ExtendStep(index, length));
        continue;
      }
      proto::StepInput& step_input = *ExtendStep(index, length).add_inputs();
      step_input.set_source_index(DeclareSource(step.node, input));
      step_input.set_coefficients(GetColumn(step, step.coefficients, input));
    }
    for (size_t output = 0; output < plan_.outputs.size(); ++output) {
      const uint64_t length = step.ClipLength(plan_.outputs[output].length);
      if (!HasBit(step.delivered_rows, output) || length == 0 ||
          plan_.outputs[output].node != step.node) {
        continue;
      }
      proto::StepOutput& step_output = *ExtendStep(index, length).add_outputs();
      step_output.set_output_index(DeclareOutput(output));
      step_output.set_first_row(GetRowPosition(step, output));
    }
  }

  // Returns the coefficients with which a step adds `flow`, or none if it adds the rows unchanged.
  std::string GetPartialCoefficients(const Flow& flow) const {
    const PlanStep& step = plan_.steps[flow.step];
    const Partial& partial = *std::ranges::find(step.partials, flow.index, &Partial::step);
    if (flow.rows == step.rows && partial.matrix == kIdentityMatrix) return "";
    return GetColumn(step, partial.matrix, std::countr_zero(flow.rows));
  }

  // Adds a step that sends `input` unchanged, and returns its output.
  proto::StepOutput& AddSendStep(const Flow& flow, uint64_t offset) {
    proto::TaskStep& step = AddStep(flow.source, offset, flow.bytes, 1);
    step.add_inputs()->set_source_index(DeclareSource(flow.source, flow.index));
    return *step.add_outputs();
  }

  // Adds a step that stores one row in the copy `output_index`, and returns its input.
  proto::StepInput& AddStoreStep(const Flow& flow, uint64_t offset, uint32_t output_index) {
    proto::TaskStep& step = AddStep(flow.destination, offset, flow.bytes, 1);
    step.add_outputs()->set_output_index(output_index);
    return *step.add_inputs();
  }

  void AddFlow(const Flow& flow, size_t index) {
    const PlanStep& step = plan_.steps[flow.step];
    const uint32_t row_count = std::popcount(flow.rows);
    const uint64_t row_length = flow.bytes / row_count;
    proto::StepOutput* sender = nullptr;
    proto::StepInput* receiver = nullptr;
    switch (flow.kind) {
      case FlowKind::kFeed:
        sender = &AddSendStep(flow, step.begin);
        receiver = ExtendStep(flow.step, row_length).add_inputs();
        receiver->set_coefficients(GetColumn(step, step.coefficients, flow.index));
        break;
      case FlowKind::kPartial:
        sender = ExtendStep(flow.index, row_length).add_outputs();
        sender->set_first_row(GetRowPosition(plan_.steps[flow.index], std::countr_zero(flow.rows)));
        receiver = ExtendStep(flow.step, row_length).add_inputs();
        receiver->set_coefficients(GetPartialCoefficients(flow));
        break;
      case FlowKind::kDelivery:
        sender = ExtendStep(flow.step, row_length).add_outputs();
        sender->set_first_row(GetRowPosition(step, flow.index));
        receiver = &AddStoreStep(flow, step.begin, DeclareOutput(flow.index));
        break;
      case FlowKind::kMove:
        sender = &AddSendStep(flow, 0);
        receiver = &AddStoreStep(flow, 0, DeclareMovedCopy(flow.index));
        break;
    }
    proto::TaskFlow& incoming = *receiver->mutable_flow();
    incoming.set_index(index);
    incoming.set_peer_node_id(flow.source);
    incoming.set_peer_name(bindings_.get_address(flow.source).name);
    incoming.set_row_count(row_count);
    incoming.set_row_length(row_length);

    proto::TaskFlow& outgoing = *sender->mutable_flow() = incoming;
    const Address address = bindings_.get_address(flow.destination);
    outgoing.set_peer_node_id(flow.destination);
    outgoing.set_host(address.host);
    outgoing.set_port(address.port);
    outgoing.set_peer_name(address.name);
  }

  const Plan& plan_;
  const PlanBindings& bindings_;
  std::map<NodeId, proto::NodeTask> tasks_;
  // Parallel to Plan::steps. Points into `tasks_`.
  std::vector<proto::TaskStep*> task_steps_;
};

}  // namespace

std::map<NodeId, proto::NodeTask> CompilePlan(const Plan& plan, const PlanBindings& bindings) {
  STRIPELINE_CHECK(bindings.inputs.size() == plan.inputs.size() ||
                   (bindings.inputs.empty() && plan.kind == PlanKind::kCopy));
  STRIPELINE_CHECK(bindings.outputs.size() == plan.outputs.size());
  return PlanCompiler(plan, bindings).Compile();
}

}  // namespace stripeline
