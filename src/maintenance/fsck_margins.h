#pragma once

#include <map>
#include <set>
#include <string>

#include "maintenance/fsck.h"
#include "repair/protection_group.h"
#include "repair/salvage.h"

namespace stripeline {

// Tells whether data that the records show as unreadable is so. A transient I/O error marks a copy
// as DAMAGED until repair verifies it, and gateways still read such a copy.
class MarginVerifier {
 public:
  explicit MarginVerifier(FsckContext& context) : context_(context) {}

  // As GetLossMargin, but returns 0 if the intact chunks of DAMAGED copies make `group` readable.
  Task<int> VerifyLossMargin(ProtectionGroup group);

 private:
  Task<int> VerifyRecordedCopies(ProtectionGroup group);
  // Reads the records that have DAMAGED copies again. Returns whether one has changed.
  Task<bool> RefreshDamagedBlocks(ProtectionGroup& group);
  Task<bool> IsCopyIntact(const proto::BlockRecord& block, const proto::BlockCopy& copy);

  FsckContext& context_;
  std::map<std::string, bool> is_intact_;  // By copy ID.
  IntactRanges intact_ranges_;             // Of the copies that are partly intact.
  std::set<NodeId> timed_out_nodes_;
};

}  // namespace stripeline
