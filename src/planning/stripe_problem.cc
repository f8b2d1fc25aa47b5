#include "planning/stripe_problem.h"

#include <algorithm>
#include <bit>

namespace stripeline {

StripeProblem::StripeProblem(const StripeBlocks& blocks, const PlanningContext& context,
                             bool link_aware, uint64_t seed)
    : blocks_(&blocks),
      max_length_(std::ranges::max(blocks, {}, &Block::length).length),
      costs_(context, link_aware, max_length_),
      destinations_(costs_, seed),
      random_(seed) {
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    const size_t rotation = random_.DrawIndex(kReplicaCount);
    for (size_t index = 0; index < kReplicaCount; ++index) {
      const NodeId node = blocks[input].holders[(index + rotation) % kReplicaCount];
      if (IsLiveHolder(topology(), node)) input_holders_[input].push_back(AddReplica(input, node));
    }
  }
}

const Holder* StripeProblem::AddReplica(size_t input, NodeId node) {
  const RackId rack = topology().rack_of(node);
  auto* holder_rack = std::ranges::find(racks_, rack, &HolderRack::rack);
  if (holder_rack == racks_.end()) holder_rack = &racks_.emplace_back(HolderRack{.rack = rack});
  holder_rack->inputs |= 1U << input;

  auto* holder = std::ranges::find(holders_, node, &Holder::node);
  if (holder == holders_.end()) {
    holder = &holders_.emplace_back(Holder{.node = node, .rack = rack});
    holder->rack_index = static_cast<uint8_t>(holder_rack - racks_.begin());
    holder->send_price = costs_.GetDiskPrice(node) + costs_.GetPriceWithPeak(GetNodeOutLink(node));
    holder->exit_price = holder->send_price + costs_.GetPriceWithPeak(GetUplinkOut(rack));
  }
  holder->inputs |= 1U << input;
  return holder;
}

absl::Status StripeProblem::CheckReadable() const {
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    if (input_holders_[input].empty()) {
      return absl::UnavailableError(
          absl::StrFormat("a block has no replica on a live node: piece_index=%d", input));
    }
  }
  return absl::OkStatus();
}

double StripeProblem::SumLengths(InputMask inputs) const {
  uint64_t bytes = 0;
  for (uint32_t mask = inputs; mask != 0; mask &= mask - 1) bytes += length(std::countr_zero(mask));
  return static_cast<double>(bytes);
}

uint64_t StripeProblem::HashMembers() const {
  uint64_t hash = 0;
  for (const Block& member : *blocks_) hash = MixBits(hash + member.holders[0]);
  return hash;
}

bool StripeProblem::CanStoreParity(RackId rack) const {
  return std::ranges::any_of(topology().nodes_in_rack(rack),
                             [&](NodeId node) { return topology().CanStore(node, max_length_); });
}

InputSources StripeProblem::ChooseSources(const Holder& encoder) const {
  const double entry_price = costs_.GetPrice(GetUplinkIn(encoder.rack));
  // The bytes chosen so far from each of racks(), so that no slow uplink gets too many.
  std::array<double, kMaxHolderCount> rack_bytes{};
  const auto get_price = [&](const Holder* holder) {
    if (holder == &encoder) return -1.0;
    if (holder->rack != encoder.rack) {
      const double seconds_per_byte = costs_.GetSecondsPerByte(GetUplinkOut(holder->rack));
      const double bytes = rack_bytes[holder->rack_index] + static_cast<double>(max_length_);
      return holder->exit_price + entry_price +
             (seconds_per_byte * costs_.GetOverrunWeight(bytes * seconds_per_byte));
    }
    // Between two replicas in the rack, a node with more blocks makes a shorter chain.
    return holder->send_price * (1 + (1.0 / std::popcount(holder->inputs))) / 2;
  };
  InputSources sources{};
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    const Holder* source = std::ranges::min(input_holders_[input], {}, get_price);
    sources[input] = source->node;
    rack_bytes[source->rack_index] += static_cast<double>(length(input));
  }
  return sources;
}

Plan StripeProblem::MakeEmptyPlan() const {
  Plan plan;
  for (size_t input = 0; input < kStripeBlockCount; ++input) {
    plan.inputs.push_back({.piece_index = static_cast<uint8_t>(input),
                           .length = length(input),
                           .holders = block(input).holders});
  }
  for (size_t row = 0; row < kStripeParityCount; ++row) {
    plan.outputs.push_back(
        {.piece_index = static_cast<uint8_t>(kStripeBlockCount + row), .length = max_length_});
  }
  return plan;
}

}  // namespace stripeline
