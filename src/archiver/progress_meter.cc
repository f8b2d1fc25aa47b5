#include "archiver/progress_meter.h"

#include <algorithm>

namespace stripeline {

void ProgressMeter::AddSample(TimePoint time, uint64_t archived_bytes) {
  samples_.push_back({.time = time, .archived_bytes = archived_bytes});
  if (samples_.size() > kSampleCount) samples_.pop_front();
}

double ProgressMeter::GetRate() const {
  if (samples_.size() < 2) return 0;
  return static_cast<double>(samples_.back().archived_bytes - samples_.front().archived_bytes) /
         ToSeconds(samples_.back().time - samples_.front().time);
}

Duration ProgressMeter::EstimateRemainingTime(uint64_t remaining_bytes, Duration link_time) const {
  const double rate = GetRate();
  // Samples from before the first commit measure the start-up, not the rate.
  if (rate == 0 || samples_.front().archived_bytes == 0) return link_time;
  return std::max(link_time, FromSeconds(static_cast<double>(remaining_bytes) / rate));
}

}  // namespace stripeline
