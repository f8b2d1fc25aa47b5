#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/clock.h"
#include "store/disk_backoff.h"
#include "store/disk_speed.h"

namespace stripeline {

// In order of priority. The last three are background work.
enum class IoClass : uint8_t {
  kControl,  // Identity, probes and listings.
  kCustomerRead,
  kCustomerWrite,
  kRepair,
  kArchival,
  kScrub,
};
inline constexpr size_t kIoClassCount = 6;

constexpr bool IsBackground(IoClass io_class) { return io_class >= IoClass::kRepair; }

enum class DiskOperation : uint8_t {
  kLookup,  // Opening, stat and listing, which the kernel's caches normally serve. Free.
  kRead,    // May be served by the page cache.
  kUncachedRead,
  kWrite,
  kUpdate,  // Creating, syncing, renaming or deleting: one access.
};

// One system call.
struct DiskRequest {
  IoClass io_class = IoClass::kControl;
  DiskOperation operation = DiskOperation::kLookup;
  int descriptor = -1;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  // A write whose call also sends it to the drive. The drive may hold it in its cache.
  bool is_written_back = false;
  bool starts_job = false;  // Only lookups have preceded it in its job.
  // How long the thread waited for a CPU between Start and Finish, which is not the disk's time.
  Duration cpu_wait{};
  // False if the thread never slept in that time. Copies, page faults and a hypervisor's pauses
  // then account for all of it.
  bool has_slept = true;

  // Set by the scheduler.
  TimePoint arrival_time;
  TimePoint start_time;
  Duration expected_time{};
  bool is_sequential = false;
  bool started_on_idle_disk = false;
};

// Decides when each request to one disk starts, by disk time. Reads start at once. Any other
// request starts when the disk has almost nothing in flight and no higher class is waiting, or when
// its class has waited so long that it would fall below its floor. Archival also stays within its
// share, and background work backs off from a disk that stalls while customers read. See
// docs/disk-queue.md.
//
// Does no I/O and never reads the clock. A request must stay in place from Add to Finish.
class DiskScheduler {
 public:
  // Requests overlap until this much disk time is in flight, so a hard disk gets one at a time.
  static constexpr Duration kMaxOverlapTime = 2ms;

  DiskScheduler(std::optional<DiskSpeed> declared_speed, double archival_share);

  void set_archival_share(double share) { archival_share_ = share; }

  void Add(DiskRequest& request, TimePoint now);
  // Returns `now` if the waiting request may start. Otherwise returns when to ask again, unless
  // another call changes the state first.
  TimePoint GetStartTime(const DiskRequest& request, TimePoint now) const;
  void Start(DiskRequest& request, TimePoint now);
  void Finish(const DiskRequest& request, bool has_succeeded, TimePoint now);

  // Counts the jobs that are queued or running. A background job keeps lower classes from moving
  // the disk's head between two of its requests.
  void AddJob(IoClass io_class) { ++GetState(io_class).job_count; }
  void RemoveJob(IoClass io_class) { --GetState(io_class).job_count; }

  // Returns how long a new read would wait for a disk that serves one request at a time.
  Duration EstimateReadWait(TimePoint now) const;
  // Returns the age of the oldest request in flight.
  Duration GetStallTime(TimePoint now) const;
  Duration GetBusyTime(IoClass io_class) const { return GetState(io_class).busy_time; }
  const DiskSpeed& speed() const { return meter_.speed(); }

 private:
  struct ClassState {
    size_t job_count = 0;
    TimePoint last_start_time;
    Duration busy_time{};
  };

  ClassState& GetState(IoClass io_class) { return classes_[static_cast<size_t>(io_class)]; }
  const ClassState& GetState(IoClass io_class) const {
    return classes_[static_cast<size_t>(io_class)];
  }
  TimePoint GetShareTime(const DiskRequest& request) const;
  TimePoint GetBackgroundTime() const { return std::max(backoff_end_time_, cache_drain_time_); }
  TimePoint GetOverdueTime(const DiskRequest& request) const;
  bool IsOccupied(IoClass highest_class) const;
  bool MustYield(const DiskRequest& request, TimePoint now) const;
  void ChargeArchival(const DiskRequest& request, Duration time, TimePoint now);

  DiskSpeedMeter meter_;
  DiskBackoff backoff_;
  TimePoint backoff_end_time_;
  // When a hard disk will have emptied its write cache of background writes.
  TimePoint cache_drain_time_;
  double archival_share_;
  std::array<ClassState, kIoClassCount> classes_;
  std::vector<const DiskRequest*> waiting_;    // In order of arrival.
  std::vector<const DiskRequest*> in_flight_;  // In order of start.
  TimePoint last_finish_time_;
  // Where the previous request ended.
  int head_descriptor_ = -1;
  uint64_t head_offset_ = 0;
  // When archival will have paid for its requests, by their measured and by their declared times.
  TimePoint measured_paid_time_;
  TimePoint declared_paid_time_;
};

}  // namespace stripeline
