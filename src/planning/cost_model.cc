#include "planning/cost_model.h"

#include "striping/locality_input.h"

namespace stripeline {
namespace {

// The full surcharge, as a multiple of the price of node links that are all bottlenecks.
constexpr double kTransferPriceFactor = 20;
// The surcharge fades above this peak weight: few stripes cannot keep the node links busy.
constexpr double kMaxBusyPeakWeight = 0.02;

}  // namespace

double CostModel::ComputeReferencePrice() const {
  if (!link_aware_) return 1;
  const double disk_cap = topology().total_cap(LinkKind::kDisk);
  return std::max(
      1 / (topology().total_cap(LinkKind::kUplinkOut) + topology().total_cap(LinkKind::kUplinkIn)),
      disk_cap > 0 ? 1 / disk_cap : 0);
}

double CostModel::ComputeTransferPrice() const {
  const double uplink_cap = topology().total_cap(LinkKind::kUplinkOut);
  const double node_cap = topology().total_cap(LinkKind::kNodeOut);
  const double scarcity = std::min(kNodeBoundRatio * uplink_cap / node_cap, 1.0);
  const double fading = kMaxBusyPeakWeight / std::max(peak_weight(), kMaxBusyPeakWeight);
  return kTransferPriceFactor * fading * scarcity * scarcity * scarcity * scarcity / node_cap;
}

}  // namespace stripeline
