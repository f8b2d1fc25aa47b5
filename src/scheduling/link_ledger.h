#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/wire_cost.h"
#include "planning/plan_flows.h"
#include "scheduling/link_set.h"
#include "topology/topology.h"

namespace stripeline {

// The rate granted to one flow, in wire bytes per second in its forward direction.
struct FlowGrant {
  NodeId source = kNoNode;
  NodeId destination = kNoNode;
  FlowCost cost;
  // The rate at speed 1: wire_bytes, or more for a flow that must end early. See flow_pace.h.
  double paced_bytes = 0;
  double rate = 0;
  double charged_rate = 0;    // Above `rate` until a decrease is confirmed.
  int unconfirmed_count = 0;  // Of the decreases that were announced.
  bool is_released = false;
};

// What one plan holds in a LinkLedger.
struct Grant {
  std::vector<FlowGrant> flows;  // In the order of ListFlows().
  // The fraction of the plan that is transferred per second. Each flow's rate is at least
  // speed x paced_bytes.
  double plans_per_s = 0;
};

// What a plan needs on one link: `paced_bytes` x speed + `allowance_bytes`.
struct LinkDemand {
  LinkId link = kNoLink;
  float wire_bytes = 0;  // With the acknowledgements of flows in the other direction.
  float paced_bytes = 0;
  float allowance_bytes = 0;
};

// Where control messages originate. Both names are empty for an archiver outside the racks.
struct ArchiverLocation {
  std::string rack_name;
  std::string node_name;  // Of the node whose host the archiver shares, if any.
};

struct LedgerOptions {
  // If above zero, replaces the topology's share on every link: the repair share.
  double share_override = 0;
  // Customers and archival together stay below this fraction of a link's rate.
  double headroom_fraction = 0.8;
  // Smaller blocks need more control messages for each byte, and so a larger control reserve.
  double mean_block_bytes = std::numeric_limits<double>::infinity();
  ArchiverLocation archiver;
};

// Accounts for the rates granted on every link of one traffic class. On each direction of each
// link it keeps
//
//   granted rates with their pacing slack + acknowledgements of the reverse flows
//     + the largest sum of per-flow allowances during the last second
//     <= budget = min(cap - control rate, headroom - customer load)
//
// except between a decrease of the budget and the decreases of rates that answer it. With the
// guarantee in wire_cost.h, no 1 s window then exceeds the cap.
//
// Not thread-safe. `topology` must outlive the ledger.
class LinkLedger {
 public:
  LinkLedger(const Topology& topology, const LedgerOptions& options);

  // Recomputes the budgets. Call after links were added or shares changed.
  void RefreshBudgets();
  // Replaces LedgerOptions::mean_block_bytes, and recomputes the budgets.
  void SetMeanBlockBytes(double bytes);
  // Sets the bytes per second that other traffic uses on `link`.
  void SetCustomerLoad(LinkId link, double rate);
  // Limits the budget of `link` to `fraction` of its budget without customer load.
  void SetBudgetFraction(LinkId link, double fraction);
  // For a link whose flows take `slowdown` times as long as their rates imply. No budget changes.
  void SetSlowdown(LinkId link, double slowdown) { slowdowns_[link] = slowdown; }
  // Frees the allowances of flows that ended more than a second ago. Call about once a second.
  void AdvanceTime(TimePoint now);

  // Both are idempotent. Call only once the sender can no longer transmit.
  void ReleaseFlow(Grant& grant, size_t flow_index);
  void Release(Grant& grant);

  // Returns a grant of speed zero, which holds nothing.
  Grant CreateGrant(std::span<const Flow> flows) const;
  // Returns the links of the flows that are not released, each once.
  std::vector<LinkDemand> ComputeDemand(const Grant& grant);
  // Returns what the flows with a stalled sender hold, as the demand at speed 1.
  std::vector<LinkDemand> ComputeStalledDemand(const Grant& grant);
  // A speed, and the link that prevents a higher one, if any.
  struct Reach {
    double plans_per_s = 0;
    LinkId link = kNoLink;
  };
  // Returns a speed, at most `max_plans_per_s`, to which `grant` can be raised.
  Reach GetReachableSpeed(const Grant& grant, double max_plans_per_s);

  // Raises each rate to at least `plans_per_s` x paced_bytes. `plans_per_s` comes from
  // GetReachableSpeed().
  void RaiseSpeed(Grant& grant, double plans_per_s);
  // Returns by how much the rate of `flow` alone can be raised.
  double GetFreePathRate(const FlowGrant& flow) const;
  // Does nothing unless `rate` is above the flow's. The increase must fit.
  void RaiseFlowRate(FlowGrant& flow, double rate);
  // Frees the difference between the flow's charged rate and its lowered rate.
  void ConfirmDecrease(FlowGrant& flow) { SetChargedRate(flow, flow.rate); }

  const LedgerOptions& options() const { return options_; }
  size_t link_id_limit() const { return links_.size(); }
  double GetCap(LinkId link) const;
  double GetBudget(LinkId link) const { return links_[link].budget; }
  // What `link` carries if all of its budget is granted.
  double GetDeliveredRate(LinkId link) const { return GetBudget(link) / slowdowns_[link]; }
  double GetGrantedRate(LinkId link) const { return links_[link].rate; }
  double GetCharge(LinkId link) const { return links_[link].rate + links_[link].peak_allowance; }
  double GetFreeRate(LinkId link) const { return GetBudget(link) - GetCharge(link); }
  double GetPeakAllowance(LinkId link) const { return links_[link].peak_allowance; }
  double GetBudgetFraction(LinkId link) const { return budget_fractions_[link]; }
  double GetCustomerLoad(LinkId link) const { return customer_rates_[link]; }
  // Returns whether other traffic takes over half of an incoming link that the data or the
  // acknowledgements of a flow cross. A queue there is then not of the flow's making.
  bool IsBehindUploads(NodeId source, NodeId destination) const;
  // The wire bytes that control messages may put on `link` in any 1 s window.
  double GetControlRate(LinkId link) const;
  // LedgerOptions::archiver as of RefreshBudgets(); kNoRack and kNoNode if it names none.
  RackId archiver_rack() const { return archiver_rack_; }
  NodeId archiver_node() const { return archiver_node_; }
  // The budget without customer load.
  double GetCapBudget(LinkId link) const;
  // Whether rates on `link` must be lowered.
  bool IsOverloaded(LinkId link) const {
    return links_[link].rate + links_[link].allowance > links_[link].budget;
  }

  // Calls `visit(link, charge per unit of rate, allowance_bytes)` for each link that `flow`
  // loads, in both directions.
  template <typename Visitor>
  void VisitCharges(const FlowGrant& flow, Visitor&& visit) const {
    // The part of an allowance that is proportional to the rate is charged with the rate. It must
    // be the same fraction for every flow, since a window can begin with some flows and end with
    // others.
    constexpr double kForwardRatio = 1 + ToSeconds(kPacingSlack);
    const double reverse_ratio = kForwardRatio * flow.cost.reverse_ratio;
    const double forward = GetForwardAllowance(flow.cost, 0);
    const double reverse = GetReverseAllowance(flow.cost, 0);
    topology_->VisitPath(flow.source, flow.destination,
                         [&](LinkId link) { visit(link, kForwardRatio, forward); });
    topology_->VisitPath(flow.destination, flow.source,
                         [&](LinkId link) { visit(link, reverse_ratio, reverse); });
  }

 private:
  struct LinkState {
    double budget = 0;
    double rate = 0;
    double allowance = 0;
    double peak_allowance = 0;    // Since the start of the previous period.
    double period_allowance = 0;  // The peak since the start of this period.
    uint32_t demand_index = 0;    // Scratch space of AddDemand().
  };

  void RefreshBudget(LinkId link);
  void SetChargedRate(FlowGrant& flow, double rate);
  void AddDemand(LinkId link, double wire_bytes, double paced_bytes, double allowance_bytes);

  const Topology* topology_;
  LedgerOptions options_;
  RackId archiver_rack_ = kNoRack;
  NodeId archiver_node_ = kNoNode;
  std::vector<LinkState> links_;
  std::vector<double> customer_rates_;
  std::vector<double> budget_fractions_;
  std::vector<double> slowdowns_;
  std::vector<LinkDemand> demand_;  // Scratch space.
  LinkSet links_with_old_peak_;
  TimePoint period_start_;
};

}  // namespace stripeline
