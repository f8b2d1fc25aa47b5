#include "scheduling/repair_shares.h"

#include <algorithm>
#include <cmath>

namespace stripeline {
namespace {

// A smaller change of a link's share is not worth new rates.
constexpr double kShareStep = 0.02;

}  // namespace

void RepairShares::CountPlan(std::span<const Flow> flows, ShareClaim claim, int count) {
  if (claim == ShareClaim::kBase) return;
  links_.resize(topology_->link_id_limit());
  for (const Flow& flow : flows) {
    topology_->VisitPath(flow.source, flow.destination, [&](LinkId link) {
      (claim == ShareClaim::kUrgent ? links_[link].urgent : links_[link].idle).flow_count += count;
    });
  }
}

void RepairShares::UpdateLoads(absl::FunctionRef<LinkLoad(LinkId)> get_load) {
  links_.resize(topology_->link_id_limit());
  const auto limit_share = [&](double share) {
    return std::min(std::floor(share / kShareStep) * kShareStep, options_.urgent_share);
  };
  for (const LinkId link : topology_->links()) {
    if (GetLinkKind(link) == LinkKind::kDisk) continue;
    const auto [customer_rate, archival_rate] = get_load(link);
    const double rate = topology_->link_rate(link);
    const double free_share = options_.headroom_fraction - ((customer_rate + archival_rate) / rate);
    const double idle_share = (topology_->link_cap(link) - archival_rate) / rate;
    links_[link].urgent.share = limit_share(free_share);
    links_[link].idle.share = limit_share(std::min(free_share, options_.base_share + idle_share));
  }
}

double RepairShares::GetShare(LinkId link) const {
  double share = options_.base_share;
  if (link >= links_.size()) return share;
  for (const ClaimedShare& claimed : {links_[link].idle, links_[link].urgent}) {
    if (claimed.flow_count > 0) share = std::max(share, claimed.share);
  }
  return share;
}

}  // namespace stripeline
