#pragma once

#include <map>
#include <set>
#include <string>

#include "maintenance/fsck.h"
#include "repair/protection_group.h"

namespace stripeline {

// Tells whether data that the records show as unreadable is so. A transient I/O error marks a copy
// as DAMAGED until repair verifies it, and gateways still read such a copy.
class MarginVerifier {
 public:
  explicit MarginVerifier(FsckContext& context) : context_(context) {}

  // As GetLossMargin, but returns 0 if DAMAGED copies that are intact make `group` readable.
  Task<int> VerifyLossMargin(ProtectionGroup group);

 private:
  Task<bool> IsCopyIntact(const proto::BlockRecord& block, const proto::BlockCopy& copy);

  FsckContext& context_;
  std::map<std::string, bool> is_intact_;  // By copy ID.
  std::set<NodeId> timed_out_nodes_;
};

}  // namespace stripeline
