#include "monitoring/progress_meter.h"

#include <algorithm>

#include "base/saturating.h"

namespace stripeline {

namespace {

constexpr size_t kMinEstimateSampleCount = 30;
constexpr size_t kMinRecentSampleCount = 3;
// The recent rate is that of the latest work of this fraction of what remains.
constexpr uint64_t kRecentWorkDivisor = 4;
constexpr size_t kMaxSampleCount = 900;

}  // namespace

void ProgressMeter::AddSample(TimePoint time, uint64_t finished_bytes) {
  if (samples_.empty() || samples_.back().finished_bytes != finished_bytes) change_time_ = time;
  // The time until the first progress measures the start-up, not the rate.
  if (samples_.size() == 1 && samples_.front().finished_bytes == 0) samples_.clear();
  samples_.push_back({.time = time, .finished_bytes = finished_bytes});
  if (samples_.size() > kMaxSampleCount) samples_.pop_front();
}

double ProgressMeter::GetRateSince(size_t sample_index) const {
  if (sample_index + 1 >= samples_.size()) return 0;
  const Sample& first = samples_[sample_index];
  return static_cast<double>(samples_.back().finished_bytes - first.finished_bytes) /
         ToSeconds(samples_.back().time - first.time);
}

double ProgressMeter::GetRate() const {
  return GetRateSince(SubtractSaturating(samples_.size(), kSampleCount));
}

Duration ProgressMeter::GetIdleTime() const {
  return samples_.empty() ? Duration::zero() : samples_.back().time - change_time_;
}

double ProgressMeter::GetRateOfLatestWork(uint64_t bytes, size_t min_sample_count) const {
  size_t index = SubtractSaturating(samples_.size(), min_sample_count);
  // The first samples include the time until the first stripes commit.
  const size_t first_index = std::min(samples_.size() / 2, kSampleCount);
  index = std::max(index, first_index);
  while (index > first_index &&
         samples_.back().finished_bytes - samples_[index].finished_bytes <= bytes)
    --index;
  return GetRateSince(index);
}

Duration ProgressMeter::EstimateRemainingTime(uint64_t remaining_bytes, Duration link_time) const {
  if (samples_.size() < kSampleCount) return link_time;
  const double rate =
      std::min(GetRateOfLatestWork(remaining_bytes, kMinEstimateSampleCount),
               GetRateOfLatestWork(remaining_bytes / kRecentWorkDivisor, kMinRecentSampleCount));
  if (rate == 0) return link_time;
  return std::max(link_time, FromSeconds(static_cast<double>(remaining_bytes) / rate));
}

}  // namespace stripeline
