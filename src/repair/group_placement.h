#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "metadata/placement_page.h"
#include "repair/protection_group.h"

namespace stripeline {

// Where the copies of a protection group are. Small enough to keep for millions of groups.
struct GroupPlacement {
  static GroupPlacement FromGroup(const ProtectionGroup& group);

  // Passes the copies of each block to `visit`.
  void VisitBlocks(absl::FunctionRef<void(std::span<const CopyPlacement>)> visit) const;

  // The copies of one block are adjacent. A piece without an entry is intact.
  absl::InlinedVector<CopyPlacement, 3> copies;
  bool is_stripe = false;
  // The stripe has spares or is being compacted: reclaim and compaction wait for all its pieces.
  bool awaits_pieces = false;
};

// Returns whether the disk of a copy can be read.
using DiskPredicate = absl::FunctionRef<bool(const CopyPlacement&)>;

// See GetLossMargin of protection_group.h.
int GetLossMargin(const GroupPlacement& group, DiskPredicate is_disk_readable);

}  // namespace stripeline
