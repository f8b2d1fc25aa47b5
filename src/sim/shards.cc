#include "sim/shards.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <span>
#include <utility>

#include "archival/job_state.h"
#include "sim/profile_scaling.h"

namespace stripeline {
namespace {

// Each shard adds its own start and tail to the time.
constexpr size_t kMinShardBlockCount = 2'000'000;
constexpr size_t kMaxShardCount = 16;
// Fewer blocks for each triple of racks group into worse layouts.
constexpr double kMinBlocksPerRackTriple = 1.5;

void AddProgress(const BatchProgress& shard, BatchProgress& sum) {
  for (const auto count : {&BatchProgress::selected_blocks, &BatchProgress::selected_bytes,
                           &BatchProgress::archived_blocks, &BatchProgress::archived_bytes,
                           &BatchProgress::committed_stripes, &BatchProgress::failed_attempts}) {
    sum.*count += shard.*count;
  }
  sum.max_stripes_in_flight = std::max(sum.max_stripes_in_flight, shard.max_stripes_in_flight);
  for (const auto& [shape, count] : shard.plan_shapes) sum.plan_shapes[shape] += count;
  for (const SkipSummary& summary : shard.skipped) AddSkipSummary(summary, sum.skipped);
}

std::vector<LinkUsage> SumLinkUsage(std::span<const ModelResult> results) {
  absl::btree_map<LinkId, LinkUsage> sums;
  for (const ModelResult& result : results) {
    for (const LinkUsage& usage : result.links) {
      const auto [entry, is_new] = sums.emplace(usage.link, usage);
      if (!is_new) entry->second.completed_bytes += usage.completed_bytes;
    }
  }
  std::vector<LinkUsage> links;
  for (const auto& [link, usage] : sums) links.push_back(usage);
  std::ranges::sort(links, std::greater(),
                    [](const LinkUsage& usage) { return usage.completed_bytes / usage.budget; });
  return links;
}

}  // namespace

size_t ChooseShardCount(size_t block_count, size_t rack_count) {
  const double triple_count = std::pow(static_cast<double>(rack_count), 3) / 6;
  const size_t min_count =
      std::max(kMinShardBlockCount, static_cast<size_t>(kMinBlocksPerRackTriple * triple_count));
  return std::clamp<size_t>(block_count / min_count, 1, kMaxShardCount);
}

Scenario MakeShardScenario(Scenario scenario, size_t shard_count) {
  const auto divisor = static_cast<Duration::rep>(shard_count);
  for (ScenarioFault& fault : scenario.faults) {
    fault.start /= divisor;
    if (fault.duration) *fault.duration /= divisor;
  }
  for (ReadBurst& burst : scenario.reads.bursts) {
    burst.start /= divisor;
    burst.duration /= divisor;
  }
  if (scenario.archive.window) *scenario.archive.window /= divisor;
  return scenario;
}

Workload MakeShardWorkload(const Workload& workload, size_t shard_index, size_t shard_count) {
  Workload shard{.topology = workload.topology,
                 .read_rates = workload.read_rates,
                 .write_rates = workload.write_rates};
  const std::vector<Block>& blocks = workload.cold_blocks;
  shard.cold_blocks.reserve((blocks.size() / shard_count) + kStripeBlockCount);
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (index / kStripeBlockCount % shard_count == shard_index)
      shard.cold_blocks.push_back(blocks[index]);
  }
  for (NodeId node = 0; node < shard.topology.node_count(); ++node) {
    NodeState state = shard.topology.node_state(node);
    if (state.capacity_bytes == kUnlimitedBytes) continue;
    state.capacity_bytes /= shard_count;
    state.free_bytes /= shard_count;
    shard.topology.SetNodeState(node, state);
  }
  return shard;
}

ModelResult MergeShardResults(std::vector<ModelResult> results) {
  if (results.size() == 1) return std::move(results.front());
  results.front().links = SumLinkUsage(results);
  ModelResult sum = std::move(results.front());
  const double first_s = ToSeconds(sum.elapsed);
  for (const ModelResult& shard : std::span(results).subspan(1)) {
    AddProgress(shard.progress, sum.progress);
    sum.elapsed += shard.elapsed;
    for (const auto count : {&ModelResult::archived_bytes_in_window, &ModelResult::cross_rack_bytes,
                             &ModelResult::disk_read_bytes, &ModelResult::parity_bytes,
                             &ModelResult::freed_bytes, &ModelResult::rate_change_count}) {
      sum.*count += shard.*count;
    }
    sum.longest_attempt_time = std::max(sum.longest_attempt_time, shard.longest_attempt_time);
    sum.cap_peak_ratio = std::max(sum.cap_peak_ratio, shard.cap_peak_ratio);
    sum.promise_violations.insert(sum.promise_violations.end(), shard.promise_violations.begin(),
                                  shard.promise_violations.end());
  }
  ScaleProfile(ToSeconds(sum.elapsed) / first_s, sum.profile);
  sum.profile.set_committed_attempts(sum.progress.committed_stripes);
  sum.profile.set_aborted_attempts(sum.progress.failed_attempts);
  return sum;
}

}  // namespace stripeline
