#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "planning/plan.h"
#include "planning/repair_planner.h"

namespace stripeline {

// Returns the pieces that a kEncode plan leaves.
StripePieces GetPlannedPieces(const Plan& plan);

// Counts how the stripes of a job lie in the racks.
class LayoutSummary {
 public:
  void AddPlan(const Plan& plan, const Topology& topology);
  void AddSummary(const LayoutSummary& other);

  // Returns the report's `layouts`.
  nlohmann::json ConvertToJson() const;

 private:
  uint64_t stripe_count_ = 0;
  uint64_t rack_count_ = 0;
  uint64_t scattered_piece_count_ = 0;
  uint64_t slow_rack_piece_count_ = 0;
  uint64_t slowed_block_count_ = 0;
  uint64_t no_margin_stripe_count_ = 0;
  std::map<std::vector<int>, uint64_t> shape_counts_;  // By the racks' piece counts, descending.
};

}  // namespace stripeline
