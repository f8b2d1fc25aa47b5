#include "dispatch/link_claims.h"

#include <algorithm>
#include <limits>

namespace stripeline {
namespace {

std::vector<LinkId> ListLinks(const Topology& topology, std::span<const Flow> flows) {
  std::vector<LinkId> links;
  for (const Flow& flow : flows) {
    topology.VisitPath(flow.source, flow.destination, [&](LinkId link) { links.push_back(link); });
  }
  return links;
}

}  // namespace

std::vector<LinkId> LinkClaims::Add(std::span<const Flow> flows, int rank) {
  std::vector<LinkId> links = ListLinks(topology_, flows);
  double lowest_cap = kUnlimitedRate;
  for (const LinkId link : links) lowest_cap = std::min(lowest_cap, ledger_.GetCap(link));
  std::erase_if(links, [&](LinkId link) { return ledger_.GetCap(link) > lowest_cap; });
  for (const LinkId link : links) claims_.emplace(link, rank);
  return links;
}

void LinkClaims::Remove(std::span<const LinkId> links, int rank) {
  for (const LinkId link : links) claims_.erase(claims_.find({link, rank}));
}

bool LinkClaims::IsBlocked(std::span<const Flow> flows, int rank) const {
  return std::ranges::any_of(ListLinks(topology_, flows), [&](LinkId link) {
    return claims_.lower_bound({link, std::numeric_limits<int>::min()}) !=
           claims_.lower_bound({link, rank});
  });
}

}  // namespace stripeline
