#include "scheduling/link_ledger.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>

#include "scheduling/control_reserve.h"
#include "scheduling/read_notice_budget.h"

namespace stripeline {
namespace {

// Customers can slow archival to this fraction of its cap, but not stop it. That also
// leaves room for the acknowledgements of flows in the other direction.
constexpr double kMinBudgetFraction = 0.2;

// Covers the rounding of LinkDemand to float.
constexpr double kRoundingMargin = 1e-5;

constexpr size_t kInlinedFlowCount = 32;

}  // namespace

LinkLedger::LinkLedger(const Topology& topology, const LedgerOptions& options)
    : topology_(&topology), options_(options) {
  RefreshBudgets();
}

void LinkLedger::RefreshBudgets() {
  archiver_rack_ = topology_->FindRack(options_.archiver.rack_name).value_or(kNoRack);
  archiver_node_ = topology_->FindNode(options_.archiver.node_name).value_or(kNoNode);
  const size_t limit = topology_->link_id_limit();
  links_.resize(limit);
  customer_rates_.resize(limit);
  budget_fractions_.resize(limit, 1);
  slowdowns_.resize(limit, 1);
  links_with_old_peak_.Resize(limit);
  for (const LinkId link : topology_->links()) RefreshBudget(link);
}

void LinkLedger::SetMeanBlockBytes(double bytes) {
  options_.mean_block_bytes = bytes;
  RefreshBudgets();
}

void LinkLedger::SetCustomerLoad(LinkId link, double rate) {
  customer_rates_[link] = rate;
  RefreshBudget(link);
}

void LinkLedger::SetBudgetFraction(LinkId link, double fraction) {
  budget_fractions_[link] = fraction;
  RefreshBudget(link);
}

bool LinkLedger::IsBehindUploads(NodeId source, NodeId destination) const {
  bool is_loaded = false;
  const auto check_link = [&](LinkId link) {
    const LinkKind kind = GetLinkKind(link);
    is_loaded |= (kind == LinkKind::kNodeIn || kind == LinkKind::kUplinkIn) &&
                 customer_rates_[link] > topology_->link_rate(link) / 2;
  };
  topology_->VisitPath(source, destination, check_link);
  topology_->VisitPath(/*source=*/destination, /*destination=*/source, check_link);
  return is_loaded;
}

void LinkLedger::AdvanceTime(TimePoint now) {
  if (now < period_start_ + kCapWindow) return;
  period_start_ = now;
  links_with_old_peak_.RemoveIf([this](LinkId link) {
    LinkState& state = links_[link];
    state.peak_allowance = state.period_allowance;
    state.period_allowance = state.allowance;
    return state.peak_allowance == state.allowance;
  });
}

void LinkLedger::ReleaseFlow(Grant& grant, size_t flow_index) {
  FlowGrant& flow = grant.flows.at(flow_index);
  SetChargedRate(flow, 0);
  flow.rate = 0;
  flow.unconfirmed_count = 0;
  flow.is_released = true;
}

void LinkLedger::Release(Grant& grant) {
  for (size_t index = 0; index < grant.flows.size(); ++index) ReleaseFlow(grant, index);
}

Grant LinkLedger::CreateGrant(std::span<const Flow> flows) const {
  Grant grant;
  grant.flows.reserve(flows.size());
  absl::InlinedVector<double, kInlinedFlowCount> lowest_caps;
  double max_plans_per_s = kUnlimitedRate;
  for (const Flow& flow : flows) {
    double& lowest_cap = lowest_caps.emplace_back(kUnlimitedRate);
    topology_->VisitPath(flow.source, flow.destination,
                         [&](LinkId link) { lowest_cap = std::min(lowest_cap, GetCap(link)); });
    max_plans_per_s = std::min(max_plans_per_s, lowest_cap / static_cast<double>(flow.bytes));
  }
  for (size_t index = 0; index < flows.size(); ++index) {
    const Flow& flow = flows[index];
    const bool is_within_rack =
        topology_->rack_of(flow.source) == topology_->rack_of(flow.destination);
    // Frames for a rate that the plan's slowest flow rules out would only take allowance from the
    // uplinks. See journal/real-night.md.
    const double max_rate =
        std::max(max_plans_per_s * static_cast<double>(flow.bytes), kTwoSegmentCapBytesPerSecond);
    const double lowest_cap =
        is_within_rack ? lowest_caps[index] : std::min(lowest_caps[index], max_rate);
    grant.flows.push_back(
        {.source = flow.source,
         .destination = flow.destination,
         .cost = GetFlowCost(flow.bytes, ChooseFrameSegments(lowest_cap, is_within_rack))});
  }
  for (FlowGrant& flow : grant.flows) flow.paced_bytes = flow.cost.wire_bytes;
  return grant;
}

std::vector<LinkDemand> LinkLedger::ComputeDemand(const Grant& grant) {
  demand_.clear();
  for (const FlowGrant& flow : grant.flows) {
    if (flow.is_released) continue;
    VisitCharges(flow, [&](LinkId link, double ratio, double allowance) {
      AddDemand(link, ratio * flow.cost.wire_bytes, ratio * flow.paced_bytes, allowance);
    });
  }
  return demand_;
}

std::vector<LinkDemand> LinkLedger::ComputeStalledDemand(const Grant& grant) {
  demand_.clear();
  for (const FlowGrant& flow : grant.flows) {
    if (flow.charged_rate == 0 || !topology_->node_state(flow.source).is_stalled) continue;
    VisitCharges(flow, [&](LinkId link, double ratio, double allowance) {
      AddDemand(link, 0, ratio * flow.charged_rate, allowance);
    });
  }
  return demand_;
}

LinkLedger::Reach LinkLedger::GetReachableSpeed(const Grant& grant, double max_plans_per_s) {
  demand_.clear();
  for (const FlowGrant& flow : grant.flows) {
    const double extra_rate = (max_plans_per_s * flow.paced_bytes) - flow.rate;
    if (flow.is_released || extra_rate <= 0) continue;
    VisitCharges(flow, [&](LinkId link, double ratio, double allowance) {
      AddDemand(link, 0, ratio * extra_rate, flow.charged_rate > 0 ? 0 : allowance);
    });
  }
  // The extra rate on a link is convex in the speed and zero at the current one, so a fraction of
  // the increase needs at most that fraction of the extra rate.
  double fraction = 1;
  LinkId blocking_link = kNoLink;
  for (const LinkDemand& entry : demand_) {
    const LinkState& state = links_[entry.link];
    const double free_rate =
        state.budget - state.rate -
        std::max(state.peak_allowance, state.allowance + entry.allowance_bytes);
    if (free_rate >= fraction * entry.paced_bytes) continue;
    fraction = std::max(free_rate, 0.0) / entry.paced_bytes;
    blocking_link = entry.link;
  }
  return {.plans_per_s = grant.plans_per_s + (fraction * (max_plans_per_s - grant.plans_per_s)),
          .link = blocking_link};
}

void LinkLedger::RaiseSpeed(Grant& grant, double plans_per_s) {
  grant.plans_per_s = plans_per_s;
  for (FlowGrant& flow : grant.flows) RaiseFlowRate(flow, plans_per_s * flow.paced_bytes);
}

double LinkLedger::GetFreePathRate(const FlowGrant& flow) const {
  double rate = kUnlimitedRate;
  VisitCharges(flow, [&](LinkId link, double ratio, double allowance) {
    rate = std::min(rate, (GetFreeRate(link) - (flow.charged_rate > 0 ? 0 : allowance)) / ratio);
  });
  return std::max(rate, 0.0);
}

void LinkLedger::RaiseFlowRate(FlowGrant& flow, double rate) {
  if (flow.is_released || rate <= flow.rate) return;
  flow.rate = rate;
  SetChargedRate(flow, rate);
}

double LinkLedger::GetCap(LinkId link) const {
  return options_.share_override > 0 ? topology_->link_rate(link) * options_.share_override
                                     : topology_->link_cap(link);
}

double LinkLedger::GetControlRate(LinkId link) const {
  if (GetLinkKind(link) != LinkKind::kDisk &&
      GetLinkOwner(link) == (IsUplink(link) ? archiver_rack_ : archiver_node_)) {
    return GetArchiverControlReserve(*topology_, link, GetCap(link), options_.mean_block_bytes);
  }
  return GetControlReserve(*topology_, link, GetCap(link), options_.mean_block_bytes);
}

double LinkLedger::GetCapBudget(LinkId link) const {
  const double cap = GetCap(link);
  if (options_.share_override > 0 || GetLinkKind(link) == LinkKind::kDisk) {
    return cap - GetControlRate(link);
  }
  const double reserve = std::max(GetControlRate(link), GetMinArchivalReserve(cap));
  // Notices use the archival port, also during a repair.
  return cap - reserve - GetReadNoticeReserve(*topology_, link);
}

void LinkLedger::RefreshBudget(LinkId link) {
  const double cap_budget = GetCapBudget(link) * (1 - kRoundingMargin);
  // A share above the headroom fraction is honored on a link without customers.
  const double headroom =
      std::max(options_.headroom_fraction * topology_->link_rate(link), cap_budget);
  links_[link].budget = std::min(
      std::clamp(headroom - customer_rates_[link], kMinBudgetFraction * cap_budget, cap_budget),
      budget_fractions_[link] * cap_budget);
}

void LinkLedger::SetChargedRate(FlowGrant& flow, double rate) {
  const double rate_change = rate - flow.charged_rate;
  if (rate_change == 0) return;
  const int flow_count_change = (rate > 0 ? 1 : 0) - (flow.charged_rate > 0 ? 1 : 0);
  flow.charged_rate = rate;
  VisitCharges(flow, [&](LinkId link, double ratio, double allowance) {
    LinkState& state = links_[link];
    state.rate = std::max(0.0, state.rate + (ratio * rate_change));
    state.allowance += flow_count_change * allowance;
    state.period_allowance = std::max(state.period_allowance, state.allowance);
    state.peak_allowance = std::max(state.peak_allowance, state.allowance);
    if (flow_count_change < 0) links_with_old_peak_.Insert(link);
  });
}

void LinkLedger::AddDemand(LinkId link, double wire_bytes, double paced_bytes,
                           double allowance_bytes) {
  uint32_t& index = links_[link].demand_index;
  if (index >= demand_.size() || demand_[index].link != link) {
    index = static_cast<uint32_t>(demand_.size());
    demand_.emplace_back().link = link;
  }
  demand_[index].wire_bytes += static_cast<float>(wire_bytes);
  demand_[index].paced_bytes += static_cast<float>(paced_bytes);
  demand_[index].allowance_bytes += static_cast<float>(allowance_bytes);
}

}  // namespace stripeline
