#include "scheduling/backlog_prices.h"

#include "planning/stripe_layout.h"

namespace stripeline {
namespace {

// Later plans may have no way around a slow uplink, and any excess there lasts ten times as long.
// So optional bytes fill it only to this fraction of the others' backlog.
constexpr double kSlowUplinkBacklogFraction = 0.25;

}  // namespace

void BacklogPrices::SetTopology(const Topology& topology) {
  topology_ = &topology;
  prices_ = ComputeIdlePrices(topology, topology.GetLinkCaps());
  links_.resize(prices_.size());
  for (const LinkId link : topology.links()) {
    const bool is_slow = IsUplink(link) && IsSlowRack(topology, GetLinkOwner(link));
    links_[link].idle_price = prices_[link] / (is_slow ? kSlowUplinkBacklogFraction : 1);
    UpdatePrice(link);
  }
}

void BacklogPrices::CountFlows(std::span<const Flow> flows, uint64_t block_bytes, int count) {
  for (const Flow& flow : flows) {
    const auto block_count = static_cast<int>((flow.bytes + block_bytes - 1) / block_bytes);
    topology_->VisitPath(flow.source, flow.destination, [&](LinkId link) {
      links_[link].block_count += count * block_count;
      UpdatePrice(link);
    });
  }
}

void BacklogPrices::ApplySlowdowns(const SlowdownEstimator& slowdowns) {
  for (const LinkId link : topology_->links()) {
    if (!IsUplink(link)) continue;
    links_[link].slowdown = slowdowns.GetRackSlowdown(GetLinkOwner(link));
    UpdatePrice(link);
  }
}

void BacklogPrices::UpdatePrice(LinkId link) {
  const Link& state = links_[link];
  prices_[link] = state.idle_price * state.slowdown * (1 + state.block_count);
}

}  // namespace stripeline
