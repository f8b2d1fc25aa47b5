#include "pricing/link_prices.h"

namespace stripeline {

LinkPrices ComputeIdlePrices(const Topology& topology, std::span<const double> link_rates) {
  LinkPrices prices(topology.link_id_limit());
  const auto link_count = static_cast<double>(topology.links().size());
  for (const LinkId link : topology.links()) {
    prices[link] = 1 / (link_count * GetPricedRate(link_rates, link));
  }
  return prices;
}

}  // namespace stripeline
