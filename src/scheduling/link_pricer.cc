#include "scheduling/link_pricer.h"

#include <algorithm>
#include <cmath>

#include "planning/planner.h"
#include "scheduling/wire_cost.h"

namespace stripeline {
namespace {

// journal/scheduling.md has the measurements behind these constants.

// A backlog that is 1% longer than the batch's raises a link's price by this many percent.
constexpr double kBacklogGain = 4;
constexpr double kMaxBacklogExcess = 20;
constexpr double kMinPriceFactor = 0.5;
// A link whose backlog is twice the batch's gets this part of the highest price. The rise by
// kBacklogGain alone is too small for a link that is far slower than the cluster.
constexpr double kOverrunPriceFraction = 0.1;
// In a batch of few stripes, backlogs say little.
constexpr double kStripesForFullGain = 100;
constexpr double kMinBacklogSeconds = 1e-3;
// A link is priced as if it had this many more blocks, or this multiple of a plan's own bytes.
constexpr double kMarginBlockCount = 4;
constexpr double kDemandMargin = 1.5;

constexpr double kWindowBusyFraction = 0.9;

constexpr double kDominantFraction = 0.9;
constexpr double kContendedBacklogFraction = 0.3;

// Headers, an acknowledgement for every two segments in the other direction, and pacing slack.
constexpr double kWireBytesPerPayloadByte = (kSegmentWireBytes + kPacketHeaderBytes / 2) /
                                            kSegmentPayloadBytes * (1 + ToSeconds(kPacingSlack));

// The batch's solution counts as much as this many planned stripes in predicting the queued ones.
constexpr double kSolutionWeightInStripes = 256;
// The same for one rack's nodes, in planned blocks on its outgoing uplink.
constexpr double kSolutionWeightInBlocks = 100;

// While this many stripes are queued, an outgoing uplink's price is corrected if its planned time,
// divided by the mean, is outside this range.
constexpr size_t kLongQueueStripeCount = 10'000;
constexpr double kMinPlannedRatio = 0.6;
constexpr double kMaxPlannedRatio = 2;

constexpr size_t kLengthSampleSize = 1000;

}  // namespace

std::vector<double> GetPayloadRates(const Topology& topology, const LinkLedger& ledger) {
  std::vector<double> rates(topology.link_id_limit());
  for (const LinkId link : topology.links()) {
    rates[link] = ledger.GetBudget(link) / kWireBytesPerPayloadByte;
  }
  return rates;
}

LinkPricer::LinkPricer(const Topology& topology, LinkLedger& ledger, const StripeQueue& queue,
                       std::optional<Duration> window)
    : topology_(&topology), ledger_(&ledger), queue_(&queue), window_(window) {
  confidence_ =
      std::clamp((static_cast<double>(queue.open_count()) - 1) / kStripesForFullGain, 0.0, 1.0);
  const std::vector<StripeGroup> sample = queue.SampleOpenStripes(kLengthSampleSize);
  for (const StripeGroup& group : sample) {
    const StripeBlocks blocks = GatherBlocks(group, queue.blocks());
    block_bytes_ +=
        std::ranges::max(blocks, {}, &Block::length).length / static_cast<double>(sample.size());
  }
}

void LinkPricer::SetSolution(BatchSolution solution, size_t stripe_count) {
  solved_peak_weight_ = solution.peak_weight;
  if (first_makespan_s_ == 0) first_makespan_s_ = solution.makespan_s;
  const size_t limit = topology_->link_id_limit();
  solution.prices.resize(limit);
  solution.link_bytes.resize(limit);
  links_.resize(limit);
  balanced_prices_.resize(limit);
  const auto queued_count = static_cast<double>(queue_->queued_count());
  inbound_bytes_per_stripe_ = 0;
  double uplink_budget = 0;
  double node_budget = 0;
  for (const LinkId link : topology_->links()) {
    links_[link].solved_price = solution.prices[link];
    links_[link].solved_bytes = solution.link_bytes[link];
    double& bytes = links_[link].bytes_per_queued_stripe;
    bytes = links_[link].solved_bytes * kWireBytesPerPayloadByte /
            static_cast<double>(std::max<size_t>(stripe_count, 1));
    if (GetLinkKind(link) == LinkKind::kUplinkOut) {
      const size_t rack_count = std::max<size_t>(queue_->queued_count(GetLinkOwner(link)), 1);
      bytes *= queued_count / static_cast<double>(rack_count);
    }
    if (GetLinkKind(link) == LinkKind::kUplinkIn) inbound_bytes_per_stripe_ += bytes;
    if (GetLinkKind(link) != LinkKind::kDisk) {
      (IsUplink(link) ? uplink_budget : node_budget) += ledger_->GetBudget(link);
    }
  }
  mean_price_ = 1 / std::min(uplink_budget, node_budget);
  if (window_) RaisePricesForWindow();
  Refresh();
}

// The solution takes links that finish before the slowest ones for free, and plans spend them on
// moves for read speed. If such a link is busy when the window ends, that costs archived bytes.
void LinkPricer::RaisePricesForWindow() {
  for (const LinkId link : topology_->links()) {
    if (IsUplink(link) && GetBacklogSeconds(link) > kWindowBusyFraction * ToSeconds(*window_)) {
      links_[link].solved_price = std::max(links_[link].solved_price, mean_price_);
    }
  }
}

void LinkPricer::AddBacklog(std::span<const LinkDemand> demand, double weight) {
  for (const LinkDemand& entry : demand) {
    links_[entry.link].planned_bytes += weight * entry.wire_bytes;
    if (GetLinkKind(entry.link) == LinkKind::kUplinkIn)
      planned_inbound_bytes_ += weight * entry.wire_bytes;
    ledger_->changed_links().Insert(entry.link);
  }
}

void LinkPricer::Refresh() {
  double weighted_bytes = 0;
  double weighted_budget = 0;
  longest_backlog_s_ = 0;
  for (const LinkId link : topology_->links()) {
    if (std::isinf(ledger_->GetBudget(link))) continue;
    weighted_bytes += links_[link].solved_price * GetBacklogBytes(link);
    weighted_budget += links_[link].solved_price * ledger_->GetBudget(link);
    longest_backlog_s_ = std::max(longest_backlog_s_, GetBacklogSeconds(link));
  }
  reference_backlog_s_ =
      std::max(kMinBacklogSeconds, weighted_budget > 0 ? weighted_bytes / weighted_budget : 0);
  for (const LinkId link : topology_->links()) UpdatePrices(link);
  ledger_->changed_links().Clear();
}

std::span<const double> LinkPricer::GetBalancedPrices() {
  UpdateChangedPrices();
  return balanced_prices_;
}

double LinkPricer::GetCost(std::span<const LinkDemand> demand) const {
  double cost = 0;
  for (const LinkDemand& entry : demand) {
    cost += entry.wire_bytes *
            ComputePrice(entry.link, std::max<double>(entry.wire_bytes * kDemandMargin,
                                                      kMarginBlockCount * block_bytes_));
  }
  return cost;
}

size_t LinkPricer::MoveContendedFirst(std::span<LinkDemand> demand) const {
  double duration_s = 0;
  for (const LinkDemand& entry : demand) {
    duration_s = std::max(duration_s, entry.paced_bytes / ledger_->GetBudget(entry.link));
  }
  const auto others = std::ranges::partition(demand, [&](const LinkDemand& entry) {
    const double budget = ledger_->GetBudget(entry.link);
    return IsUplink(entry.link) || entry.paced_bytes >= kDominantFraction * duration_s * budget ||
           GetBacklogBytes(entry.link) + entry.paced_bytes >=
               kContendedBacklogFraction * reference_backlog_s_ * budget;
  });
  return demand.size() - others.size();
}

double LinkPricer::peak_weight() const {
  return std::max(solved_peak_weight_, 1 / static_cast<double>(queue_->open_count() + 1));
}

double LinkPricer::GetBacklogBytes(LinkId link) const {
  const double planned_bytes = std::max(0.0, links_[link].planned_bytes);
  return planned_bytes + PredictQueuedBytes(link, planned_bytes);
}

// Destinations and nodes follow the current prices, not the solution, so the planned stripes
// predict their load. Otherwise no price would respond to plans that pile up on one link.
double LinkPricer::PredictQueuedBytes(LinkId link, double planned_bytes) const {
  if (GetLinkKind(link) == LinkKind::kUplinkOut) return GetQueuedUplinkBytes(GetLinkOwner(link));
  double bytes_per_stripe = links_[link].bytes_per_queued_stripe;
  if (!IsUplink(link)) {
    const RackId rack = topology_->rack_of(GetLinkOwner(link));
    if (const double uplink_bytes = GetQueuedUplinkBytes(rack); uplink_bytes > 0) {
      const LinkId uplink = GetUplinkOut(rack);
      const double weight = kSolutionWeightInBlocks * block_bytes_;
      const double solved_ratio = links_[link].solved_bytes / links_[uplink].solved_bytes;
      return uplink_bytes * (planned_bytes + (weight * solved_ratio)) /
             (links_[uplink].planned_bytes + weight);
    }
  } else if (inbound_bytes_per_stripe_ > 0) {
    bytes_per_stripe =
        (planned_bytes + (kSolutionWeightInStripes * bytes_per_stripe)) /
        ((planned_inbound_bytes_ / inbound_bytes_per_stripe_) + kSolutionWeightInStripes);
  }
  return static_cast<double>(queue_->queued_count()) * bytes_per_stripe;
}

double LinkPricer::GetQueuedUplinkBytes(RackId rack) const {
  return static_cast<double>(queue_->queued_count(rack)) *
         links_[GetUplinkOut(rack)].bytes_per_queued_stripe;
}

void LinkPricer::UpdateChangedPrices() {
  for (const LinkId link : ledger_->changed_links().members()) UpdatePrices(link);
  ledger_->changed_links().Clear();
}

// Returns the solution's price, corrected so that each outgoing uplink has a similar time planned.
// In a long batch its backlog is almost all prediction, so an uplink that is priced a little too
// high would stay idle for hours, and the plans that wait for a cheap one would fill the pool.
double LinkPricer::GetBasePrice(LinkId link) const {
  const double price = links_[link].solved_price;
  if (GetLinkKind(link) != LinkKind::kUplinkOut || queue_->queued_count() < kLongQueueStripeCount ||
      planned_inbound_bytes_ <= 0) {
    return price;
  }
  const double budget = ledger_->GetBudget(link);
  const double mean_planned_s = planned_inbound_bytes_ / topology_->total_cap(LinkKind::kUplinkIn);
  const double ratio = std::max(links_[link].planned_bytes, block_bytes_) / budget / mean_planned_s;
  if (ratio <= kMaxPlannedRatio) return price * std::min(ratio / kMinPlannedRatio, 1.0);
  const double factor = ratio / kMaxPlannedRatio;
  return std::min(std::max(price, mean_price_) * factor * factor, 1 / budget);
}

double LinkPricer::ComputePrice(LinkId link, double added_bytes) const {
  const double price = GetBasePrice(link);
  // The price of the batch's only bottleneck: each of its seconds adds a second to the batch.
  const double max_price = 1 / ledger_->GetBudget(link);
  const double backlog_s = (GetBacklogBytes(link) + added_bytes) * max_price;
  const double excess =
      confidence_ * std::min((backlog_s / reference_backlog_s_) - 1, kMaxBacklogExcess);
  if (excess <= 0) return price * std::max(1 + (kBacklogGain * excess), kMinPriceFactor);
  return std::min(price + (std::max(price, mean_price_) * kBacklogGain * excess) +
                      (max_price * kOverrunPriceFraction * excess * excess),
                  max_price);
}

void LinkPricer::UpdatePrices(LinkId link) {
  const double budget = ledger_->GetBudget(link);
  if (std::isinf(budget)) return;
  // Counting the next blocks keeps new work off a slow link near the end of the batch.
  balanced_prices_[link] = ComputePrice(link, kMarginBlockCount * block_bytes_);
}

}  // namespace stripeline
