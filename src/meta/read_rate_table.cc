#include "meta/read_rate_table.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace stripeline {
namespace {

// The time constant of the decay.
constexpr double kWindowSeconds = 600;
// Hot replicas then cost a quarter of the bytes that customers have just read. One pass over a
// block, as by a backup, never makes it popular.
constexpr double kMinPopularReadCount = 8;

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

void ReadRateTable::NoteIfPopular(BlockId block_id, uint64_t length) {
  if (popular_blocks_.size() < max_block_count_ &&
      GetRate(block_id) * kWindowSeconds >= kMinPopularReadCount * static_cast<double>(length)) {
    popular_blocks_.insert(block_id);
  }
}

std::vector<BlockId> ReadRateTable::TakePopularBlocks(double min_bytes_per_s, size_t max_count) {
  std::vector<BlockId> block_ids;
  for (const BlockId block_id : std::exchange(popular_blocks_, {})) {
    if (GetRate(block_id) >= min_bytes_per_s) block_ids.push_back(block_id);
  }
  std::ranges::sort(block_ids, std::greater(),
                    [this](BlockId block_id) { return std::pair(GetRate(block_id), block_id); });
  block_ids.resize(std::min(block_ids.size(), max_count));
  return block_ids;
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
