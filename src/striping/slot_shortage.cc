#include "striping/slot_shortage.h"

#include <algorithm>

namespace stripeline {
namespace {

constexpr size_t kMaxSampleSize = 4096;
constexpr int kBalancingPassCount = 3;

}  // namespace

SlotShortage FindSlotShortage(const LocalityInput& input, RackId source,
                              std::span<const BlockIndex> indexes) {
  const auto count_slots = [&](RackId rack) {
    return input.CountSlots(rack) - (rack == source ? 1 : 0);
  };
  const size_t stride = 1 + (indexes.size() / kMaxSampleSize);
  std::vector<double> kept_counts(input.topology().rack_count());
  std::vector<RackId> kept_racks(indexes.size() / stride, kNoRack);
  for (int pass = 0; pass < kBalancingPassCount; ++pass) {
    for (size_t position = 0; position < kept_racks.size(); ++position) {
      RackId& kept_rack = kept_racks[position];
      if (kept_rack != kNoRack) --kept_counts[kept_rack];
      kept_rack = std::ranges::max(
          input.GetRacks(indexes[position * stride]), {},
          [&](RackId rack) { return count_slots(rack) / (kept_counts[rack] + 1); });
      ++kept_counts[kept_rack];
    }
  }
  const double stripe_count = static_cast<double>(kept_racks.size()) / kStripeBlockCount;
  SlotShortage shortage{.is_full = std::vector<bool>(kept_counts.size())};
  double block_count = 0;
  double slot_count = 0;
  for (RackId rack = 0; rack < kept_counts.size(); ++rack) {
    shortage.is_full[rack] = kept_counts[rack] >= stripe_count * count_slots(rack);
    if (!shortage.is_full[rack]) continue;
    block_count += kept_counts[rack];
    slot_count += count_slots(rack);
  }
  // One more stripe sends three parities, and saves a move for each slot.
  if (slot_count >= kStripeParityCount - 1) {
    shortage.filler_count = ((block_count / slot_count) - stripe_count) *
                            static_cast<double>(kStripeBlockCount * stride);
  }
  return shortage;
}

}  // namespace stripeline
