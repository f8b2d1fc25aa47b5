#include "store/disk_scheduler.h"

#include <algorithm>

namespace stripeline {
namespace {

// Archival may be ahead of its share by what it earns in these times: less at the start of a run,
// and 8% of a 5 s window within one. So it pauses between runs, where a customer read costs it no
// further access.
constexpr Duration kRunStartBurstTime = 150ms;
constexpr Duration kShareBurstTime = 400ms;
// The share holds for windows of this length, so a longer pause after a hang would protect nothing.
constexpr Duration kShareWindow = 5s;

// A disk that has had no customer read for this long needs no backoff.
constexpr Duration kReadIdleTime = 5s;

// The longest access to a device for which no thread sleeps.
constexpr Duration kMemoryAccessTime = 10us;

// The floor: a class is overdue after this many times the length of its request. By IoClass.
constexpr std::array<int, kIoClassCount> kMaxWaitFactors = {0, 0, 2, 4, 10, 20};

bool IsNeverDelayed(const DiskRequest& request) {
  return request.io_class <= IoClass::kCustomerRead || request.operation == DiskOperation::kLookup;
}

}  // namespace

DiskScheduler::DiskScheduler(std::optional<DiskSpeed> declared_speed, double archival_share)
    : meter_(declared_speed), archival_share_(archival_share) {}

void DiskScheduler::Add(DiskRequest& request, TimePoint now) {
  request.arrival_time = now;
  if (request.operation != DiskOperation::kLookup) {
    request.expected_time = speed().EstimateTime(request.bytes, /*is_sequential=*/false);
  }
  waiting_.push_back(&request);
}

TimePoint DiskScheduler::GetStartTime(const DiskRequest& request, TimePoint now) const {
  if (IsNeverDelayed(request)) return now;
  if (const TimePoint share_time = GetShareTime(request); now < share_time) return share_time;
  if (IsBackground(request.io_class) && now < GetBackgroundTime()) return GetBackgroundTime();
  if (const TimePoint overdue_time = GetOverdueTime(request); now < overdue_time) {
    return IsOccupied(IoClass::kControl) || MustYield(request, now) ? overdue_time : now;
  }
  return IsBackground(request.io_class) && IsOccupied(IoClass::kRepair) ? TimePoint::max() : now;
}

TimePoint DiskScheduler::GetShareTime(const DiskRequest& request) const {
  if (request.io_class != IoClass::kArchival) return request.arrival_time;
  const Duration burst_time = request.starts_job ? kRunStartBurstTime : kShareBurstTime;
  return std::max(request.arrival_time,
                  std::max(measured_paid_time_, declared_paid_time_) - burst_time);
}

TimePoint DiskScheduler::GetOverdueTime(const DiskRequest& request) const {
  return std::max(GetShareTime(request), GetState(request.io_class).last_start_time) +
         (kMaxWaitFactors[static_cast<size_t>(request.io_class)] * request.expected_time);
}

// Counts the requests of `highest_class` and of those below it.
bool DiskScheduler::IsOccupied(IoClass highest_class) const {
  Duration time{};
  for (const DiskRequest* request : in_flight_) {
    if (request->io_class >= highest_class) time += request->expected_time;
  }
  return time >= kMaxOverlapTime;
}

bool DiskScheduler::MustYield(const DiskRequest& request, TimePoint now) const {
  // Without seeks there is nothing to gain from idling the disk for a job of a higher class.
  if (speed().has_seeks()) {
    for (const IoClass other : {IoClass::kRepair, IoClass::kArchival}) {
      if (other < request.io_class && GetState(other).job_count > 0) return true;
    }
  }
  bool is_earlier = true;
  for (const DiskRequest* other : waiting_) {
    is_earlier &= other != &request;
    if (other == &request || now < GetShareTime(*other)) continue;
    if (IsBackground(other->io_class) && now < GetBackgroundTime()) continue;
    if (other->io_class < request.io_class || GetOverdueTime(*other) <= now ||
        (is_earlier && other->io_class == request.io_class)) {
      return true;
    }
  }
  return false;
}

void DiskScheduler::Start(DiskRequest& request, TimePoint now) {
  std::erase(waiting_, &request);
  request.start_time = now;
  if (request.operation != DiskOperation::kLookup) {
    request.started_on_idle_disk = std::ranges::all_of(in_flight_, [](const DiskRequest* other) {
      return other->operation == DiskOperation::kLookup;
    });
    request.is_sequential = request.bytes > 0 && request.descriptor == head_descriptor_ &&
                            request.offset == head_offset_;
    request.expected_time = speed().EstimateTime(request.bytes, request.is_sequential);
    head_descriptor_ = request.descriptor;
    head_offset_ = request.offset + request.bytes;
    GetState(request.io_class).last_start_time = now;
    if (IsBackground(request.io_class) &&
        now < GetState(IoClass::kCustomerRead).last_start_time + kReadIdleTime) {
      backoff_end_time_ = now + backoff_.GetInterval(request.bytes, request.is_sequential, now);
    }
  }
  in_flight_.push_back(&request);
}

void DiskScheduler::Finish(const DiskRequest& request, bool has_succeeded, TimePoint now) {
  std::erase(in_flight_, &request);
  if (request.operation == DiskOperation::kLookup) return;
  // Overlapping requests share the time, so the classes never add up to more than has passed.
  const Duration own_time = now - std::max(request.start_time, last_finish_time_);
  GetState(request.io_class).busy_time += own_time;
  last_finish_time_ = now;
  Duration time = std::max(now - request.start_time - request.cpu_wait, Duration::zero());
  // A drive with a write cache answers before it has written. Unless the queue waits for that, the
  // cache fills, and a customer read waits for all of it at the next sync.
  if (request.is_written_back && IsBackground(request.io_class) && speed().has_seeks()) {
    const Duration write_time = speed().EstimateTime(request.bytes, /*is_sequential=*/true);
    cache_drain_time_ = request.start_time + write_time;
    time = std::max(time, write_time);
  } else if (now - own_time < cache_drain_time_) {
    cache_drain_time_ += own_time;
  }
  if (request.io_class == IoClass::kArchival) ChargeArchival(request, time, now);
  if (!has_succeeded || request.operation >= DiskOperation::kWrite) return;
  const bool is_uncached = request.operation == DiskOperation::kUncachedRead;
  if (is_uncached && request.has_slept && speed().bytes_per_s > 0) {
    backoff_.RecordRead(speed().EstimateTime(request.bytes, /*is_sequential=*/false), time, now);
  }
  if (request.started_on_idle_disk) {
    if (!request.has_slept && !request.is_sequential) time = std::min(time, kMemoryAccessTime);
    meter_.RecordRead(request.bytes, request.is_sequential, is_uncached, time);
  }
}

// The measured time covers a disk that is slower than declared. The declared time covers one that
// answers at once and pays later, from a write cache or a provider's burst credit.
void DiskScheduler::ChargeArchival(const DiskRequest& request, Duration time, TimePoint now) {
  const auto charge = [&](TimePoint& paid_time, Duration cost) {
    paid_time =
        std::max(paid_time, request.start_time) + FromSeconds(ToSeconds(cost) / archival_share_);
    paid_time = std::min(paid_time, now + kShareWindow + kShareBurstTime);
  };
  charge(measured_paid_time_, time);
  if (const std::optional<DiskSpeed>& declared = meter_.declared()) {
    charge(declared_paid_time_, declared->EstimateTime(request.bytes, request.is_sequential));
  }
}

Duration DiskScheduler::EstimateReadWait(TimePoint now) const {
  if (!speed().has_seeks()) return {};
  Duration work{};
  Duration elapsed{};
  size_t queued_read_count = GetState(IoClass::kCustomerRead).job_count;
  for (const DiskRequest* request : in_flight_) {
    if (request->operation == DiskOperation::kLookup) continue;
    work += request->expected_time;
    elapsed = std::max(elapsed, now - std::max(request->start_time, last_finish_time_));
    if (request->io_class == IoClass::kCustomerRead && queued_read_count > 0) --queued_read_count;
  }
  // A request that is late is expected to go on for half as long again.
  return std::max(work - elapsed, elapsed / 2) +
         (static_cast<int>(queued_read_count) * speed().access_time);
}

Duration DiskScheduler::GetStallTime(TimePoint now) const {
  return in_flight_.empty() ? Duration::zero() : now - in_flight_.front()->start_time;
}

}  // namespace stripeline
