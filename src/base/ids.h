#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"

namespace stripeline {

// Dense indexes, assigned by `meta` and never reused.
using NodeId = uint32_t;
using RackId = uint32_t;

// A metadata group: one replicated log. The root's also holds the nodes, buckets and keys.
using GroupId = uint32_t;
inline constexpr GroupId kRootGroup = 0;
inline constexpr GroupId kMaxGroupCount = 256;

// Identifies a disk among those that its node has or has had. It fits in one byte.
using DiskIndex = uint32_t;
inline constexpr DiskIndex kAnyDisk = 255;  // Above every index.
inline constexpr size_t kMaxDisksPerNode = 100;

inline constexpr size_t kIdSizeBytes = 16;

// The representation shared by all 128-bit IDs. Byte order is big-endian, so IDs and their
// encodings sort alike.
struct RawId {
  uint64_t high = 0;
  uint64_t low = 0;

  static RawId Generate();
  static absl::StatusOr<RawId> FromBytes(std::string_view bytes);
  static absl::StatusOr<RawId> FromHex(std::string_view hex);
  std::string ToBytes() const;
  std::string ToHex() const;

  // The ID of a block, copy, stripe or operation names the group that records it. Unless that is
  // the root, `low` has a marker and the group; `high` is always random. See
  // journal/metadata-groups.md.
  constexpr GroupId GetOwnerGroup() const {
    return low >> 16U == kGroupMarker ? static_cast<uint8_t>(low >> 8U) : kRootGroup;
  }
  constexpr RawId WithOwnerGroup(GroupId group) const {
    if (GetOwnerGroup() == group) return *this;
    return {.high = high, .low = (kGroupMarker << 16U) | (group << 8U) | (low & 0xFFU)};
  }
  static constexpr uint64_t kGroupMarker = 0x9E37'79B9'7F4A;

  auto operator<=>(const RawId&) const = default;
};

// A random 128-bit ID that is never reused. `Tag` keeps the kinds of ID apart.
template <typename Tag>
class Id {
 public:
  Id() = default;
  // For tests and simulations, which need reproducible IDs.
  constexpr Id(uint64_t high, uint64_t low) : raw_{.high = high, .low = low} {}

  static Id Generate(GroupId owner = kRootGroup) {
    return Id(RawId::Generate().WithOwnerGroup(owner));
  }

  // Returns InvalidArgument unless `bytes` has 16 bytes.
  static absl::StatusOr<Id> FromBytes(std::string_view bytes) {
    ASSIGN_OR_RETURN(const RawId raw, RawId::FromBytes(bytes));
    return Id(raw);
  }

  // Returns InvalidArgument unless `hex` has 32 hexadecimal digits.
  static absl::StatusOr<Id> FromHex(std::string_view hex) {
    ASSIGN_OR_RETURN(const RawId raw, RawId::FromHex(hex));
    return Id(raw);
  }

  std::string ToBytes() const { return raw_.ToBytes(); }
  std::string ToHex() const { return raw_.ToHex(); }
  uint64_t high() const { return raw_.high; }
  uint64_t low() const { return raw_.low; }
  GroupId GetOwnerGroup() const { return raw_.GetOwnerGroup(); }
  bool is_null() const { return raw_ == RawId{}; }

  auto operator<=>(const Id&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Id& id) {
    return Hash::combine(std::move(hash), id.raw_.high, id.raw_.low);
  }

 private:
  explicit Id(RawId raw) : raw_(raw) {}

  RawId raw_;
};

using BlockId = Id<struct BlockIdTag>;
using CopyId = Id<struct CopyIdTag>;
using StripeId = Id<struct StripeIdTag>;
using WriteId = Id<struct WriteIdTag>;
using JobId = Id<struct JobIdTag>;

// For an ID that is held as bytes. A malformed one is the root's.
GroupId GetOwnerGroup(std::string_view id);

// Returns `bytes` as lower-case hexadecimal digits, for logging IDs that are held as bytes.
std::string EncodeHex(std::string_view bytes);

}  // namespace stripeline
