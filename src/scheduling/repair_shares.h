#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "planning/plan_flows.h"
#include "topology/topology.h"

namespace stripeline {

// The share that each link offers to repair, drain and compaction: the base share or, while an
// urgent plan needs the link, what customers and archival leave, up to the urgent share. See
// journal/urgent-repair.md. Not thread-safe. `topology` must outlive it.
class RepairShares {
 public:
  struct Options {
    double base_share = 0;
    double urgent_share = 0;
    double headroom_fraction = 0;  // See LedgerOptions.
  };

  RepairShares(const Topology& topology, Options options)
      : topology_(&topology), options_(options) {}

  // Adds (count = 1) or removes (count = -1) an urgent plan that waits or runs.
  void CountUrgentPlan(std::span<const Flow> flows, int count);
  // `get_other_rate` returns the bytes per second of customers and archival.
  void UpdateLoads(absl::FunctionRef<double(LinkId)> get_other_rate);

  double GetShare(LinkId link) const;
  const Options& options() const { return options_; }

 private:
  const Topology* topology_;
  Options options_;
  // By LinkId.
  std::vector<int> urgent_flow_counts_;
  std::vector<double> urgent_shares_;
};

}  // namespace stripeline
