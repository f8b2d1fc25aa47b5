#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "base/clock.h"
#include "base/ids.h"

namespace stripeline {

// Slows a batch that overloads its machines, which shows as nodes losing their leases in many racks
// at once, again and again. Each repeated episode halves the throttle; it then recovers linearly.
// A single episode, such as a failover of the archiver or of `meta`, changes nothing.
class OverloadGuard {
 public:
  void RecordLostNode(RackId rack, TimePoint now);

  // Returns the factor for every link's budget, in (0, 1]. It changes at most once a second, apart
  // from the halvings.
  double UpdateThrottle(TimePoint now);

 private:
  absl::flat_hash_set<RackId> racks_;  // With a lost node since `window_start_`.
  TimePoint window_start_;
  std::optional<TimePoint> last_episode_;
  TimePoint next_increase_;
  double throttle_ = 1;
};

}  // namespace stripeline
