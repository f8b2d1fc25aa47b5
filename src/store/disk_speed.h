#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/clock.h"
#include "base/units.h"

namespace stripeline {

inline constexpr uint64_t kMaxDiskRequestBytes = 4 * kMiB;

// A request takes `access_time`, unless it continues the previous one, plus its bytes at
// `bytes_per_s`. Both are zero if the speed is unknown.
struct DiskSpeed {
  Duration access_time{};
  double bytes_per_s = 0;

  bool has_seeks() const { return access_time >= 2ms; }
  bool is_flash() const { return bytes_per_s > 0 && !has_seeks(); }
  Duration EstimateTime(uint64_t bytes, bool is_sequential) const;

  // The most that one system call transfers, and so what a customer read may have to wait for.
  uint64_t GetRequestBytes() const;
  // How much background work transfers, in consecutive requests, before it turns to another file.
  uint64_t GetRunBytes() const;
};

// Derives a disk's speed from the times of reads that had the disk to themselves. It takes medians,
// because a thread that waits for a CPU inflates single samples. See journal/disk-queue.md.
class DiskSpeedMeter {
 public:
  // A declared speed holds until the disk is more than twice as slow.
  explicit DiskSpeedMeter(std::optional<DiskSpeed> declared);

  // A read that the page cache may have served can only show that a declared speed is too high.
  void RecordRead(uint64_t bytes, bool is_sequential, bool is_uncached, Duration time);

  const DiskSpeed& speed() const { return speed_; }
  const std::optional<DiskSpeed>& declared() const { return declared_; }

 private:
  class RecentSamples {
   public:
    void Add(double value);
    // Returns nullopt while there are too few.
    std::optional<double> GetMedian() const;

   private:
    std::deque<double> values_;
  };

  const std::optional<DiskSpeed> declared_;
  DiskSpeed speed_;
  RecentSamples slowdowns_;
  RecentSamples access_seconds_;
  RecentSamples rates_;
};

}  // namespace stripeline
