#include "sim/uplink_budget.h"

#include <algorithm>

#include "base/clock.h"
#include "planning/plan_flows.h"

namespace stripeline {
namespace {

// Headers, acknowledgements and pacing take the rest of a cap. See journal/steady-state.md.
constexpr double kPayloadFraction = 1 / 1.13;

// Adds the payload that each uplink offers to plans with `claim` in `seconds`.
void AddBytes(const Topology& topology, RepairShares::Options options, ShareClaim claim,
              std::span<const double> customer_rates, bool is_archiving, double seconds,
              std::vector<double>& bytes) {
  std::vector<Flow> flows;
  flows.reserve(topology.rack_count());
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    flows.push_back(
        {.source = topology.nodes_in_rack(rack).front(),
         .destination = topology.nodes_in_rack((rack + 1) % topology.rack_count()).front()});
  }
  RepairShares shares(topology, options);
  shares.CountPlan(flows, claim, 1);
  shares.UpdateLoads([&](LinkId link) {
    return RepairShares::LinkLoad{.customer_rate = customer_rates[link],
                                  .archival_rate = is_archiving ? topology.link_cap(link) : 0};
  });
  for (const LinkId link : topology.links()) {
    if (!IsUplink(link)) continue;
    const double rate = topology.link_rate(link);
    const double free_rate =
        std::max(0.0, (options.headroom_fraction * rate) - customer_rates[link]);
    bytes[link] += kPayloadFraction * seconds * std::min(shares.GetShare(link) * rate, free_rate);
  }
}

}  // namespace

void UplinkBudget::StartDay(const Topology& topology, std::span<const double> customer_rates,
                            double night_s) {
  const auto get_bytes = [&](ShareClaim claim) {
    std::vector<double> bytes(topology.link_id_limit());
    AddBytes(topology, shares_, claim, customer_rates, true, night_s, bytes);
    AddBytes(topology, shares_, claim, customer_rates, false, ToSeconds(24h) - night_s, bytes);
    return bytes;
  };
  const std::vector<double> bytes = get_bytes(ShareClaim::kIdle);
  const std::vector<double> urgent_bytes = get_bytes(ShareClaim::kUrgent);
  std::vector<double> base_bytes(topology.link_id_limit());
  AddBytes(topology, shares_, ShareClaim::kBase, customer_rates, false, ToSeconds(24h) - night_s,
           base_bytes);
  // Real work is spread evenly, so it would not have left the other links idle meanwhile.
  const bool keeps_credit = !HasCredit();
  accounts_.resize(topology.link_id_limit());
  for (LinkId link = 0; link < accounts_.size(); ++link) {
    Account& account = accounts_[link];
    account.credit = (keeps_credit ? account.credit : 0) + bytes[link];
    account.urgent_credit = std::min(account.urgent_credit, 0.0) + urgent_bytes[link];
    account.rebalancing_credit = std::min(account.rebalancing_credit, 0.0) +
                                 std::min(base_bytes[link], std::max(0.0, account.credit));
  }
}

bool UplinkBudget::HasCredit() const {
  return std::ranges::all_of(accounts_, [](const Account& account) { return account.credit >= 0; });
}

bool UplinkBudget::Admits(const Topology& topology, const Plan& plan,
                          TrafficClass traffic_class) const {
  return std::ranges::all_of(ComputeLinkBytes(plan, topology), [&](const LinkBytes& load) {
    const Account& account = accounts_[load.link];
    return !IsUplink(load.link) ||
           (traffic_class == TrafficClass::kRepair ? account.urgent_credit
                                                   : account.rebalancing_credit) > 0;
  });
}

void UplinkBudget::Charge(const Topology& topology, const Plan& plan, TrafficClass traffic_class) {
  traffic_[static_cast<size_t>(traffic_class)] +=
      scale_ * static_cast<double>(ComputeCrossRackBytes(plan, topology));
  if (traffic_class == TrafficClass::kArchival) return;
  for (const LinkBytes& load : ComputeLinkBytes(plan, topology)) {
    if (!IsUplink(load.link)) continue;
    const double bytes = scale_ * static_cast<double>(load.bytes);
    Account& account = accounts_[load.link];
    if (traffic_class == TrafficClass::kRepair) {
      account.urgent_credit -= bytes;
      // Its excess over the base share is no debt.
      account.credit -= std::clamp(account.credit, 0.0, bytes);
    } else if (traffic_class == TrafficClass::kCompaction) {
      account.credit -= bytes;
    } else {
      account.rebalancing_credit -= bytes;
      continue;
    }
    account.rebalancing_credit =
        std::min(account.rebalancing_credit, std::max(0.0, account.credit));
  }
}

std::optional<LinkId> UplinkBudget::FindBottleneck(const Topology& topology) const {
  if (HasCredit()) return std::nullopt;
  return std::ranges::min(topology.links(), {}, [&](LinkId link) {
    return accounts_[link].credit / topology.link_rate(link);
  });
}

}  // namespace stripeline
