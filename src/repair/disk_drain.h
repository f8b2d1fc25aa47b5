#pragma once

#include <absl/container/flat_hash_set.h>

#include <string>

#include "base/ids.h"
#include "proto/records.pb.h"

namespace stripeline {

// Decides from scans of its node's copy index whether a draining disk, on which no block has a
// copy any more, still awaits a delete or a write. The disk's file count cannot tell: it includes
// quarantined files, and files that were lost.
class DiskDrain {
 public:
  explicit DiskDrain(DiskIndex index) : index_(index) {}

  void StartScan();
  void AddCopy(const proto::CopyRecord& copy);
  // Returns whether a copy of this scan may have a file on the disk.
  bool FinishScan();

 private:
  const DiskIndex index_;
  bool is_first_scan_ = true;
  bool has_copies_ = false;
  // The copies of an unknown disk that every finished scan had, and those of them in this scan.
  // Later ones are on other disks, and a busy node always has some.
  absl::flat_hash_set<std::string> awaited_ids_;
  absl::flat_hash_set<std::string> remaining_ids_;
};

}  // namespace stripeline
