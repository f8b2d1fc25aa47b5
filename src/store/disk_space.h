#pragma once

#include <sys/statvfs.h>

#include <cstdint>
#include <optional>

namespace stripeline {

// Customer writes fail first. The rest of a disk is the reserve, with which archival, compaction
// and repair free space again.
enum class SpaceClass : uint8_t { kCustomer, kMaintenance };

struct StoreUsage {
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;      // Finished copies, rounded up to file system blocks.
  uint64_t free_bytes = 0;      // What new copies of any class may still take.
  uint64_t reserve_bytes = 0;   // What SpaceClass::kMaintenance may take in addition.
  uint64_t withheld_bytes = 0;  // The part of `reserve_bytes` that repair must leave.
  uint64_t piece_count = 0;

  uint64_t GetAvailableBytes(SpaceClass space_class) const {
    return free_bytes + (space_class == SpaceClass::kMaintenance ? reserve_bytes : 0);
  }
};

// What a store knows about its space.
struct DiskSpace {
  std::optional<uint64_t> capacity_bytes;  // Without it the file system is the only limit.
  struct statvfs file_system{};
  uint64_t used_bytes = 0;
  uint64_t incoming_bytes = 0;  // Promised to unfinished copies.
  uint64_t piece_count = 0;

  StoreUsage GetUsage() const;
};

}  // namespace stripeline
