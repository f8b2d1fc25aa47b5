#include "scheduling/speed_solver.h"

#include <algorithm>
#include "base/knob.h"

namespace stripeline {
namespace {

#define kSweepCount (static_cast<int>(KNOB("kSweepCount", 12)))

}  // namespace

std::vector<double> SpeedSolver::Solve(const LinkLedger& ledger,
                                       std::span<const SpeedRequest> requests) {
  CollectLinks(ledger, requests);
  CollectTerms(requests);
  for (int sweep = 0; sweep < kSweepCount; ++sweep) {
    for (const LinkId link : scarce_links_) AdjustPrice(links_[link]);
  }
  std::vector<double> speeds;
  speeds.reserve(requests_.size());
  for (const RequestState& request : requests_)
    speeds.push_back(request.weight / request.path_price);
  // The descent is cut short, so some links are still slightly over their capacity.
  for (const LinkId id : scarce_links_) {
    const LinkState& link = links_[id];
    double load = 0;
    for (const Term& term : GetTerms(link)) load += speeds[term.request] * term.paced_bytes;
    if (load <= link.capacity) continue;
    for (const Term& term : GetTerms(link)) speeds[term.request] *= link.capacity / load;
  }
  return speeds;
}

void SpeedSolver::CollectLinks(const LinkLedger& ledger, std::span<const SpeedRequest> requests) {
  links_.resize(ledger.link_id_limit());
  for (const LinkId link : used_links_) links_[link] = {.price = links_[link].price};
  used_links_.clear();
  requests_.assign(requests.size(), {});
  for (size_t index = 0; index < requests.size(); ++index) {
    const SpeedRequest& request = requests[index];
    // A request joins others on a link only if half of the budget stays for their rates.
    const auto has_room = [&](const LinkDemand& entry) {
      const double others = links_[entry.link].allowance;
      const double allowance = others + entry.allowance_bytes;
      return std::max(others > 0 ? 2 * allowance : allowance, ledger.GetPeakAllowance(entry.link)) <
             ledger.GetBudget(entry.link);
    };
    if (request.max_speed <= 0 || !std::ranges::all_of(request.demand, has_room)) continue;
    requests_[index].weight = request.weight;
    for (const LinkDemand& entry : request.demand) {
      LinkState& link = links_[entry.link];
      if (link.term_count == 0 && link.fixed_load == 0) used_links_.push_back(entry.link);
      link.allowance += entry.allowance_bytes;
      if (request.weight == 0) {
        link.fixed_load += request.max_speed * entry.paced_bytes;
        continue;
      }
      link.term_count++;
      link.load += request.max_speed * entry.paced_bytes;
    }
  }
  scarce_links_.clear();
  uint32_t term_count = 0;
  for (const LinkId id : used_links_) {
    LinkState& link = links_[id];
    link.capacity = ledger.GetBudget(id) - std::max(link.allowance, ledger.GetPeakAllowance(id));
    link.capacity = std::max(link.capacity - link.fixed_load, 1e-3 * link.capacity);
    if (link.load <= link.capacity) {
      link = {};
      continue;
    }
    scarce_links_.push_back(id);
    term_count += link.term_count;
    link.first_term = term_count;
  }
  terms_.resize(term_count);
}

void SpeedSolver::CollectTerms(std::span<const SpeedRequest> requests) {
  for (uint32_t index = 0; index < requests.size(); ++index) {
    RequestState& state = requests_[index];
    if (state.weight == 0) continue;
    state.path_price = state.min_path_price = state.weight / requests[index].max_speed;
    for (const LinkDemand& entry : requests[index].demand) {
      LinkState& link = links_[entry.link];
      if (link.term_count == 0) continue;
      terms_[--link.first_term] = {.request = index, .paced_bytes = entry.paced_bytes};
      state.path_price += link.price * entry.paced_bytes;
    }
  }
}

std::span<const SpeedSolver::Term> SpeedSolver::GetTerms(const LinkState& link) const {
  return std::span(terms_).subspan(link.first_term, link.term_count);
}

// Takes a Newton step on 1 / load, which is exact for a link with one request.
void SpeedSolver::AdjustPrice(LinkState& link) {
  double load = 0;
  double sensitivity = 0;  // The decrease of the load per unit of price.
  for (const Term& term : GetTerms(link)) {
    const RequestState& request = requests_[term.request];
    const double bytes_per_price = term.paced_bytes / request.path_price;
    const double rate = request.weight * bytes_per_price;
    load += rate;
    sensitivity += rate * bytes_per_price;
  }
  const double change =
      std::max(-link.price, (load - link.capacity) * load / (link.capacity * sensitivity));
  if (change == 0) return;
  link.price += change;
  for (const Term& term : GetTerms(link)) {
    // Rounding must not take a price to zero when a large term is subtracted again.
    RequestState& request = requests_[term.request];
    request.path_price =
        std::max(request.path_price + (change * term.paced_bytes), request.min_path_price);
  }
}

}  // namespace stripeline
