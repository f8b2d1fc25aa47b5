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
  gain_ = TUNE("GAIN", 4) *
          std::clamp((static_cast<double>(queue.blocks().size()) - 10) / 1000, 0.0, 1.0);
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
  for (const LinkDemand& entry : demand) {
    cost += entry.wire_bytes *
            ComputePrice(entry.link, std::max<double>(entry.wire_bytes * TUNE("LUMPC", 1.5),
                                                      TUNE("LUMP", 2) * block_bytes_));
  }
  return cost;
}

double LinkPricer::peak_weight() const {
  return std::max(solution_.peak_weight,
                  TUNE("PEAK", 1) / static_cast<double>(queue_->open_count() + 1));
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

double LinkPricer::ComputePrice(LinkId link, double added_bytes) const {
  const double price = solution_.prices[link];
  const double backlog_s = (GetBacklogBytes(link) + added_bytes) / ledger_->GetBudget(link);
  const double excess = (backlog_s / std::max(reference_backlog_s_, 1e-3)) - TUNE("KNEE", 1);
  const double change = gain_ * std::min(excess, TUNE("EXMAX", 20));
  return change > 0 ? price + (std::max(price, mean_price_) * change)
                    : price * std::max(1 + change, TUNE("DISC", 0.5));
}

void LinkPricer::UpdatePrices(LinkId link) {
  const double budget = ledger_->GetBudget(link);
  if (std::isinf(budget)) return;
  // Counting the next blocks keeps new work off a slow link near the end of the batch.
  const double price = ComputePrice(link, TUNE("LUMP", 2) * block_bytes_);
  balanced_prices_[link] = price;
  const double fullness = 1 - std::clamp(ledger_->GetFreeRate(link) * GetTargetConcurrency(budget) *
                                             TUNE("FULL", 2) / budget,
                                         0.0, 1.0);
  congested_prices_[link] =
      price + (fullness * (TUNE("CM", 0.5) * price + TUNE("CA", 0.5) * mean_price_));
}

}  // namespace stripeline
