#include "store/disk_speed.h"

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "coding/checksum.h"

namespace stripeline {
namespace {

constexpr uint64_t kMinRequestBytes = 64 * kKiB;
constexpr uint64_t kUnknownDiskRequestBytes = 256 * kKiB;
// A run transfers for this many access times.
constexpr int kAccessTimesPerRun = 8;
constexpr uint64_t kMinRunBytes = 512 * kKiB;
constexpr uint64_t kMaxRunBytes = 16 * kMiB;
// With its checksums, this much payload is one request.
constexpr uint64_t kFlashRunBytes = kMaxDiskRequestBytes - (32 * kKiB);
// A long run saves nothing on a device this fast, and a short one stays in the CPU's cache.
constexpr Duration kMaxMemoryAccessTime = 50us;

constexpr size_t kMinSampleCount = 3;
constexpr size_t kMaxSampleCount = 15;
constexpr double kMaxToleratedSlowdown = 2;

uint64_t GetTransferredBytes(double bytes_per_s, Duration time, uint64_t min, uint64_t max) {
  const double bytes = std::min(bytes_per_s * ToSeconds(time), static_cast<double>(max));
  return std::max(AlignUpToChunk(static_cast<uint64_t>(bytes)), min);
}

}  // namespace

Duration DiskSpeed::EstimateTime(uint64_t bytes, bool is_sequential) const {
  const double transfer_seconds = bytes_per_s > 0 ? static_cast<double>(bytes) / bytes_per_s : 0;
  return (is_sequential ? Duration::zero() : access_time) + FromSeconds(transfer_seconds);
}

uint64_t DiskSpeed::GetRequestBytes() const {
  if (bytes_per_s == 0) return kUnknownDiskRequestBytes;
  // Flash serves reads beside a long request, and a virtual disk limits the number of requests.
  if (is_flash()) return kMaxDiskRequestBytes;
  return GetTransferredBytes(bytes_per_s, access_time, kMinRequestBytes, kMaxDiskRequestBytes);
}

uint64_t DiskSpeed::GetRunBytes() const {
  if (is_flash()) return access_time < kMaxMemoryAccessTime ? kMinRunBytes : kFlashRunBytes;
  return GetTransferredBytes(bytes_per_s, kAccessTimesPerRun * access_time, kMinRunBytes,
                             kMaxRunBytes);
}

void DiskSpeedMeter::RecentSamples::Add(double value) {
  values_.push_back(value);
  if (values_.size() > kMaxSampleCount) values_.pop_front();
}

std::optional<double> DiskSpeedMeter::RecentSamples::GetMedian() const {
  if (values_.size() < kMinSampleCount) return std::nullopt;
  std::vector<double> sorted(values_.begin(), values_.end());
  std::ranges::sort(sorted);
  return sorted[sorted.size() / 2];
}

DiskSpeedMeter::DiskSpeedMeter(std::optional<DiskSpeed> declared)
    : declared_(declared), speed_(declared.value_or(DiskSpeed{})) {}

void DiskSpeedMeter::RecordRead(uint64_t bytes, bool is_sequential, bool is_uncached,
                                Duration time) {
  // The time of a short sequential read is mostly the cost of its system call.
  if (time <= Duration::zero() || (is_sequential && bytes < kMinRequestBytes)) return;
  if (declared_) {
    slowdowns_.Add(ToSeconds(time) / ToSeconds(declared_->EstimateTime(bytes, is_sequential)));
    const double slowdown = slowdowns_.GetMedian().value_or(1);
    const double factor = slowdown > kMaxToleratedSlowdown ? slowdown : 1;
    speed_ = {.access_time = FromSeconds(ToSeconds(declared_->access_time) * factor),
              .bytes_per_s = declared_->bytes_per_s / factor};
    return;
  }
  if (!is_uncached) return;
  if (is_sequential) {
    rates_.Add(static_cast<double>(bytes) / ToSeconds(time));
  } else if (bytes < kMinRequestBytes) {
    access_seconds_.Add(ToSeconds(time));
  }
  const std::optional<double> access_seconds = access_seconds_.GetMedian();
  const std::optional<double> rate = rates_.GetMedian();
  if (access_seconds && rate) {
    speed_ = {.access_time = FromSeconds(*access_seconds), .bytes_per_s = *rate};
  }
}

}  // namespace stripeline
