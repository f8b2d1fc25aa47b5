#include "dispatch/disk_backlog.h"

#include <algorithm>

namespace stripeline {
namespace {

// A task that has waited less says nothing about a queue that could cause a timeout.
constexpr Duration kMinDiskTime = 1s;
// Tasks that were sent within this time may reach the disk in any order.
constexpr Duration kOrderTolerance = 2s;

}  // namespace

void DiskBacklog::RecordTaskEnd(NodeId node, TimePoint sent_at, Duration disk_time, TimePoint now) {
  if (disk_time < kMinDiskTime) return;
  std::deque<TaskEnd>& ends = task_ends_[node];
  ends.push_back({.sent_at = sent_at, .ended_at = now});
  while (ends.front().ended_at < now - kRetentionTime) ends.pop_front();
}

TimePoint DiskBacklog::GetAdvanceTime(NodeId node, TimePoint sent_at) const {
  const auto ends = task_ends_.find(node);
  if (ends == task_ends_.end()) return TimePoint::min();
  const auto latest =
      std::find_if(ends->second.rbegin(), ends->second.rend(),
                   [&](const TaskEnd& end) { return end.sent_at <= sent_at + kOrderTolerance; });
  return latest == ends->second.rend() ? TimePoint::min() : latest->ended_at;
}

}  // namespace stripeline
