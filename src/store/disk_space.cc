#include "store/disk_space.h"

#include <algorithm>

#include "base/disk_reserve.h"
#include "base/saturating.h"
#include "base/units.h"

namespace stripeline {
namespace {

// Customer writes leave the end of a file system, which a voter, the logs and directories may need.
constexpr uint64_t kUnusedSpaceDivisor = 20;
constexpr uint64_t kMaxUnusedSpaceBytes = kGiB;
// Maintenance leaves only this part of that end, so that it can free space on a file system that
// other files have filled.
constexpr uint64_t kMaintenanceUnusedSpaceDivisor = 5;
// Inodes have a reserve too, since a stripe needs four new files before it frees twenty.
constexpr uint64_t kMaxReserveInodeCount = 1000;

// A file system that allocates inodes on demand reports a total of zero.
bool HasFreeInodes(const struct statvfs& file_system, SpaceClass space_class) {
  const uint64_t reserve_count =
      std::min<uint64_t>(file_system.f_files / kReserveDivisor, kMaxReserveInodeCount);
  return file_system.f_files == 0 ||
         file_system.f_favail > (space_class == SpaceClass::kCustomer ? reserve_count : 0);
}

}  // namespace

StoreUsage DiskSpace::GetUsage() const {
  const uint64_t file_system_bytes = file_system.f_blocks * file_system.f_frsize;
  const uint64_t capacity = capacity_bytes.value_or(file_system_bytes);
  const uint64_t capacity_left = SubtractSaturating(capacity, used_bytes + incoming_bytes);
  const uint64_t file_system_left =
      SubtractSaturating(file_system.f_bavail * file_system.f_frsize, incoming_bytes);
  const uint64_t unused_bytes =
      std::min(file_system_bytes / kUnusedSpaceDivisor, kMaxUnusedSpaceBytes);
  uint64_t available_bytes =
      std::min(capacity_left,
               SubtractSaturating(file_system_left, unused_bytes / kMaintenanceUnusedSpaceDivisor));
  uint64_t free_bytes = std::min(
      SubtractSaturating(capacity_left, GetReserveBytes(capacity)),
      SubtractSaturating(file_system_left, unused_bytes + GetReserveBytes(file_system_bytes)));
  if (!HasFreeInodes(file_system, SpaceClass::kCustomer)) free_bytes = 0;
  if (!HasFreeInodes(file_system, SpaceClass::kMaintenance)) available_bytes = 0;
  const uint64_t reserve_bytes = available_bytes - free_bytes;
  const uint64_t full_reserve_bytes = GetReserveBytes(std::min(capacity, file_system_bytes));
  return {.capacity_bytes = capacity,
          .used_bytes = used_bytes,
          .free_bytes = free_bytes,
          .reserve_bytes = reserve_bytes,
          .withheld_bytes = std::min(full_reserve_bytes / 2, reserve_bytes),
          .piece_count = piece_count};
}

}  // namespace stripeline
