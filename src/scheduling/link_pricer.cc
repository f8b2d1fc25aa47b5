#include "scheduling/link_pricer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/wire_cost.h"

namespace stripeline {
namespace {

// journal/scheduler-design.md has the measurements behind these constants.

// A backlog that is 1% longer than the batch's raises a link's price by this many percent.
constexpr double kBacklogGain = 4;
// This part of the solution's price does not depend on the backlog.
constexpr double kFixedPriceFraction = 0.2;
// A link is priced as if it had this many more blocks, which keeps new work off a slow link near
// the end of the batch.
constexpr double kMarginBlockCount = 4;
// Most plans send a single block over a node link.
constexpr double kNodeLinkMarginBlockCount = 2;
// A late delivery also holds its sender's uplink for two blocks, and another rack's for one.
constexpr double kUplinkBlocksPerDelivery = 3;
// The planner counts payload only, so a price includes that of acknowledgements and handshakes.
constexpr double kReverseByteFraction = 0.08;
constexpr double kWindowBusyFraction = 0.9;

// Headers, an acknowledgement for every two segments in the other direction, and pacing slack.
constexpr double kWireBytesPerPayloadByte = (kSegmentWireBytes + kPacketHeaderBytes / 2) /
                                            kSegmentPayloadBytes * (1 + ToSeconds(kPacingSlack));
// A link loses up to this many bytes per second, whatever its rate: to allowances, to long reads
// and to gaps between its few transfers. Stripes that are grouped for a slow link cannot leave it
// later.
constexpr double kSlowLinkLossRate = 60'000;

}  // namespace

std::vector<double> GetPayloadRates(const Topology& topology, const LinkLedger& ledger) {
  std::vector<double> rates(topology.link_id_limit());
  for (const LinkId link : topology.links()) {
    const double budget = ledger.GetDeliveredRate(link);
    rates[link] = budget / kWireBytesPerPayloadByte / (1 + (kSlowLinkLossRate / budget));
  }
  return rates;
}

LinkPricer::LinkPricer(const Topology& topology, const LinkLedger& ledger, BatchSolution solution,
                       double block_bytes, std::optional<Duration> window)
    : topology_(&topology),
      ledger_(&ledger),
      solution_(std::move(solution)),
      block_bytes_(block_bytes) {
  const std::vector<double> rates = GetPayloadRates(topology, ledger);
  double uplink_budget = 0;
  double node_budget = 0;
  for (const LinkId link : topology.links()) {
    if (GetLinkKind(link) == LinkKind::kDisk) continue;
    (IsUplink(link) ? uplink_budget : node_budget) += ledger.GetBudget(link);
  }
  const double disk_cap = topology.total_cap(LinkKind::kDisk);
  mean_disk_price_ = disk_cap > 0 ? 1 / disk_cap : 0;
  mean_price_ = 1 / std::min(uplink_budget, node_budget);
  // The solution takes links that finish before the slowest ones for free, and plans spend them on
  // moves for read speed. If such a link is busy when the window ends, that costs archived bytes.
  for (const LinkId link : topology.links()) {
    if (window && IsUplink(link) &&
        solution_.link_bytes[link] > kWindowBusyFraction * ToSeconds(*window) * rates[link]) {
      solution_.prices[link] = std::max(solution_.prices[link], mean_price_);
    }
  }
}

void LinkPricer::AddBacklog(std::span<const LinkDemand> demand, double weight) {
  for (const LinkDemand& entry : demand) {
    waiting_bytes_[entry.link] += weight * entry.wire_bytes;
    stale_links_.Insert(entry.link);
  }
}

void LinkPricer::Refresh(std::span<const double> running_bytes, size_t open_stripe_count) {
  running_bytes_.assign(running_bytes.begin(), running_bytes.end());
  const size_t limit = topology_->link_id_limit();
  solution_.prices.resize(limit);
  waiting_bytes_.resize(limit);
  prices_.resize(limit);
  surcharges_.resize(limit);
  min_budget_fractions_.resize(limit, 1);
  stale_links_.Resize(limit);
  open_stripe_count_ = open_stripe_count;
  peak_weight_ = std::max(solution_.peak_weight, 1 / static_cast<double>(open_stripe_count + 1));

  double weighted_bytes = 0;
  double weighted_budget = 0;
  longest_backlog_s_ = 0;
  for (const LinkId link : topology_->links()) {
    if (std::isinf(ledger_->GetBudget(link))) continue;
    min_budget_fractions_[link] = std::min(min_budget_fractions_[link], GetBudgetFraction(link));
    const double weight = solution_.prices[link];
    weighted_bytes += weight * GetBacklogBytes(link);
    weighted_budget += weight * ledger_->GetDeliveredRate(link);
    longest_backlog_s_ = std::max(longest_backlog_s_, GetBacklogSeconds(link));
  }
  reference_backlog_s_ = (weighted_bytes + 1e-6) / weighted_budget;
  if (weighted_bytes == 0) reference_backlog_s_ = std::max(solution_.makespan_s, 1e-3);
  for (const LinkId link : topology_->links()) {
    if (GetLinkKind(link) == LinkKind::kDisk || link < GetReverseLink(link)) UpdatePrice(link);
  }
  stale_links_.Clear();
}

std::span<const double> LinkPricer::GetPrices() {
  for (const LinkId link : stale_links_.members()) UpdatePrice(link);
  stale_links_.Clear();
  return prices_;
}

void LinkPricer::SetReceiverSlowdown(LinkId link, double slowdown) {
  surcharges_.resize(topology_->link_id_limit());
  surcharges_[link] = kUplinkBlocksPerDelivery * (slowdown - 1) * mean_price_;
}

double LinkPricer::GetCost(std::span<const LinkDemand> demand, double sender_slowdown) const {
  double cost = 0;
  double duration_s = 0;
  for (const LinkDemand& entry : demand) {
    const double price = ComputePrice(entry.link, entry.wire_bytes);
    cost += entry.wire_bytes *
            ((IsUplink(entry.link) ? sender_slowdown * price : price) + surcharges_[entry.link]);
    duration_s = std::max(duration_s, entry.wire_bytes / ledger_->GetDeliveredRate(entry.link));
  }
  return cost + (peak_weight_ * duration_s);
}

double LinkPricer::GetBacklogBytes(LinkId link) const {
  return link < waiting_bytes_.size() ? std::max(0.0, waiting_bytes_[link]) + running_bytes_[link]
                                      : 0;
}

double LinkPricer::GetBudgetFraction(LinkId link) const {
  return std::isinf(ledger_->GetBudget(link)) ? 1
                                              : ledger_->GetBudget(link) / ledger_->GetCap(link);
}

double LinkPricer::ComputePrice(LinkId link, double added_bytes) const {
  if (open_stripe_count_ <= 1) return solution_.prices[link];
  // The price of the batch's only bottleneck: each of its seconds adds a second to the batch.
  const double max_price = 1 / ledger_->GetDeliveredRate(link);
  // Customers may return, so the margin lasts as long as at the lowest budget that they have left.
  const bool is_node_link = !IsUplink(link) && GetLinkKind(link) != LinkKind::kDisk;
  const double margin_bytes = (is_node_link ? kNodeLinkMarginBlockCount : kMarginBlockCount) *
                              block_bytes_ * GetBudgetFraction(link) / min_budget_fractions_[link];
  const double bytes = GetBacklogBytes(link) + std::max(added_bytes, margin_bytes);
  const double excess = (bytes * max_price / reference_backlog_s_) - 1;
  const double price = solution_.prices[link];
  const double mean_price = GetLinkKind(link) == LinkKind::kDisk ? mean_disk_price_ : mean_price_;
  const double feedback = std::max(price, mean_price) * std::exp(kBacklogGain * excess);
  return std::min(max_price,
                  (kFixedPriceFraction * price) + ((1 - kFixedPriceFraction) * feedback));
}

// Updates both directions.
void LinkPricer::UpdatePrice(LinkId link) {
  if (std::isinf(ledger_->GetBudget(link))) return;
  const double price = prices_[link] = ComputePrice(link, 0);
  if (GetLinkKind(link) == LinkKind::kDisk) return;
  const double reverse_price = ComputePrice(GetReverseLink(link), 0);
  prices_[link] += (kReverseByteFraction * reverse_price) + surcharges_[link];
  prices_[GetReverseLink(link)] =
      reverse_price + (kReverseByteFraction * price) + surcharges_[GetReverseLink(link)];
}

}  // namespace stripeline
