#include "protocol/plan_compiler.h"

#include <algorithm>
#include <bit>
#include <string>
#include <utility>

#include "coding/reed_solomon.h"
#include "planning/plan_flows.h"

namespace stripeline {
namespace {

// Returns the coefficients of the inputs in each output.
std::vector<CoefficientRow> ComputeCoefficients(const Plan& plan) {
  std::vector<int> source_indexes;
  for (const PlanInput& input : plan.inputs) source_indexes.push_back(input.piece_index);
  std::vector<CoefficientRow> rows;
  for (const PlanOutput& output : plan.outputs) {
    switch (plan.kind) {
      case PlanKind::kEncode:
        rows.push_back(GetParityCoefficients(output.piece_index - kDataPieceCount));
        break;
      case PlanKind::kDecode:
        rows.push_back(GetDecodeCoefficients(source_indexes, output.piece_index).value());
        break;
      case PlanKind::kCopy:
        rows.push_back({1});
        break;
    }
  }
  return rows;
}

uint32_t CountRows(const Chain& chain) { return std::popcount(chain.rows); }

// Returns the position of `output` among the rows of `chain`.
uint32_t GetRowPosition(const Chain& chain, size_t output) {
  return std::popcount(chain.rows & ((1U << output) - 1));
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
      : plan_(plan), bindings_(bindings), coefficients_(ComputeCoefficients(plan)) {}

  std::map<NodeId, proto::NodeTask> Compile() && {
    // Declared first, because an empty copy is the output of no step.
    for (size_t output = 0; output < plan_.outputs.size(); ++output) DeclareOutput(output);
    for (size_t input = 0; input < plan_.kept.size(); ++input) DeclareKeptReplica(input);
    for (size_t chain = 0; chain < plan_.chains.size(); ++chain) AddLocalWork(chain);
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

  std::string GetCoefficients(const Chain& chain, size_t input) const {
    std::string column;
    for (size_t output = 0; output < plan_.outputs.size(); ++output) {
      if (HasBit(chain.rows, output)) column += static_cast<char>(coefficients_[output][input]);
    }
    return column;
  }

  proto::TaskStep& AddStep(NodeId node, uint64_t offset, uint64_t length, uint32_t row_count) {
    proto::TaskStep& step = *tasks_[node].add_steps();
    step.set_offset(offset);
    step.set_length(length);
    step.set_row_count(row_count);
    return step;
  }

  // Returns the step of a hop, created on first use and extended to at least `length` bytes. A hop
  // that has no bytes in the chain's range gets no step.
  proto::TaskStep& ExtendHopStep(size_t chain_index, size_t hop, uint64_t length) {
    const Chain& chain = plan_.chains[chain_index];
    proto::TaskStep*& step = hop_steps_[{chain_index, hop}];
    if (step == nullptr) step = &AddStep(chain.hops[hop].node, chain.begin, 0, CountRows(chain));
    step->set_length(std::max(step->length(), length));
    return *step;
  }

  // Adds the folds of local replicas, and the rows that the last hop stores itself.
  void AddLocalWork(size_t chain_index) {
    const Chain& chain = plan_.chains[chain_index];
    for (size_t hop = 0; hop < chain.hops.size(); ++hop) {
      for (size_t input = 0; input < plan_.inputs.size(); ++input) {
        const uint64_t length = chain.ClipLength(plan_.inputs[input].length);
        if (!HasBit(chain.hops[hop].local_inputs, input) || length == 0) continue;
        proto::StepInput& step_input = *ExtendHopStep(chain_index, hop, length).add_inputs();
        step_input.set_source_index(DeclareSource(chain.hops[hop].node, input));
        step_input.set_coefficients(GetCoefficients(chain, input));
      }
    }
    for (size_t output = 0; output < plan_.outputs.size(); ++output) {
      const uint64_t length = chain.ClipLength(plan_.outputs[output].length);
      if (!HasBit(chain.rows, output) || length == 0 ||
          plan_.outputs[output].node != chain.hops.back().node) {
        continue;
      }
      proto::StepOutput& step_output =
          *ExtendHopStep(chain_index, chain.hops.size() - 1, length).add_outputs();
      step_output.set_output_index(DeclareOutput(output));
      step_output.set_first_row(GetRowPosition(chain, output));
    }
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
    const Chain& chain = plan_.chains[flow.chain];
    const uint32_t row_count = flow.kind == FlowKind::kPartial ? CountRows(chain) : 1;
    const uint64_t row_length = flow.bytes / row_count;
    proto::StepOutput* sender = nullptr;
    proto::StepInput* receiver = nullptr;
    switch (flow.kind) {
      case FlowKind::kFeed:
        sender = &AddSendStep(flow, chain.begin);
        receiver = ExtendHopStep(flow.chain, flow.hop, row_length).add_inputs();
        receiver->set_coefficients(GetCoefficients(chain, flow.index));
        break;
      case FlowKind::kPartial:
        sender = ExtendHopStep(flow.chain, flow.hop, row_length).add_outputs();
        receiver = ExtendHopStep(flow.chain, flow.hop + 1, row_length).add_inputs();
        break;
      case FlowKind::kDelivery:
        sender = ExtendHopStep(flow.chain, flow.hop, row_length).add_outputs();
        sender->set_first_row(GetRowPosition(chain, flow.index));
        receiver = &AddStoreStep(flow, chain.begin, DeclareOutput(flow.index));
        break;
      case FlowKind::kMove:
        sender = &AddSendStep(flow, 0);
        receiver = &AddStoreStep(flow, 0, DeclareMovedCopy(flow.index));
        break;
    }
    proto::TaskFlow& incoming = *receiver->mutable_flow();
    incoming.set_index(index);
    incoming.set_peer_node_id(flow.source);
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
  const std::vector<CoefficientRow> coefficients_;
  std::map<NodeId, proto::NodeTask> tasks_;
  // By chain and hop. Points into `tasks_`.
  std::map<std::pair<size_t, size_t>, proto::TaskStep*> hop_steps_;
};

}  // namespace

std::map<NodeId, proto::NodeTask> CompilePlan(const Plan& plan, const PlanBindings& bindings) {
  STRIPELINE_CHECK(bindings.inputs.size() == plan.inputs.size());
  STRIPELINE_CHECK(bindings.outputs.size() == plan.outputs.size());
  return PlanCompiler(plan, bindings).Compile();
}

}  // namespace stripeline
