#pragma once

#include <cstdint>
#include <deque>

#include "base/clock.h"

namespace stripeline {

// The rate of a job over its latest samples, and the time to finish that follows from it.
class ProgressMeter {
 public:
  static constexpr size_t kSampleCount = 8;

  void AddSample(TimePoint time, uint64_t archived_bytes);

  // Archived bytes per second; 0 until there are two samples.
  double GetRate() const;

  // `link_time` is what the busiest link needs for its backlog. It is a lower bound, which a job
  // that is limited by disks, CPU or a link slower than declared does not reach.
  Duration EstimateRemainingTime(uint64_t remaining_bytes, Duration link_time) const;

 private:
  struct Sample {
    TimePoint time;
    uint64_t archived_bytes = 0;
  };

  std::deque<Sample> samples_;
};

}  // namespace stripeline
