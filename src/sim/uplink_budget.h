#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "planning/plan.h"
#include "scheduling/repair_shares.h"
#include "topology/topology.h"

namespace stripeline {

enum class TrafficClass : uint8_t { kUpload, kArchival, kRepair, kCompaction, kRebalancing };
inline constexpr std::array kTrafficClassNames = {"upload", "archival", "repair", "compaction",
                                                  "rebalancing"};
using TrafficBytes = std::array<double, kTrafficClassNames.size()>;  // By TrafficClass.

// What the uplinks can carry for maintenance, day by day. Work may overdraw a link, which the next
// days repay, so a sample's large steps keep to the shares on average.
class UplinkBudget {
 public:
  // A plan stands for `scale` real ones.
  UplinkBudget(RepairShares::Options shares, double scale) : shares_(shares), scale_(scale) {}

  // `customer_rates` is indexed by LinkId. The day's archival lasts `night_s`, at most a day.
  void StartDay(const Topology& topology, std::span<const double> customer_rates, double night_s);

  // Whether no uplink is overdrawn.
  bool HasCredit() const;
  // Whether the uplinks of `plan` have credit for `traffic_class`, which is kRepair or
  // kRebalancing.
  bool Admits(const Topology& topology, const Plan& plan, TrafficClass traffic_class) const;
  void Charge(const Topology& topology, const Plan& plan, TrafficClass traffic_class);
  void AddUploads(double bytes) { traffic_[static_cast<size_t>(TrafficClass::kUpload)] += bytes; }

  // Returns the uplink with the largest debt relative to its rate, if one is overdrawn.
  std::optional<LinkId> FindBottleneck(const Topology& topology) const;
  // Payload between racks since the start.
  const TrafficBytes& traffic() const { return traffic_; }

 private:
  // In bytes of payload.
  struct Account {
    double credit = 0;
    double urgent_credit = 0;
    // Rebalancing gets what compaction leaves of the base share, outside the night.
    double rebalancing_credit = 0;
  };

  RepairShares::Options shares_;
  double scale_;
  std::vector<Account> accounts_;  // By LinkId.
  TrafficBytes traffic_{};
};

}  // namespace stripeline
