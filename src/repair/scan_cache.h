#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <string>

#include "base/clock.h"
#include "repair/protection_group.h"
#include "repair/salvage.h"

namespace stripeline {

// The results of scans of damaged copies, so that the retries of a group that cannot be repaired do
// not read its copies each time. A result expires, since a read error may be transient. The expiry
// times of a node's results are spaced so that repeated scans take about a tenth of its time.
class ScanCache {
 public:
  void Add(const std::string& copy_id, NodeId node, ByteRanges intact_ranges, Duration scan_time,
           TimePoint now);
  void Remove(const std::string& copy_id) { entries_.erase(copy_id); }

  // Returns the unexpired results for the copies of `group`.
  IntactRanges FindResults(const ProtectionGroup& group, TimePoint now) const;

 private:
  struct Entry {
    ByteRanges intact_ranges;
    TimePoint expiry_time;
  };

  absl::flat_hash_map<std::string, Entry> entries_;
  absl::flat_hash_map<NodeId, TimePoint> last_expiry_times_;
  size_t cleanup_size_ = 0;  // Expired entries are removed when `entries_` exceeds it.
};

}  // namespace stripeline
