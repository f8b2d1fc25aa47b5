#pragma once

// Each key belongs to a hash slot, and each slot to one metadata group, which holds the key's
// object and its multipart uploads.

#include <cstdint>
#include <string_view>

#include "base/ids.h"
#include "coding/checksum.h"
#include "metadata/slot_set.h"
#include "proto/records.pb.h"

namespace stripeline {

// Part of the stored format.
inline SlotIndex GetKeySlot(std::string_view bucket, std::string_view key) {
  // A CRC is linear, so some sets of similar keys would leave its low bits unchanged.
  constexpr uint32_t kMultiplier = 0x9E37'79B1;
  return (ExtendCrc32c(ComputeCrc32c(bucket), key) * kMultiplier) / (UINT32_MAX / kSlotCount + 1);
}

// One value for each slot.
using SlotValues = google::protobuf::RepeatedField<uint32_t>;
inline uint32_t GetSlotValue(const SlotValues& values, SlotIndex slot) {
  return values[static_cast<int>(slot)];
}
inline uint32_t& GetSlotValue(SlotValues& values, SlotIndex slot) {
  return values[static_cast<int>(slot)];
}

inline GroupId GetSlotGroup(const proto::SlotMap& map, SlotIndex slot) {
  return map.groups().empty() ? kRootGroup : map.groups(static_cast<int>(slot));
}

inline proto::SlotMap MakeEvenSlotMap(GroupId group_count) {
  proto::SlotMap map;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) map.add_groups(slot % group_count);
  return map;
}

}  // namespace stripeline
