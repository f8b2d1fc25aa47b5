#include "striping/block_pairs.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace stripeline {
namespace {

constexpr float kLengthClassesPerOctave = 8;
constexpr BlockIndex kNoPosition = std::numeric_limits<BlockIndex>::max();

}  // namespace

PairedBlocks PairBlocks(const LocalityInput& input, std::span<const BlockIndex> indexes) {
  using Key = std::pair<std::array<RackId, kReplicaCount>, int>;
  absl::flat_hash_map<Key, BlockIndex> unpaired_positions;
  std::vector<BlockIndex> second_positions(indexes.size(), kNoPosition);
  std::vector<bool> is_second(indexes.size());
  for (BlockIndex position = 0; position < indexes.size(); ++position) {
    BlockRacks racks = input.GetRacks(indexes[position]);
    std::fill(racks.racks.begin() + racks.count, racks.racks.end(), kNoRack);
    std::ranges::sort(racks.racks);
    const auto length = static_cast<float>(input.block(indexes[position]).length);
    const Key key(racks.racks, std::lround(kLengthClassesPerOctave * std::log2(length + 1)));
    BlockIndex& first = unpaired_positions.try_emplace(key, kNoPosition).first->second;
    if (first == kNoPosition) {
      first = position;
    } else {
      second_positions[std::exchange(first, kNoPosition)] = position;
      is_second[position] = true;
    }
  }
  PairedBlocks paired;
  paired.indexes.reserve(indexes.size());
  for (size_t position = 0; position < indexes.size(); ++position) {
    if (is_second[position]) continue;
    paired.indexes.push_back(indexes[position]);
    paired.is_second.push_back(false);
    if (second_positions[position] == kNoPosition) continue;
    paired.indexes.push_back(indexes[second_positions[position]]);
    paired.is_second.push_back(true);
  }
  return paired;
}

}  // namespace stripeline
