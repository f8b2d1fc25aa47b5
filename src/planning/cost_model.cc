#include "planning/cost_model.h"

#include <vector>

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
  double total_cap = 0;
  for (RackId rack = 0; rack < topology().rack_count(); ++rack) {
    total_cap += topology().link_cap(GetUplinkOut(rack)) + topology().link_cap(GetUplinkIn(rack));
  }
  return 1 / total_cap;
}

double CostModel::ComputeTransferPrice() const {
  double uplink_cap = 0;
  double node_cap = 0;
  for (RackId rack = 0; rack < topology().rack_count(); ++rack) {
    const std::vector<NodeId>& nodes = topology().nodes_in_rack(rack);
    if (nodes.empty()) continue;
    uplink_cap += topology().link_cap(GetUplinkOut(rack));
    // The first node stands for the rack.
    node_cap +=
        topology().link_cap(GetNodeOutLink(nodes.front())) * static_cast<double>(nodes.size());
  }
  const double scarcity = std::min(kNodeBoundRatio * uplink_cap / node_cap, 1.0);
  const double fading = kMaxBusyPeakWeight / std::max(peak_weight(), kMaxBusyPeakWeight);
  return kTransferPriceFactor * fading * scarcity * scarcity * scarcity * scarcity / node_cap;
}

}  // namespace stripeline
