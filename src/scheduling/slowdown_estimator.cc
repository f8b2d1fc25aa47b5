#include "scheduling/slowdown_estimator.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

namespace stripeline {
namespace {

// A rack's estimate is the median of its last samples. A node has few, and one false estimate
// affects each stripe with a block on it, so four of five must be late.
constexpr size_t kRackSampleCount = 15;
constexpr size_t kRackSampleRank = 7;
constexpr size_t kNodeSampleCount = 5;
constexpr size_t kNodeSampleRank = 1;
// Plans avoid what is slow, so samples may cease. One on time is then assumed at this interval.
constexpr Duration kMaxRackSampleAge = 2s;
constexpr Duration kMaxNodeSampleAge = 20s;
constexpr Duration kEstimateInterval = 250ms;
constexpr float kMinSlowdown = 1.2;
constexpr float kMaxSlowdown = 8;
constexpr float kMinChangeFactor = 1.1;
// The first samples move the median furthest.
constexpr double kMinMedianStep = 0.005;
constexpr double kMedianStepDecay = 0.97;
// Latency alone makes a transfer take up to this multiple of its granted time.
constexpr double kMaxIdleRatio = 1.25;

bool UsesUplink(const Topology& topology, std::span<const Flow> flows, RackId rack) {
  return std::ranges::any_of(flows,
                             [&](const Flow& flow) { return CrossesUplink(topology, flow, rack); });
}

}  // namespace

// Each rack and node gets one sample for a transfer, from the last of its flows.
void SlowdownEstimator::RecordFlowEnd(const Transfer& transfer, size_t flow_index,
                                      const TransferProgress& progress) {
  const std::vector<FlowGrant>& flows = transfer.grant.flows;
  const FlowGrant& flow = flows[flow_index];
  // A short flow is due before the end of its transfer.
  if (flow.is_released || flow.paced_bytes > kMinChangeFactor * flow.cost.wire_bytes) return;
  const bool is_within_rack =
      topology_->rack_of(flow.source) == topology_->rack_of(flow.destination);
  // A chain that stays within a rack gets more than it needs, and delays no uplink.
  if (is_within_rack && !UsesUplink(*topology_, transfer.flows, topology_->rack_of(flow.source)))
    return;
  for (const NodeId node : {flow.source, flow.destination}) {
    const RackId rack = topology_->rack_of(node);
    bool is_last_of_node = true;
    bool is_last_of_rack = !is_within_rack || node == flow.source;
    for (const FlowGrant& other : flows) {
      if (other.is_released || &other == &flow) continue;
      is_last_of_node &= other.source != node && other.destination != node;
      is_last_of_rack &=
          topology_->rack_of(other.source) != rack && topology_->rack_of(other.destination) != rack;
    }
    if (is_last_of_node) flow_ends_.push_back({.progress = progress, .owner = node});
    if (is_last_of_rack)
      flow_ends_.push_back({.progress = progress, .is_rack = true, .owner = rack});
  }
}

bool SlowdownEstimator::Update(TimePoint now) {
  racks_.resize(topology_->rack_count());
  nodes_.resize(topology_->node_count());
  for (const FlowEnd& end : flow_ends_) AddSample(end, now);
  flow_ends_.clear();
  if (now < next_estimate_time_) return false;
  next_estimate_time_ = now + kEstimateInterval;

  const double cluster_slowdown = std::clamp<double>(
      std::min(median_ratio_, 1 + (2 * (median_ratio_ - kMaxIdleRatio))), 1, kMaxSlowdown);
  const auto [low, high] = std::minmax(cluster_slowdown, cluster_slowdown_);
  bool has_changed = high > low && (high >= kMinChangeFactor * low || cluster_slowdown == 1);
  if (has_changed) cluster_slowdown_ = cluster_slowdown;
  for (History& rack : racks_)
    has_changed |= Estimate(rack, kRackSampleRank, kMaxRackSampleAge, now);
  for (History& node : nodes_)
    has_changed |= Estimate(node, kNodeSampleRank, kMaxNodeSampleAge, now);
  if (!has_changed && (node_slowdowns_.empty() || node_slowdowns_.size() == nodes_.size())) {
    return false;
  }
  node_slowdowns_.resize(nodes_.size());
  for (NodeId node = 0; node < nodes_.size(); ++node) {
    node_slowdowns_[node] =
        std::max(nodes_[node].slowdown, racks_[topology_->rack_of(node)].slowdown);
  }
  if (std::ranges::max(node_slowdowns_) == 1) node_slowdowns_.clear();
  return true;
}

void SlowdownEstimator::ApplyTo(TransferScheduler& scheduler) const {
  scheduler.SetClusterSlowdown(cluster_slowdown_);
  for (RackId rack = 0; rack < topology_->rack_count(); ++rack) {
    scheduler.SetSlowdown(GetUplinkOut(rack), GetRackSlowdown(rack));
    scheduler.SetSlowdown(GetUplinkIn(rack), GetRackSlowdown(rack));
  }
}

double SlowdownEstimator::GetSenderSlowdown(std::span<const Flow> flows) const {
  if (node_slowdowns_.empty()) return 1;
  double slowdown = 1;
  for (const Flow& flow : flows) {
    if (GetNodeSlowdown(flow.source) > slowdown &&
        UsesUplink(*topology_, flows, topology_->rack_of(flow.source))) {
      slowdown = GetNodeSlowdown(flow.source);
    }
  }
  return slowdown;
}

void SlowdownEstimator::AddSample(const FlowEnd& end, TimePoint now) {
  const double ratio = 1 - end.progress.GetRemainingFraction(now);
  if (end.is_rack) {
    median_step_ = std::max(kMinMedianStep, kMedianStepDecay * median_step_);
    median_ratio_ *= ratio > median_ratio_ ? 1 + median_step_ : 1 / (1 + median_step_);
    median_ratio_ = std::max(median_ratio_, 1.0);
  }
  const auto sample = static_cast<float>(ratio / median_ratio_);
  History& history = (end.is_rack ? racks_ : nodes_)[end.owner];
  if (history.samples.empty()) {
    history.samples.assign(end.is_rack ? kRackSampleCount : kNodeSampleCount, 1.0F);
  }
  history.samples.push_back(sample);
  history.last_sample_time = now;
  history.has_new_samples = true;
}

bool SlowdownEstimator::Estimate(History& history, size_t rank, Duration max_age, TimePoint now) {
  if (history.slowdown > 1 && now > history.last_sample_time + max_age) {
    history.samples.push_back(1);
    history.last_sample_time = now;
    history.has_new_samples = true;
  }
  if (!std::exchange(history.has_new_samples, false)) return false;
  absl::InlinedVector<float, kRackSampleCount> samples(history.samples.begin(),
                                                       history.samples.end());
  std::ranges::nth_element(samples, samples.begin() + static_cast<ptrdiff_t>(rank));
  const float slowdown = samples[rank] < kMinSlowdown ? 1 : std::min(samples[rank], kMaxSlowdown);
  const auto [low, high] = std::minmax(slowdown, history.slowdown);
  if (high < kMinChangeFactor * low) return false;
  history.slowdown = slowdown;
  return true;
}

}  // namespace stripeline
