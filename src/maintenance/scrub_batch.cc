#include "maintenance/scrub_batch.h"

#include <algorithm>
#include <map>

#include "base/units.h"

namespace stripeline {
namespace {

constexpr Duration kMinBatchDelay = 1s;
// A smaller copy costs a seek all the same.
constexpr uint64_t kMinChargedBytes = 64 * kKiB;

}  // namespace

ScrubBatchChoice ChooseScrubBatch(std::span<const ExpectedCopy> candidates, const ScrubPace& pace) {
  ScrubBatchChoice choice{.is_chosen = std::vector<bool>(candidates.size())};
  std::map<DiskIndex, Duration> disk_delays;
  Duration longest_disk_delay{};
  Duration interval_delay{};
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (interval_delay >= std::max(kMinBatchDelay, longest_disk_delay)) break;
    const proto::SourceCopy& copy = candidates[index].source;
    Duration& disk_delay = disk_delays[copy.disk_index()];
    if (disk_delay >= kMinBatchDelay) continue;
    const uint64_t charged_bytes = std::max(copy.length(), kMinChargedBytes);
    disk_delay += FromSeconds(static_cast<double>(charged_bytes) / pace.disk_bytes_per_s);
    longest_disk_delay = std::max(longest_disk_delay, disk_delay);
    interval_delay += pace.copy_interval;
    choice.is_chosen[index] = true;
  }
  choice.delay = std::max(longest_disk_delay, interval_delay);
  return choice;
}

}  // namespace stripeline
