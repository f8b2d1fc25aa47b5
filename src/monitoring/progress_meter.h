#pragma once

#include <cstdint>
#include <deque>

#include "base/clock.h"

namespace stripeline {

// The rate of a job or of repair, and the time to finish that follows from it.
class ProgressMeter {
 public:
  // Of the current rate.
  static constexpr size_t kSampleCount = 8;

  // `finished_bytes` never decreases.
  void AddSample(TimePoint time, uint64_t finished_bytes);

  // Bytes per second over the latest samples; 0 until there are two.
  double GetRate() const;

  // Returns for how long the samples have been unchanged.
  Duration GetIdleTime() const;

  // Averages the rate about as far back as the estimate looks ahead, since work finishes in bursts,
  // but follows a more recent rate that is lower, as in a job's tail.
  // `link_time` is what the busiest link needs for its backlog. It is a lower bound, which a job
  // that is limited by disks, CPU or a link slower than declared does not reach.
  Duration EstimateRemainingTime(uint64_t remaining_bytes, Duration link_time) const;

 private:
  struct Sample {
    TimePoint time;
    uint64_t finished_bytes = 0;
  };

  double GetRateSince(size_t sample_index) const;
  // Over the fewest latest samples, at least `min_sample_count`, that differ by more than `bytes`.
  double GetRateOfLatestWork(uint64_t bytes, size_t min_sample_count) const;

  std::deque<Sample> samples_;
  TimePoint change_time_;
};

}  // namespace stripeline
