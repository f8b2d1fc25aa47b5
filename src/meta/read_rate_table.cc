#include "meta/read_rate_table.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace stripeline {
namespace {

// The time constant of the decay.
constexpr double kWindowSeconds = 600;

}  // namespace

void ReadRateTable::AddRead(BlockId block_id, uint64_t byte_count, int64_t now_unix_ms) {
  latest_unix_ms_ = now_unix_ms;
  if (rates_.size() >= max_block_count_) EvictLowerHalf();
  Rate& rate = rates_[block_id];
  rate = {.bytes_per_s = GetDecayedRate(rate) + (static_cast<double>(byte_count) / kWindowSeconds),
          .unix_ms = now_unix_ms};
}

double ReadRateTable::GetRate(BlockId block_id) const {
  const auto entry = rates_.find(block_id);
  return entry == rates_.end() ? 0 : GetDecayedRate(entry->second);
}

double ReadRateTable::GetDecayedRate(const Rate& rate) const {
  const Duration age = std::chrono::milliseconds(latest_unix_ms_ - rate.unix_ms);
  return rate.bytes_per_s * std::exp(-std::max(0.0, ToSeconds(age)) / kWindowSeconds);
}

void ReadRateTable::EvictLowerHalf() {
  std::vector<std::pair<double, BlockId>> blocks;
  blocks.reserve(rates_.size());
  for (const auto& [block_id, rate] : rates_) blocks.emplace_back(GetDecayedRate(rate), block_id);
  const auto middle = blocks.begin() + (std::ssize(blocks) / 2);
  std::ranges::nth_element(blocks, middle, {}, &std::pair<double, BlockId>::first);
  for (auto block = blocks.begin(); block != middle; ++block) rates_.erase(block->second);
}

}  // namespace stripeline
