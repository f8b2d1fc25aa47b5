#include "scheduling/speed_solver.h"

#include <algorithm>

namespace stripeline {
namespace {

constexpr int kSweepCount = 12;
constexpr double kSaturatedFraction = 0.9;
// Keeps a link that has no capacity left from getting an infinite price.
constexpr double kMinCapacity = 1;

}  // namespace

std::vector<double> SpeedSolver::Solve(std::span<const SpeedRequest> requests,
                                       std::span<const SpeedRequest> ending) {
  CollectLinks(requests, ending);
  CollectTerms(requests);
  for (int sweep = 0; sweep < kSweepCount; ++sweep) {
    for (const LinkId link : scarce_links_) AdjustPrice(links_[link]);
  }
  std::vector<double> speeds(requests.size());
  for (size_t index = 0; index < requests.size(); ++index) {
    speeds[index] = weights_[index] / path_prices_[index];
  }
  return speeds;
}

bool SpeedSolver::IsSaturated(LinkId link) const {
  const LinkState& state = links_[link];
  return state.price > 0 || state.load > kSaturatedFraction * state.capacity;
}

void SpeedSolver::CollectLinks(std::span<const SpeedRequest> requests,
                               std::span<const SpeedRequest> ending) {
  links_.resize(ledger_->link_id_limit());
  used_links_.Resize(links_.size());
  for (const LinkId link : used_links_.members()) {
    links_[link] = {.price = links_[link].price};
  }
  for (const SpeedRequest& request : requests) {
    for (const LinkDemand& entry : request.demand) {
      LinkState& link = links_[entry.link];
      if (link.term_count++ == 0) {
        used_links_.Insert(entry.link);
        link.capacity = ledger_->GetFreeRate(entry.link);
      }
      link.capacity += request.current_speed > 0 ? request.current_speed * entry.paced_bytes
                                                 : -entry.allowance_bytes;
      link.load += request.max_speed * entry.paced_bytes;
    }
  }
  for (const SpeedRequest& request : ending) {
    for (const LinkDemand& entry : request.demand) {
      LinkState& link = links_[entry.link];
      if (link.term_count > 0)
        link.capacity += (request.current_speed * entry.paced_bytes) + entry.allowance_bytes;
    }
  }
  scarce_links_.clear();
  uint32_t term_count = 0;
  used_links_.RemoveIf([&](LinkId id) {
    LinkState& link = links_[id];
    link.capacity = std::max(link.capacity, kMinCapacity);
    if (link.load > link.capacity) {
      scarce_links_.push_back(id);
      term_count += link.term_count;
      link.first_term = term_count;
    } else {
      link = {};
    }
    return link.term_count == 0;
  });
  terms_.resize(term_count);
}

void SpeedSolver::CollectTerms(std::span<const SpeedRequest> requests) {
  weights_.clear();
  path_prices_.clear();
  min_path_prices_.clear();
  for (const SpeedRequest& request : requests) {
    double path_price = min_path_prices_.emplace_back(request.weight / request.max_speed);
    for (const LinkDemand& entry : request.demand) {
      LinkState& link = links_[entry.link];
      if (link.term_count == 0) continue;
      terms_[--link.first_term] = {.request = static_cast<uint32_t>(weights_.size()),
                                   .paced_bytes = entry.paced_bytes};
      path_price += link.price * entry.paced_bytes;
    }
    weights_.push_back(request.weight);
    path_prices_.push_back(path_price);
  }
}

// Takes a Newton step on 1 / load, which is exact for a link with one request.
void SpeedSolver::AdjustPrice(LinkState& link) {
  const std::span<const Term> terms = std::span(terms_).subspan(link.first_term, link.term_count);
  link.load = 0;
  double sensitivity = 0;  // The decrease of the load per unit of price.
  for (const Term& term : terms) {
    const double bytes_per_price = term.paced_bytes / path_prices_[term.request];
    const double rate = weights_[term.request] * bytes_per_price;
    link.load += rate;
    sensitivity += rate * bytes_per_price;
  }
  const double change = std::max(
      -link.price, (link.load - link.capacity) * link.load / (link.capacity * sensitivity));
  if (change == 0) return;
  link.price += change;
  if (link.price > 0) link.load = link.capacity;
  for (const Term& term : terms) {
    // Rounding must not take a price to zero when a large term is subtracted again.
    double& path_price = path_prices_[term.request];
    path_price = std::max(path_price + (change * term.paced_bytes), min_path_prices_[term.request]);
  }
}

}  // namespace stripeline
