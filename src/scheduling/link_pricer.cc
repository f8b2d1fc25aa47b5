#include "scheduling/link_pricer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "scheduling/tuning.h"
#include "scheduling/wire_cost.h"

namespace stripeline {
namespace {

// Headers of the data, and one acknowledgement for every two segments in the other direction.
constexpr double kWireBytesPerPayloadByte =
    (kSegmentWireBytes + kPacketHeaderBytes / 2) / kSegmentPayloadBytes;

}  // namespace

std::vector<double> GetPayloadRates(const Topology& topology, const LinkLedger& ledger) {
  std::vector<double> rates(topology.link_id_limit());
  for (const LinkId link : topology.links()) {
    rates[link] = ledger.GetBudget(link) / kWireBytesPerPayloadByte;
  }
  return rates;
}

double GetTargetConcurrency(double budget) {
  return std::clamp(budget / TUNE("KRATE", 300'000), 1.0, TUNE("KMAX", 4));
}

LinkPricer::LinkPricer(const Topology& topology, LinkLedger& ledger, const StripeQueue& queue)
    : topology_(&topology), ledger_(&ledger), queue_(&queue) {
  for (const Block& block : queue.blocks()) block_bytes_ += block.length;
  block_bytes_ /= static_cast<double>(std::max<size_t>(queue.blocks().size(), 1));
}

void LinkPricer::SetSolution(BatchSolution solution, size_t stripe_count) {
  solution_ = std::move(solution);
  const size_t limit = topology_->link_id_limit();
  solution_.prices.resize(limit);
  solution_.link_bytes.resize(limit);
  bytes_per_queued_stripe_.resize(limit);
  planned_bytes_.resize(limit);
  balanced_prices_.resize(limit);
  congested_prices_.resize(limit);
  const auto queued_count = static_cast<double>(queue_->queued_count());
  double uplink_budget = 0;
  double node_budget = 0;
  for (const LinkId link : topology_->links()) {
    double& bytes = bytes_per_queued_stripe_[link];
    bytes = solution_.link_bytes[link] * kWireBytesPerPayloadByte /
            static_cast<double>(std::max<size_t>(stripe_count, 1));
    if (GetLinkKind(link) == LinkKind::kUplinkOut) {
      const size_t rack_count = std::max<size_t>(queue_->queued_count(GetLinkOwner(link)), 1);
      bytes *= queued_count / static_cast<double>(rack_count);
    }
    if (GetLinkKind(link) != LinkKind::kDisk) {
      (IsUplink(link) ? uplink_budget : node_budget) += ledger_->GetBudget(link);
    }
  }
  mean_price_ = 1 / std::min(uplink_budget, node_budget);
  Refresh();
}

void LinkPricer::AddBacklog(std::span<const LinkDemand> demand, double weight) {
  for (const LinkDemand& entry : demand) {
    planned_bytes_[entry.link] += weight * entry.wire_bytes;
    ledger_->changed_links().Insert(entry.link);
  }
}

void LinkPricer::Refresh() {
  double weighted_bytes = 0;
  double weighted_budget = 0;
  longest_backlog_s_ = 0;
  for (const LinkId link : topology_->links()) {
    if (std::isinf(ledger_->GetBudget(link))) continue;
    weighted_bytes += solution_.prices[link] * GetBacklogBytes(link);
    weighted_budget += solution_.prices[link] * ledger_->GetBudget(link);
    longest_backlog_s_ = std::max(longest_backlog_s_, GetBacklogSeconds(link));
  }
  reference_backlog_s_ = weighted_budget > 0 ? weighted_bytes / weighted_budget : 0;
  for (const LinkId link : topology_->links()) UpdatePrices(link);
  ledger_->changed_links().Clear();
}

std::span<const double> LinkPricer::GetBalancedPrices() {
  UpdateChangedPrices();
  return balanced_prices_;
}

std::span<const double> LinkPricer::GetCongestedPrices() {
  UpdateChangedPrices();
  return congested_prices_;
}

double LinkPricer::GetCost(std::span<const LinkDemand> demand) const {
  double cost = 0;
  for (const LinkDemand& entry : demand) cost += balanced_prices_[entry.link] * entry.wire_bytes;
  return cost;
}

double LinkPricer::GetBacklogBytes(LinkId link) const {
  const size_t queued_count = GetLinkKind(link) == LinkKind::kUplinkOut
                                  ? queue_->queued_count(GetLinkOwner(link))
                                  : queue_->queued_count();
  return std::max(0.0, planned_bytes_[link]) +
         (static_cast<double>(queued_count) * bytes_per_queued_stripe_[link]);
}

void LinkPricer::UpdateChangedPrices() {
  for (const LinkId link : ledger_->changed_links().members()) UpdatePrices(link);
  ledger_->changed_links().Clear();
}

void LinkPricer::UpdatePrices(LinkId link) {
  const double budget = ledger_->GetBudget(link);
  if (std::isinf(budget)) return;
  double price = solution_.prices[link];
  // Counting the next block keeps new work off a slow link near the end of the batch.
  const double backlog_s = (GetBacklogBytes(link) + TUNE("LUMP", 1) * block_bytes_) / budget;
  if (backlog_s > reference_backlog_s_ && reference_backlog_s_ > 0) {
    const double excess = std::min((backlog_s / reference_backlog_s_) - 1, TUNE("EXMAX", 2));
    price += std::max(price, mean_price_) * TUNE("GAIN", 10) * excess;
  }
  balanced_prices_[link] = price;
  const double fullness = 1 - std::clamp(ledger_->GetFreeRate(link) * GetTargetConcurrency(budget) *
                                             TUNE("FULL", 2) / budget,
                                         0.0, 1.0);
  congested_prices_[link] =
      price + (fullness * (TUNE("CM", 0.5) * price + TUNE("CA", 0.5) * mean_price_));
}

}  // namespace stripeline
