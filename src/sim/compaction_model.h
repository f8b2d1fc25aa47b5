#pragma once

#include <span>
#include <vector>

#include "planning/planner.h"
#include "repair/compaction_policy.h"
#include "repair/slot_reuse.h"
#include "sim/sampled_cluster.h"
#include "sim/uplink_budget.h"

namespace stripeline {

// Compaction in a timeline. The product's policy chooses the stripes, fills their slots and
// regroups their blocks.
class CompactionModel {
 public:
  // The references must outlive the model.
  CompactionModel(CompactionPolicy policy, SampledCluster& cluster, UplinkBudget& budget,
                  uint64_t seed)
      : policy_(policy), cluster_(cluster), budget_(budget), random_(seed) {}

  // Does what today's budget allows.
  void Compact(const PlanningContext& context);

  // The length of all new data blocks since the start.
  double rewritten_bytes() const { return rewritten_bytes_; }

 private:
  // The highest gain first.
  std::vector<SampledStripeId> ListCandidates() const;
  // Leaves out the stripes that no longer exist.
  std::vector<ProtectionGroup> MakeGroups(std::span<const SampledStripeId> ids) const;
  void CompactPage(std::span<const SampledStripeId> ids, const PlanningContext& context);
  void UpdateStripe(const SlotReuse& update);
  void CompactGroup(const NewStripe& sources, const PlanningContext& context);

  CompactionPolicy policy_;
  SampledCluster& cluster_;
  UplinkBudget& budget_;
  SeededRandom random_;
  int last_pass_day_ = 0;
  double rewritten_bytes_ = 0;
};

}  // namespace stripeline
