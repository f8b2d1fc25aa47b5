#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/random/random.h>

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <span>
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

// The disks of a node, as its data path sees them. DiskManager decides which they are.
// Thread-safe; no call waits for a disk.
class DiskSet {
 public:
  DiskSet() = default;
  explicit DiskSet(std::shared_ptr<Disk> disk) { SetDisk(0, std::move(disk), true); }
  // Ends the disks' jobs, which refer to the frames of the event loops' tasks.
  ~DiskSet();

  // A null `disk` is one that is not open, and may hold any copy.
  void SetDisk(DiskIndex index, std::shared_ptr<Disk> disk, bool takes_new_copies);
  void RemoveDisk(DiskIndex index);

  // Returns Unavailable if the disk is not open.
  absl::StatusOr<std::shared_ptr<Disk>> FindDisk(DiskIndex index) const;

  // Chooses the disk of a new copy by free space, speed and load. Every part of a copy gets the
  // same answer.
  absl::StatusOr<IndexedDisk> ChooseDisk(CopyId copy_id, uint64_t length, SpaceClass space_class);

  // Returns the open disks.
  std::vector<IndexedDisk> ListDisks() const;
  // Includes the disks that are not open.
  std::set<DiskIndex> ListIndexes() const;

  // Remember the copies that a disk could not delete, for when it serves again. Those beyond a
  // limit are left to the reconcile.
  void DeferDeletes(DiskIndex index, std::span<const CopyId> copy_ids);
  void ForgetDeferredDeletes(DiskIndex index, std::span<const CopyId> copy_ids);
  std::vector<CopyId> ListDeferredDeletes(DiskIndex index);
  bool IsDeleteDeferred(DiskIndex index, CopyId copy_id);
  // Also true for every copy once the limit is reached.
  bool MayHaveDeferredDelete(DiskIndex index, CopyId copy_id);

  // Remember that a conditional delete could not examine the disk, which then needs a reconcile.
  void NoteSkippedDelete(DiskIndex index);
  bool TakeSkippedDelete(DiskIndex index);

 private:
  struct Entry {
    std::shared_ptr<Disk> disk;
    bool takes_new_copies = false;
  };

  // Requires `mutex_`.
  absl::StatusOr<DiskIndex> DrawDisk(uint64_t length, SpaceClass space_class);

  mutable std::mutex mutex_;
  std::map<DiskIndex, Entry> entries_;
  absl::flat_hash_map<CopyId, DiskIndex> recent_choices_;
  std::deque<CopyId> choice_order_;
  std::map<DiskIndex, absl::flat_hash_set<CopyId>> deferred_deletes_;
  std::set<DiskIndex> skipped_delete_indexes_;
  absl::InsecureBitGen generator_;
};

// Returns whether the disk is neither stalled nor has reported an error.
inline bool IsWorking(Disk& disk) {
  return disk.queue().CheckAvailable().ok() && disk.queue().GetFault().ok();
}

}  // namespace stripeline
