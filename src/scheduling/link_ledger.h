#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "planning/plan_flows.h"
#include "topology/topology.h"

namespace stripeline {

// The rate granted to one flow, in wire bytes per second in its forward direction.
struct FlowGrant {
  NodeId source = kNoNode;
  NodeId destination = kNoNode;
  double wire_bytes = 0;  // The flow's payload plus framing, TLS and packet headers.
  double rate = 0;
  bool is_released = false;
};

// What one plan holds in a LinkLedger.
struct Grant {
  std::vector<FlowGrant> flows;  // In the order of ListFlows().
  // The fraction of the plan that is transferred per second. Each flow's rate is at least
  // speed x wire_bytes.
  double speed = 0;
};

struct LedgerOptions {
  // If above zero, replaces the topology's share on every link: the repair share.
  double share_override = 0;
  // Customers and archival together stay below this fraction of a link's rate.
  double headroom_fraction = 0.8;
};

// Accounts for the rates granted on every link of one traffic class. On each direction of each
// link it keeps
//
//   granted rates + acknowledgements of the reverse flows + per-flow burst and window reserve
//     <= budget = min(cap - control reserve, headroom - customer load)
//
// except between a decrease of the budget and the Shrink() calls that answer it.
//
// Not thread-safe. `topology` must outlive the ledger.
class LinkLedger {
 public:
  LinkLedger(const Topology& topology, const LedgerOptions& options);

  // Recomputes the budgets. Call after links were added or shares changed.
  void RefreshBudgets();
  // Sets the bytes per second that other traffic uses on `link`.
  void SetCustomerLoad(LinkId link, double rate);

  // Grants `flows` the highest common speed that fits. Returns nothing if that is below
  // `min_speed_fraction` of their speed on idle links, or if a link has no budget.
  std::optional<Grant> Acquire(std::span<const Flow> flows, double min_speed_fraction);

  // Both are idempotent. Call only once the sender can no longer transmit.
  void ReleaseFlow(Grant& grant, size_t flow_index);
  void Release(Grant& grant);

  double GetBudget(LinkId link) const;
  double GetCharge(LinkId link) const;
  // The wire bytes per second set aside on `link` for control messages.
  double GetControlRate(LinkId link) const;
};

}  // namespace stripeline
