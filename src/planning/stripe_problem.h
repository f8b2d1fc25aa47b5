#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "placement/random.h"
#include "planning/chain.h"
#include "planning/cost_model.h"
#include "planning/destination_chooser.h"
#include "planning/plan.h"
#include "planning/planner.h"

namespace stripeline {

inline constexpr InputMask kAllInputs = (1U << kStripeBlockCount) - 1;
inline constexpr RowMask kAllRows = (1U << kStripeParityCount) - 1;
inline constexpr size_t kMaxHolderCount = kStripeBlockCount * kReplicaCount;

// A live node that holds some of a stripe's blocks.
struct Holder {
  NodeId node = kNoNode;
  RackId rack = kNoRack;
  InputMask inputs = 0;
  uint8_t rack_index = 0;  // In StripeProblem::racks().
  double send_price = 0;   // Its disk and outgoing link, with the peak term.
  double exit_price = 0;   // `send_price` and its rack's outgoing uplink.
};

struct HolderRack {
  RackId rack = kNoRack;
  InputMask inputs = 0;
};

// The node that each input is read from.
using InputSources = std::array<NodeId, kStripeBlockCount>;

// The ten inputs of one plan, indexed by node and by rack. Borrows `blocks` and `context`.
class StripeProblem {
 public:
  StripeProblem(const StripeBlocks& blocks, const PlanningContext& context, bool link_aware,
                uint64_t seed);
  StripeProblem(const StripeProblem&) = delete;
  StripeProblem& operator=(const StripeProblem&) = delete;

  // Returns Unavailable if a block has no live holder. Nothing else may be called then.
  absl::Status CheckReadable() const;

  const CostModel& costs() const { return costs_; }
  const Topology& topology() const { return costs_.topology(); }
  DestinationChooser& destinations() { return destinations_; }
  const DestinationChooser& destinations() const { return destinations_; }
  SeededRandom& random() { return random_; }

  const Block& block(size_t input) const { return (*blocks_)[input]; }
  uint64_t length(size_t input) const { return block(input).length; }
  // See CostModel::ComputeTransferPrice().
  double transfer_price() const { return transfer_price_; }
  uint64_t max_length() const { return max_length_; }
  double padded_bytes() const { return static_cast<double>(kStripeBlockCount * max_length_); }
  double SumLengths(InputMask inputs) const;
  // Independent of the seed, for draws that planning the stripe again must repeat.
  uint64_t HashMembers() const;

  std::span<const Holder> holders() const { return holders_; }
  std::span<const HolderRack> racks() const { return racks_; }
  // In an order that depends on the seed.
  std::span<const Holder* const> holders_of(size_t input) const { return input_holders_[input]; }

  bool CanStoreParity(RackId rack) const;

  // Returns the cheapest source of each input for `encoder`: itself where it holds the input.
  InputSources ChooseSources(const Holder& encoder) const;

  // Returns a kEncode plan with inputs and outputs, but no steps or nodes.
  Plan MakeEmptyPlan() const;

 private:
  const Holder* AddReplica(size_t input, NodeId node);

  const StripeBlocks* blocks_;
  uint64_t max_length_;
  CostModel costs_;
  DestinationChooser destinations_;
  SeededRandom random_;
  double transfer_price_ = costs_.ComputeTransferPrice();

  absl::InlinedVector<Holder, kMaxHolderCount> holders_;  // Never reallocated.
  absl::InlinedVector<HolderRack, kMaxHolderCount> racks_;
  std::array<absl::InlinedVector<const Holder*, kReplicaCount>, kStripeBlockCount> input_holders_;
};

}  // namespace stripeline
