#pragma once

// A planner that sees only racks and uplinks. It is far faster than PlanStripe(), so a
// search can compare many groupings with it.

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <vector>

#include "striping/core_racks.h"
#include "striping/locality_input.h"

namespace stripeline {

struct RackBlock {
  double length = 0;
  BlockIndex index = 0;
  BlockRacks racks;        // The fastest for reads come first.
  uint8_t fast_count = 0;  // Of `racks`, those that are not slower than the first.
};

RackBlock MakeRackBlock(const LocalityInput& input, BlockIndex index);

using RackStripe = std::array<RackBlock, kStripeBlockCount>;

// The cost of a byte on each uplink, by RackId. 1 is the price if all are equally busy.
struct UplinkPrices {
  std::vector<double> out;
  std::vector<double> in;
  std::vector<RackId> racks_by_in_price;  // Ascending.
  double marginal_in = 0;  // That of the fourth rack, which a parity may have to pay.
};

struct Crossing {
  RackId source = kNoRack;
  RackId destination = kNoRack;
  double bytes = 0;
};

struct StripeEstimate {
  // Terms for parity space and read speed, in the unit of price x bytes.
  double extra_cost = 0;
  CoreRacks cores;
  // The partner, or else the rack that is nearest to being one.
  RackId second_rack = kNoRack;
  // One bit for each member that is imported, moved or kept on a slower rack, or that `second_rack`
  // lacks.
  uint32_t costly_members = 0;
  absl::InlinedVector<Crossing, kStripePieceCount> crossings;
};

// Borrows its arguments. Not thread-safe.
class CrossingEstimator {
 public:
  CrossingEstimator(const LocalityInput& input, const UplinkPrices& prices);

  StripeEstimate EstimateStripe(const RackStripe& members);
  // Returns price x bytes at the current prices, plus the extra cost.
  double GetCost(const StripeEstimate& estimate) const;

 private:
  // What the current stripe has in one rack. The masks have one bit for each member.
  struct RackState {
    int slot_count = 0;
    int piece_count = 0;
    bool has_parity = false;
    uint32_t held_members = 0;
    uint32_t kept_members = 0;
    double held_bytes = 0;
    double import_cost = 0;  // Of the members that it lacks.
  };

  StripeEstimate PlanCrossings(bool allows_partner);
  void IndexMembers();
  void ChooseCores(bool allows_partner);
  void KeepReplicas();
  // Returns the highest incoming price that a parity pays.
  double PlaceRemoteParities();
  void MoveUnkeptMembers();
  void CreditPartialCore(double max_parity_price);

  bool KeepReplica(size_t member, bool allows_slow);
  // Returns whether `rack` has a free slot, after keeping some members on other replicas.
  bool FreeSlot(RackId rack, bool allows_slow, uint32_t& visited_members);
  void SetKept(RackId rack, size_t member, bool is_kept);
  void AddNewPiece(RackId rack, bool is_parity);
  void AddCrossing(RackId source, RackId destination, double bytes);

  const LocalityInput* input_;
  const UplinkPrices* prices_;
  std::vector<RackState> racks_;
  std::vector<RackId> used_racks_;

  const RackStripe* members_ = nullptr;
  std::array<RackId, kStripeBlockCount> exit_racks_{};  // The cheapest sender of each member.
  double max_length_ = 0;
  double total_bytes_ = 0;
  uint32_t unkept_members_ = 0;
  StripeEstimate estimate_;
};

}  // namespace stripeline
