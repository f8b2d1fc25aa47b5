#pragma once

// A large batch is modelled as *shards*, which share the cluster in time. Each has every n-th block
// and that part of the disks, and runs through the whole scenario in one n-th of its time. They are
// independent, so each gets a thread. See journal/model-shards.md.

#include <cstddef>
#include <vector>

#include "sim/flow_model.h"
#include "sim/scenario.h"
#include "sim/workload.h"

namespace stripeline {

// Depends on no property of this machine, so that a seed gives the same report everywhere.
size_t ChooseShardCount(size_t block_count, size_t rack_count);

// Divides the times of the faults, the read bursts and the window by `shard_count`.
Scenario MakeShardScenario(Scenario scenario, size_t shard_count);

// Ten consecutive blocks stay together. Rates are not divided.
Workload MakeShardWorkload(const Workload& workload, size_t shard_index, size_t shard_count);

// Returns the result of the whole batch: times and counts are sums, and peaks are maxima. The
// profile is that of the first shard, stretched to the whole time. `results` must not be empty.
ModelResult MergeShardResults(std::vector<ModelResult> results);

}  // namespace stripeline
