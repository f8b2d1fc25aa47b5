#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "planning/plan_flows.h"
#include "topology/topology.h"

namespace stripeline {

// What a plan may take beyond the base share, as far as customers and archival leave it.
enum class ShareClaim : uint8_t {
  kBase,    // Nothing.
  kIdle,    // What archival leaves of its own share, up to the urgent share in all.
  kUrgent,  // The urgent share, because it restores redundancy.
};

// The share that each link offers to repair, drain and compaction: the highest that a plan which
// needs the link claims. See journal/urgent-repair.md. Not thread-safe. `topology` must outlive it.
class RepairShares {
 public:
  struct Options {
    double base_share = 0;
    double urgent_share = 0;
    double headroom_fraction = 0;  // See LedgerOptions.
  };

  RepairShares(const Topology& topology, Options options)
      : topology_(&topology), options_(options) {}

  struct LinkLoad {
    double customer_rate = 0;
    double archival_rate = 0;
  };

  // Adds (count = 1) or removes (count = -1) a plan that waits or runs.
  void CountPlan(std::span<const Flow> flows, ShareClaim claim, int count);
  void UpdateLoads(absl::FunctionRef<LinkLoad(LinkId)> get_load);

  double GetShare(LinkId link) const;
  const Options& options() const { return options_; }

 private:
  struct ClaimedShare {
    int flow_count = 0;
    double share = 0;
  };
  struct LinkShares {
    ClaimedShare idle;
    ClaimedShare urgent;
  };

  const Topology* topology_;
  Options options_;
  std::vector<LinkShares> links_;  // By LinkId.
};

}  // namespace stripeline
