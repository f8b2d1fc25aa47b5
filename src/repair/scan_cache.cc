#include "repair/scan_cache.h"

#include <algorithm>
#include <utility>

namespace stripeline {
namespace {

// Both are multiples of a scan's duration. The maximum keeps a short scan, such as that of an
// absent file, from waiting for the long ones of its node.
constexpr int kSpacingFactor = 10;
constexpr int kMaxLifetimeFactor = 10'000;

}  // namespace

void ScanCache::Add(const std::string& copy_id, NodeId node, ByteRanges intact_ranges,
                    Duration scan_time, TimePoint now) {
  if (entries_.size() > cleanup_size_) {
    absl::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
    cleanup_size_ = 2 * entries_.size();
  }
  TimePoint& last_time = last_expiry_times_[node];
  const TimePoint expiry_time = std::min(std::max(last_time, now) + kSpacingFactor * scan_time,
                                         now + kMaxLifetimeFactor * scan_time);
  last_time = std::max(last_time, expiry_time);
  entries_[copy_id] = {.intact_ranges = std::move(intact_ranges), .expiry_time = expiry_time};
}

IntactRanges ScanCache::FindResults(const ProtectionGroup& group, TimePoint now) const {
  IntactRanges results;
  for (const proto::BlockRecord& block : group.blocks) {
    for (const proto::BlockCopy& copy : block.copies()) {
      const auto entry = entries_.find(copy.copy_id());
      if (entry == entries_.end() || entry->second.expiry_time <= now) continue;
      results[copy.copy_id()] = entry->second.intact_ranges;
    }
  }
  return results;
}

}  // namespace stripeline
