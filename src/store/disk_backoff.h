#pragma once

#include <cstdint>

#include "base/clock.h"

namespace stripeline {

// Spaces out the background requests of a disk that stalls.
//
// A virtual disk answers at once until its provider's limit is reached, and then delays every
// request, customer reads included. Its usual times do not show that limit. So each stall lengthens
// the interval between background requests, and time without stalls shortens it. They settle where
// the disk stalls for well under 1% of the time. See journal/disk-queue.md.
class DiskBackoff {
 public:
  // Records a background read that took `time`.
  void RecordRead(Duration expected_time, Duration time, TimePoint now);
  // Returns how long after the start of this request the next one may start.
  Duration GetInterval(uint64_t bytes, bool is_sequential, TimePoint now) const;

 private:
  double GetLevel(TimePoint now) const;

  double level_ = 0;  // From 0 to 1.
  TimePoint update_time_;
};

}  // namespace stripeline
