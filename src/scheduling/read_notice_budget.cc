#include "scheduling/read_notice_budget.h"

#include <algorithm>

namespace stripeline {
namespace {

constexpr double kCapFraction = 0.02;

}  // namespace

double GetReadNoticeReserve(const Topology& topology, LinkId link) {
  if (IsUplink(link) || GetLinkKind(link) == LinkKind::kDisk) return 0;
  const LinkId uplink = GetUplinkOut(topology.rack_of(GetLinkOwner(link)));
  if (!ExchangesReadNotices(topology.link_rate(link), topology.link_rate(uplink))) return 0;
  return kCapFraction * std::min(topology.link_cap(link), topology.link_cap(uplink));
}

std::vector<double> ComputeReadNoticeRates(const Topology& topology) {
  std::vector<double> rates(topology.node_count());
  for (RackId rack = 0; rack < topology.rack_count(); ++rack) {
    std::vector<NodeId> members;
    double lowest_reserve = kUnlimitedRate;
    for (const NodeId node : topology.nodes_in_rack(rack)) {
      const double reserve = std::min(GetReadNoticeReserve(topology, GetNodeInLink(node)),
                                      GetReadNoticeReserve(topology, GetNodeOutLink(node)));
      if (reserve == 0) continue;
      members.push_back(node);
      lowest_reserve = std::min(lowest_reserve, reserve);
    }
    if (members.size() < 2) continue;
    for (const NodeId node : members) {
      rates[node] = lowest_reserve / static_cast<double>(members.size() - 1);
    }
  }
  return rates;
}

}  // namespace stripeline
