#include "sim/uplink_budget.h"

#include <algorithm>
#include <utility>

#include "base/clock.h"
#include "planning/plan_flows.h"
#include "scheduling/link_ledger.h"

namespace stripeline {
namespace {

// Headers, acknowledgements and pacing take the rest of a cap. See journal/steady-state.md.
constexpr double kPayloadFraction = 1 / 1.13;

}  // namespace

void UplinkBudget::StartDay(const Topology& topology, std::span<const double> customer_rates,
                            double night_s) {
  const double day_s = ToSeconds(24h);
  night_s = std::min(night_s, day_s);
  // Real work is spread evenly, so it would not have left the other links idle meanwhile.
  const bool keeps_credit = !HasCredit();
  accounts_.resize(topology.link_id_limit());
  for (const LinkId link : topology.links()) {
    if (!IsUplink(link)) continue;
    const double rate = topology.link_rate(link);
    const double free_share = LedgerOptions().headroom_fraction - (customer_rates[link] / rate);
    const double archival_share = topology.link_share(link);
    const auto get_bytes = [&](double night_share, double day_share) {
      const double night_limit = std::max(shares_.base_share, free_share - archival_share);
      const double seconds = (night_s * std::min({night_share, night_limit, free_share})) +
                             ((day_s - night_s) * std::min(day_share, free_share));
      return kPayloadFraction * rate * std::max(0.0, seconds);
    };
    const double bytes =
        get_bytes(shares_.base_share,
                  shares_.base_share + (shares_.uses_idle_archival_share ? archival_share : 0));
    Account& account = accounts_[link];
    account.offered += bytes;
    account.credit = (keeps_credit ? account.credit : 0) + bytes;
    account.urgent_credit = std::min(account.urgent_credit, 0.0) +
                            get_bytes(shares_.urgent_share, shares_.urgent_share);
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
           (traffic_class == TrafficClass::kRepair ? account.urgent_credit : account.credit) > 0;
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
      const double base_bytes = std::clamp(account.credit, 0.0, bytes);
      account.credit -= base_bytes;
      account.used += base_bytes;
    } else {
      account.credit -= bytes;
      account.used += bytes;
    }
  }
}

double UplinkBudget::TakePeakUse() {
  double peak_use = 0;
  for (Account& account : accounts_) {
    // A debt is use of the days that repay it.
    const double debt = std::max(0.0, -account.credit);
    const double used = std::exchange(account.used, debt) - debt;
    const double offered = std::exchange(account.offered, 0);
    if (offered > 0) peak_use = std::max(peak_use, std::min(1.0, used / offered));
  }
  return peak_use;
}

}  // namespace stripeline
