#include "monitoring/space_trend.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/natural_order.h"

namespace stripeline {
namespace {

constexpr int64_t kDayMs = ToMilliseconds(24h);
constexpr int64_t kSampleIntervalMs = ToMilliseconds(1h);
constexpr int64_t kMinPeriodMs = ToMilliseconds(5s);
constexpr int64_t kMaxPeriodDays = 7;
// Beyond the longest period, one sample a day stays.
constexpr int64_t kHistoryDays = 90;
constexpr int64_t kUnknownBytes = -1;

struct RackSums {
  SpaceUsage usage;
  int node_count = 0;
  int reporting_count = 0;
};

std::vector<RackSums> SumRacks(const proto::ClusterView& view) {
  std::vector<RackSums> racks(view.racks_size());
  for (int node = 0; node < view.nodes_size(); ++node) {
    if (view.nodes(node).mode() == proto::NODE_DRAINED) continue;
    RackSums& rack = racks.at(view.nodes(node).rack_id());
    rack.usage.name = view.nodes(node).declaration().rack_name();
    ++rack.node_count;
    const proto::NodeStatus& status = view.statuses(node);
    if (!status.alive() || !status.reported()) continue;
    ++rack.reporting_count;
    rack.usage.used_bytes += static_cast<double>(status.load().used_bytes());
    rack.usage.free_bytes += static_cast<double>(status.load().free_bytes());
  }
  return racks;
}

proto::SpaceSample MakeSample(const proto::ClusterView& view, int64_t now_unix_ms) {
  proto::SpaceSample sample;
  sample.set_unix_ms(now_unix_ms);
  sample.set_stored_bytes(view.space().live_copy_bytes() + view.space().spare_copy_bytes());
  for (const RackSums& rack : SumRacks(view)) {
    sample.add_rack_used_bytes(
        rack.reporting_count == 0
            ? kUnknownBytes
            : std::llround(rack.usage.used_bytes * rack.node_count / rack.reporting_count));
  }
  return sample;
}

// The clock may have been wrong when they were taken.
void RemoveFutureSamples(int64_t now_unix_ms, proto::SpaceHistory& history) {
  while (!history.samples().empty() && history.samples().rbegin()->unix_ms() > now_unix_ms) {
    history.mutable_samples()->RemoveLast();
  }
}

// Sets the growth of `usage` from the last sample and an earlier one. Returns the time between
// them.
Duration MeasureGrowth(const proto::SpaceHistory& history,
                       absl::FunctionRef<int64_t(const proto::SpaceSample&)> get_bytes,
                       SpaceUsage& usage) {
  const proto::SpaceSample& last = *history.samples().rbegin();
  if (get_bytes(last) == kUnknownBytes) return {};
  const proto::SpaceSample* base = nullptr;
  int64_t target_unix_ms = 0;
  for (const proto::SpaceSample& sample : history.samples()) {
    const int64_t age_ms = last.unix_ms() - sample.unix_ms();
    if (get_bytes(sample) == kUnknownBytes || age_ms < kMinPeriodMs) continue;
    if (base == nullptr) {
      target_unix_ms = age_ms < kDayMs
                           ? sample.unix_ms()
                           : last.unix_ms() - (kDayMs * std::min(age_ms / kDayMs, kMaxPeriodDays));
    } else if (std::abs(sample.unix_ms() - target_unix_ms) >=
               std::abs(base->unix_ms() - target_unix_ms)) {
      break;
    }
    base = &sample;
  }
  if (base == nullptr) return {};
  const int64_t period_ms = last.unix_ms() - base->unix_ms();
  usage.growth_bytes_per_day = static_cast<double>(get_bytes(last) - get_bytes(*base)) * kDayMs /
                               static_cast<double>(period_ms);
  return std::chrono::milliseconds(period_ms);
}

}  // namespace

double SpaceUsage::GetFill() const { return used_bytes / std::max(1.0, used_bytes + free_bytes); }

std::optional<double> SpaceUsage::GetDaysUntilFull() const {
  if (!growth_bytes_per_day || *growth_bytes_per_day <= 0) return std::nullopt;
  return free_bytes / *growth_bytes_per_day;
}

bool AddSpaceSample(const proto::ClusterView& view, int64_t now_unix_ms,
                    proto::SpaceHistory& history) {
  RemoveFutureSamples(now_unix_ms, history);
  if (!history.samples().empty() &&
      now_unix_ms - history.samples().rbegin()->unix_ms() < kSampleIntervalMs) {
    return false;
  }
  proto::SpaceHistory thinned;
  int64_t previous_day = -1;
  for (proto::SpaceSample& sample : *history.mutable_samples()) {
    const int64_t age_days = (now_unix_ms - sample.unix_ms()) / kDayMs;
    const int64_t day = sample.unix_ms() / kDayMs;
    const bool is_first_of_day = std::exchange(previous_day, day) != day;
    if (age_days <= kMaxPeriodDays || (is_first_of_day && age_days < kHistoryDays)) {
      *thinned.add_samples() = std::move(sample);
    }
  }
  *thinned.add_samples() = MakeSample(view, now_unix_ms);
  history = std::move(thinned);
  return true;
}

SpaceTrend ComputeSpaceTrend(const proto::ClusterView& view, int64_t now_unix_ms,
                             proto::SpaceHistory history) {
  RemoveFutureSamples(now_unix_ms, history);
  *history.add_samples() = MakeSample(view, now_unix_ms);
  SpaceTrend trend;
  trend.period = MeasureGrowth(
      history,
      [](const proto::SpaceSample& sample) { return static_cast<int64_t>(sample.stored_bytes()); },
      trend.cluster);
  int rack_id = 0;
  const auto get_rack_bytes = [&](const proto::SpaceSample& sample) -> int64_t {
    // A rack that was added later was empty.
    return rack_id < sample.rack_used_bytes_size() ? sample.rack_used_bytes(rack_id) : 0;
  };
  for (RackSums& rack : SumRacks(view)) {
    MeasureGrowth(history, get_rack_bytes, rack.usage);
    ++rack_id;
    trend.cluster.used_bytes += rack.usage.used_bytes;
    trend.cluster.free_bytes += rack.usage.free_bytes;
    if (rack.node_count > 0) trend.racks.push_back(std::move(rack.usage));
  }
  std::ranges::sort(trend.racks, IsNaturallyLess, &SpaceUsage::name);
  trend.history = std::move(history);
  return trend;
}

}  // namespace stripeline
