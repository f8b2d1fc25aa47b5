#include "scheduling/repair_shares.h"

#include <algorithm>
#include <cmath>

namespace stripeline {
namespace {

// A smaller change of a link's share is not worth new rates.
constexpr double kShareStep = 0.02;

}  // namespace

void RepairShares::CountUrgentPlan(std::span<const Flow> flows, int count) {
  urgent_flow_counts_.resize(std::max(urgent_flow_counts_.size(), topology_->link_id_limit()));
  for (const Flow& flow : flows) {
    topology_->VisitPath(flow.source, flow.destination,
                         [&](LinkId link) { urgent_flow_counts_[link] += count; });
  }
}

void RepairShares::UpdateLoads(absl::FunctionRef<double(LinkId)> get_other_rate) {
  urgent_shares_.resize(topology_->link_id_limit(), options_.base_share);
  for (const LinkId link : topology_->links()) {
    if (GetLinkKind(link) == LinkKind::kDisk) continue;
    const double free_share =
        options_.headroom_fraction - (get_other_rate(link) / topology_->link_rate(link));
    urgent_shares_[link] = std::clamp(std::floor(free_share / kShareStep) * kShareStep,
                                      options_.base_share, options_.urgent_share);
  }
}

double RepairShares::GetShare(LinkId link) const {
  const bool is_urgent = link < std::min(urgent_flow_counts_.size(), urgent_shares_.size()) &&
                         urgent_flow_counts_[link] > 0;
  return is_urgent ? urgent_shares_[link] : options_.base_share;
}

}  // namespace stripeline
