#include "planning/main_racks.h"

#include <algorithm>
#include <bit>

#include "planning/slow_rack_fill.h"
#include "striping/core_racks.h"

namespace stripeline {
namespace {

// Greedy set cover of the inputs by racks.
class InputCover {
 public:
  explicit InputCover(const StripeProblem& problem) : rack_holders_(problem.racks().size()) {
    const Topology& topology = problem.topology();
    std::array<double, kStripeBlockCount> min_rates{};
    for (size_t input = 0; input < kStripeBlockCount; ++input) {
      for (const Holder* holder : problem.holders_of(input)) {
        min_rates[input] = std::max(
            min_rates[input], kSimilarReadRateFraction * problem.costs().GetReadRate(holder->node));
      }
    }
    for (const Holder& holder : problem.holders()) {
      if (topology.node_state(holder.node).draining || IsSlowRack(topology, holder.rack)) continue;
      double& usage = disk_usages_[holder.rack_index];
      usage = std::max(usage, problem.costs().GetDiskUsage(holder.node));
      InputMask inputs = 0;
      for (uint32_t mask = holder.inputs; mask != 0; mask &= mask - 1) {
        const size_t input = std::countr_zero(mask);
        if (problem.costs().GetReadRate(holder.node) >= min_rates[input] ||
            PrefersSpaceToSpeed(problem.block(input), holder.node, topology)) {
          inputs |= 1U << input;
        }
      }
      rack_holders_[holder.rack_index].push_back(inputs);
    }
  }

  // Returns up to `max_count` uncovered inputs that are on distinct nodes of the rack.
  InputMask FindInputs(size_t rack_index, int max_count) const {
    InputMask found = 0;
    for (const InputMask inputs : rack_holders_[rack_index]) {
      const uint32_t open = inputs & uncovered_ & ~found;
      if (open != 0 && std::popcount(found) < max_count) found |= 1U << std::countr_zero(open);
    }
    return found;
  }

  // Of the fullest holder in the rack.
  double disk_usage(size_t rack_index) const { return disk_usages_[rack_index]; }

  void Cover(InputMask inputs) { uncovered_ &= ~inputs; }
  int CountUncovered() const { return std::popcount(uncovered_); }

 private:
  // By HolderRack index: the inputs that each of its nodes can keep.
  absl::InlinedVector<absl::InlinedVector<InputMask, kStripeBlockCount>, kMaxHolderCount>
      rack_holders_;
  std::array<double, kMaxHolderCount> disk_usages_{};
  InputMask uncovered_ = kAllInputs;
};

}  // namespace

MainRacks ChooseMainRacks(const StripeProblem& problem, std::span<const NodeId> parity_nodes,
                          InputMask slow_inputs) {
  const Topology& topology = problem.topology();
  const std::span<const HolderRack> racks = problem.racks();
  const int slot_count = std::min(problem.costs().max_pieces_per_rack(), kPreferredPiecesPerRack);
  InputCover cover(problem);
  cover.Cover(slow_inputs);
  MainRacks main;
  bool has_slow_piece = slow_inputs != 0;
  int core_slot_count = 0;  // For whichever inputs the other racks leave.
  for (const NodeId node : parity_nodes) {
    if (node == kNoNode) continue;
    const RackId rack = topology.rack_of(node);
    if (IsSlowRack(topology, rack)) {
      has_slow_piece = true;
      continue;
    }
    main.racks.push_back(rack);
    const auto entry = std::ranges::find(racks, rack, &HolderRack::rack);
    if (entry == racks.end()) continue;
    if (entry->inputs == kAllInputs) {
      core_slot_count += slot_count - 1;
    } else {
      cover.Cover(cover.FindInputs(entry - racks.begin(), slot_count - 1));
    }
  }
  while (main.racks.size() < kMainRackCount) {
    RackId best_rack = kNoRack;
    InputMask best_inputs = 0;
    double max_score = -1;
    for (size_t index = 0; index < racks.size(); ++index) {
      const InputMask inputs = cover.FindInputs(index, slot_count);
      const double score = std::popcount(inputs) - cover.disk_usage(index);
      if (inputs != 0 && score > max_score && !main.Contains(racks[index].rack)) {
        max_score = score;
        best_rack = racks[index].rack;
        best_inputs = inputs;
      }
    }
    if (best_rack == kNoRack) break;
    main.racks.push_back(best_rack);
    cover.Cover(best_inputs);
  }
  main.can_hold_all_pieces = !has_slow_piece && cover.CountUncovered() <= core_slot_count;
  return main;
}

}  // namespace stripeline
