#pragma once

#include <set>

#include "placement/random.h"
#include "planning/planner.h"
#include "sim/sampled_cluster.h"
#include "sim/uplink_budget.h"

namespace stripeline {

// Losses, repair and rebalancing of the stripes in a timeline. Lost hardware is replaced at once.
class RepairModel {
 public:
  // The references must outlive the model.
  RepairModel(SampledCluster& cluster, UplinkBudget& budget, uint64_t seed)
      : cluster_(cluster), budget_(budget), random_(seed) {}

  // Loses each piece with `probability`.
  void LoseRandomPieces(double probability);
  void LoseRandomRack();

  // Each does what today's budget allows.
  void Repair(const PlanningContext& context);
  void Rebalance(const PlanningContext& context);

  size_t degraded_stripe_count() const { return degraded_ids_.size(); }

 private:
  void LosePiece(SampledStripeId id, size_t piece_index);
  // Returns whether the stripe needs no further repair.
  bool RepairStripe(SampledStripeId id, const PlanningContext& context);

  SampledCluster& cluster_;
  UplinkBudget& budget_;
  SeededRandom random_;
  std::set<SampledStripeId> degraded_ids_;
  double due_loss_count_ = 0;
  std::set<RackId> filling_racks_;
};

}  // namespace stripeline
