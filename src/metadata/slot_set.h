#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <string>
#include <string_view>

namespace stripeline {

using SlotIndex = uint32_t;
inline constexpr SlotIndex kSlotCount = 4096;

// A set of hash slots (metadata/slots.h). Its encoding has one bit for each slot.
class SlotSet {
 public:
  static constexpr size_t kEncodedBytes = kSlotCount / 8;

  SlotSet() = default;
  // Slots beyond the end of `encoded` are absent.
  explicit SlotSet(std::string_view encoded) {
    std::ranges::copy(encoded.substr(0, kEncodedBytes), bytes_.begin());
  }
  static SlotSet MakeFull() { return SlotSet(std::string(kEncodedBytes, '\xFF')); }
  // Returns the slots for which `is_member` is true.
  template <typename Predicate>
  static SlotSet Select(Predicate is_member) {
    SlotSet slots;
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (is_member(slot)) slots.Insert(slot);
    }
    return slots;
  }

  std::string Encode() const { return {bytes_.begin(), bytes_.end()}; }
  bool Contains(SlotIndex slot) const { return ((bytes_[slot / 8] >> (slot % 8)) & 1U) != 0; }
  void Insert(SlotIndex slot) { bytes_[slot / 8] |= 1U << (slot % 8); }
  SlotSet Unite(const SlotSet& other) const {
    return Select([&](SlotIndex slot) { return Contains(slot) || other.Contains(slot); });
  }
  uint32_t size() const {
    uint32_t slot_count = 0;
    for (const uint8_t byte : bytes_) slot_count += std::popcount(byte);
    return slot_count;
  }
  bool empty() const { return *this == SlotSet(); }
  bool Overlaps(const SlotSet& other) const {
    return !Select([&](SlotIndex slot) { return Contains(slot) && other.Contains(slot); }).empty();
  }
  // Calls `visit` with each member in ascending order.
  template <typename Visitor>
  void ForEach(Visitor visit) const {
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
      if (Contains(slot)) visit(slot);
    }
  }

  bool operator==(const SlotSet&) const = default;

 private:
  std::array<uint8_t, kEncodedBytes> bytes_{};
};

}  // namespace stripeline
