#pragma once

#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "store/disk.h"

namespace stripeline {

struct IndexedDisk {
  DiskIndex index = 0;
  std::shared_ptr<Disk> disk;
};

// The disks of a node. Thread-safe; no call waits for a disk.
class DiskSet {
 public:
  explicit DiskSet(std::shared_ptr<Disk> disk) : disk_(std::move(disk)) {}
  // Ends the disks' jobs, which refer to the frames of the event loops' tasks.
  ~DiskSet() { disk_->queue().Stop(); }

  // Returns Unavailable if the disk is not in service.
  absl::StatusOr<std::shared_ptr<Disk>> FindDisk(DiskIndex index) const {
    if (index == 0) return disk_;
    return absl::UnavailableError(absl::StrCat("no such disk: disk_index=", index));
  }

  // Chooses the disk of a new copy. Every part of a copy gets the same answer.
  absl::StatusOr<IndexedDisk> ChooseDisk(CopyId /*copy_id*/, uint64_t /*length*/,
                                         SpaceClass /*space_class*/) {
    return IndexedDisk{.disk = disk_};
  }

  std::vector<IndexedDisk> ListDisks() const { return {{.disk = disk_}}; }

 private:
  const std::shared_ptr<Disk> disk_;
};

}  // namespace stripeline
