#pragma once

#include <span>
#include <vector>

#include "base/clock.h"
#include "repair/repair_step.h"

namespace stripeline {

struct ScrubPace {
  double disk_bytes_per_s = 0;
  Duration copy_interval{};  // Between any two copies of the node.
};

// Copies that a node reads at once, and their share of a pass.
struct ScrubBatchChoice {
  std::vector<bool> is_chosen;  // Parallel to the candidates.
  Duration delay{};
};

// Chooses the first copies of each disk, so that all disks are read at once and a request covers at
// least a second.
ScrubBatchChoice ChooseScrubBatch(std::span<const ExpectedCopy> candidates, const ScrubPace& pace);

}  // namespace stripeline
