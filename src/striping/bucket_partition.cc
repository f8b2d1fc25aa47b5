#include "striping/bucket_partition.h"

#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <utility>

namespace stripeline {
namespace {

// A part has enough blocks for two core racks, and for the pairs of a layout that is cheap to
// repair.
constexpr size_t kMinBlocksPerRackPair = 80;
constexpr size_t kMinBlocksPerRackTriple = 4;
// Each part costs a pass over the stripes of the earlier ones.
constexpr size_t kMaxBucketPartCount = 32;
constexpr size_t kHashCount = std::numeric_limits<uint16_t>::max() + 1;

size_t GetMinPartSize(size_t rack_count) {
  const size_t pair_count = rack_count * (rack_count - 1) / 2;
  return std::max({kMinBlocksPerRackPair * pair_count,
                   kMinBlocksPerRackTriple * pair_count * (rack_count - 2) / 3, kStripeBlockCount});
}

}  // namespace

std::vector<std::vector<BlockIndex>> PartitionByBucket(std::span<const Block> blocks,
                                                       std::vector<BlockIndex> indexes,
                                                       size_t rack_count) {
  const size_t min_size = GetMinPartSize(rack_count);
  if (indexes.size() < 2 * min_size) return {std::move(indexes)};

  std::vector<std::pair<size_t, size_t>> counts(kHashCount);  // With the hash.
  for (size_t hash = 0; hash < kHashCount; ++hash) counts[hash].second = hash;
  for (const BlockIndex index : indexes) ++counts[blocks[index].bucket_hash].first;
  std::ranges::partial_sort(counts, counts.begin() + kMaxBucketPartCount, std::greater());

  std::vector<size_t> part_indexes(kHashCount, kMaxBucketPartCount);
  size_t part_count = 0;
  size_t other_count = indexes.size();
  for (const auto& [count, hash] : std::span(counts).first(kMaxBucketPartCount)) {
    if (count < min_size || other_count - count < min_size) continue;
    part_indexes[hash] = part_count++;
    other_count -= count;
  }
  std::vector<std::vector<BlockIndex>> parts(part_count + 1);
  for (const BlockIndex index : indexes) {
    parts[std::min(part_indexes[blocks[index].bucket_hash], part_count)].push_back(index);
  }
  return parts;
}

}  // namespace stripeline
