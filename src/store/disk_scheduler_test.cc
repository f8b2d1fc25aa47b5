#include "store/disk_scheduler.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <list>
#include <map>

namespace stripeline {
namespace {

constexpr DiskSpeed kHardDisk = {.access_time = 8ms, .bytes_per_s = 200e6};
constexpr DiskSpeed kFlash = {.access_time = 100us, .bytes_per_s = 2e9};

// Threads that each issue one request after another, to a disk that serves them in order.
class DiskSimulation {
 public:
  DiskSimulation(DiskSpeed actual, std::optional<DiskSpeed> declared, double archival_share)
      : actual_(actual), scheduler_(declared, archival_share) {}

  void AddThread(IoClass io_class, DiskOperation operation, uint64_t bytes) {
    DiskRequest& request = requests_.emplace_back(DiskRequest{
        .io_class = io_class, .operation = operation, .descriptor = next_file_++, .bytes = bytes});
    scheduler_.AddJob(io_class);
    scheduler_.Add(request, now_);
    waiting_.push_back(&request);
  }

  // Returns the fraction of `duration` for which the disk served each class.
  std::map<IoClass, double> Run(Duration duration) {
    std::map<IoClass, double> fractions;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += kStep) {
      if (!in_flight_.empty() && now_ >= service_start_ + GetServiceTime(*in_flight_.front())) {
        FinishRequest();
      }
      waiting_.remove_if([&](DiskRequest* request) {
        if (scheduler_.GetStartTime(*request, now_) > now_) return false;
        scheduler_.Start(*request, now_);
        if (in_flight_.empty()) service_start_ = now_;
        in_flight_.push_back(request);
        return true;
      });
      max_background_count_ = std::max(
          max_background_count_, std::ranges::count_if(in_flight_, [](const DiskRequest* request) {
            return IsBackground(request->io_class);
          }));
      if (in_flight_.empty()) continue;
      fractions[in_flight_.front()->io_class] += ToSeconds(kStep) / ToSeconds(duration);
    }
    return fractions;
  }

  const DiskScheduler& scheduler() const { return scheduler_; }
  TimePoint now() const { return now_; }
  ptrdiff_t max_background_count() const { return max_background_count_; }
  size_t in_flight_count() const { return in_flight_.size(); }

 private:
  static constexpr Duration kStep = 50us;

  Duration GetServiceTime(const DiskRequest& request) const {
    return actual_.EstimateTime(request.bytes, request.is_sequential);
  }

  void FinishRequest() {
    DiskRequest& request = *in_flight_.front();
    in_flight_.pop_front();
    service_start_ = now_;
    scheduler_.Finish(request, /*has_succeeded=*/true, now_);
    if (IsBackground(request.io_class)) request.offset += request.bytes;
    scheduler_.Add(request, now_);
    waiting_.push_back(&request);
  }

  const DiskSpeed actual_;
  DiskScheduler scheduler_;
  TimePoint now_ = TimePoint() + 1h;
  TimePoint service_start_;
  int next_file_ = 0;
  std::deque<DiskRequest> requests_;
  std::list<DiskRequest*> waiting_;
  std::deque<DiskRequest*> in_flight_;
  ptrdiff_t max_background_count_ = 0;
};

TEST(DiskSchedulerTest, ArchivalGetsItsShareAndAtMostATenthMoreInAnyWindow) {
  const DiskSpeed slow = {.access_time = 24ms, .bytes_per_s = 70e6};
  for (const DiskSpeed& actual : {kHardDisk, slow, kFlash}) {
    for (const DiskOperation operation : {DiskOperation::kUncachedRead, DiskOperation::kUpdate}) {
      DiskSimulation disk(actual,
                          actual.access_time > 1ms ? std::optional(kHardDisk) : std::nullopt, 0.3);
      disk.AddThread(IoClass::kArchival, operation,
                     operation == DiskOperation::kUpdate ? 0 : 1'000'000);
      EXPECT_LE(disk.Run(5s)[IoClass::kArchival], 0.33);
      EXPECT_NEAR(disk.Run(5s)[IoClass::kArchival], 0.3, 0.01);
    }
  }
}

TEST(DiskSchedulerTest, ADiskThatAnswersAtOnceIsChargedItsDeclaredTime) {
  DiskSimulation disk(kFlash, kHardDisk, 0.5);
  disk.AddThread(IoClass::kArchival, DiskOperation::kUncachedRead, 1'000'000);
  EXPECT_NEAR(disk.Run(10s)[IoClass::kArchival], 0.05, 0.005);
}

TEST(DiskSchedulerTest, ASaturatedDiskServesClassesInOrderAndStarvesNone) {
  DiskSimulation disk(kHardDisk, kHardDisk, 1);
  for (const IoClass io_class : {IoClass::kScrub, IoClass::kArchival, IoClass::kRepair}) {
    disk.AddThread(io_class, DiskOperation::kUncachedRead, 1'600'000);
  }
  EXPECT_GT(disk.Run(10s)[IoClass::kRepair], 0.8);

  disk.AddThread(IoClass::kCustomerWrite, DiskOperation::kUpdate, 0);
  for (int count = 0; count < 4; ++count) {
    disk.AddThread(IoClass::kCustomerRead, DiskOperation::kRead, 100'000);
  }
  std::map<IoClass, double> fractions = disk.Run(20s);
  EXPECT_GT(fractions[IoClass::kCustomerRead], 0.5);
  EXPECT_GT(fractions[IoClass::kCustomerWrite], 0.1);
  EXPECT_GT(fractions[IoClass::kRepair], 0.1);
  EXPECT_GT(fractions[IoClass::kArchival], 0.06);
  EXPECT_GT(fractions[IoClass::kScrub], 0.03);
  EXPECT_EQ(disk.max_background_count(), 1);
}

TEST(DiskSchedulerTest, WritesOverlapOnFlashButNotOnAHardDisk) {
  for (const auto& [speed, expected_count] : {std::pair(kFlash, 6), std::pair(kHardDisk, 1)}) {
    DiskSimulation disk(speed, speed, 1);
    for (int count = 0; count < 6; ++count) {
      disk.AddThread(IoClass::kCustomerWrite, DiskOperation::kUpdate, 0);
    }
    disk.Run(50us);
    EXPECT_EQ(disk.in_flight_count(), expected_count);
  }
}

TEST(DiskSchedulerTest, BackgroundWritesNeverOutrunAHardDiskWithAWriteCache) {
  constexpr uint64_t kBytes = 1'600'000;  // 8 ms on the platter.
  for (const DiskSpeed& speed : {kHardDisk, kFlash}) {
    DiskScheduler scheduler(speed, 1);
    const TimePoint start = TimePoint() + 1h;
    DiskRequest write{.io_class = IoClass::kRepair,
                      .operation = DiskOperation::kWrite,
                      .bytes = kBytes,
                      .is_written_back = true};
    scheduler.Add(write, start);
    scheduler.Start(write, start);
    scheduler.Finish(write, /*has_succeeded=*/true, start + 1ms);
    scheduler.Add(write, start + 1ms);
    EXPECT_EQ(scheduler.GetStartTime(write, start + 1ms) - start, speed.has_seeks() ? 8ms : 1ms);

    DiskRequest read{.io_class = IoClass::kCustomerRead, .operation = DiskOperation::kRead};
    scheduler.Add(read, start + 2ms);
    ASSERT_EQ(scheduler.GetStartTime(read, start + 2ms), start + 2ms);
    scheduler.Start(read, start + 2ms);
    scheduler.Finish(read, /*has_succeeded=*/true, start + 12ms);
    EXPECT_EQ(scheduler.GetStartTime(write, start + 12ms) - start, speed.has_seeks() ? 18ms : 12ms);
  }
}

TEST(DiskSchedulerTest, ReportsTheWaitOfAReadAndAStall) {
  DiskSimulation disk({.access_time = 1h}, kHardDisk, 1);
  EXPECT_EQ(disk.scheduler().EstimateReadWait(disk.now()), 0s);
  disk.AddThread(IoClass::kArchival, DiskOperation::kUpdate, 0);
  disk.Run(2ms);
  EXPECT_EQ(disk.scheduler().EstimateReadWait(disk.now()), 6ms);
  disk.Run(998ms);
  EXPECT_EQ(disk.scheduler().EstimateReadWait(disk.now()), 500ms);
  EXPECT_EQ(disk.scheduler().GetStallTime(disk.now()), 1s);
}

// Returns how long a background read waits after one that stalled and one that did not.
Duration GetWaitAfterStall(Duration cpu_wait, Duration pause, bool has_customer_read,
                           bool has_slept = true) {
  DiskScheduler scheduler(kFlash, 1);
  TimePoint now = TimePoint() + 1h;
  const DiskRequest read{.io_class = IoClass::kArchival,
                         .operation = DiskOperation::kUncachedRead,
                         .descriptor = 1,
                         .bytes = 2'000'000};
  const auto run_request = [&](DiskRequest request, Duration time) {
    scheduler.Add(request, now);
    scheduler.Start(request, now);
    now += time;
    scheduler.Finish(request, /*has_succeeded=*/true, now);
  };
  DiskRequest stalled = read;
  stalled.cpu_wait = cpu_wait;
  stalled.has_slept = has_slept;
  run_request(stalled, 200ms);
  now += pause;
  if (has_customer_read) {
    run_request({.io_class = IoClass::kCustomerRead, .operation = DiskOperation::kRead}, 1ms);
  }
  run_request(read, 1ms);
  DiskRequest next = read;
  scheduler.Add(next, now);
  return scheduler.GetStartTime(next, now) - now;
}

TEST(DiskSchedulerTest, BacksOffOnlyAfterARecentStallOfADiskThatCustomersRead) {
  EXPECT_GT(GetWaitAfterStall(/*cpu_wait=*/0s, /*pause=*/0s, /*has_customer_read=*/true), 30ms);
  EXPECT_EQ(GetWaitAfterStall(0s, 0s, false), 0s);
  EXPECT_EQ(GetWaitAfterStall(199ms, 0s, true), 0s);
  EXPECT_EQ(GetWaitAfterStall(0s, 5min, true), 0s);
  EXPECT_EQ(GetWaitAfterStall(0s, 0s, true, /*has_slept=*/false), 0s);
}

TEST(DiskSchedulerTest, PageFaultsDoNotLengthenTheRunsOfADeviceInMemory) {
  const auto measure_run_bytes = [](bool has_slept) {
    DiskScheduler scheduler(std::nullopt, 1);
    TimePoint now;
    for (int index = 0; index < 10; ++index) {
      const bool is_first = index % 2 == 0;
      DiskRequest request{.io_class = IoClass::kArchival,
                          .operation = DiskOperation::kUncachedRead,
                          .descriptor = index / 2,
                          .offset = is_first ? 0 : 16 * kKiB,
                          .bytes = is_first ? 16 * kKiB : 512 * kKiB,
                          .has_slept = has_slept};
      scheduler.Add(request, now);
      scheduler.Start(request, now);
      scheduler.Finish(request, /*has_succeeded=*/true, now += 300us);
    }
    EXPECT_TRUE(scheduler.speed().is_flash());
    return scheduler.speed().GetRunBytes();
  };
  EXPECT_EQ(measure_run_bytes(/*has_slept=*/false), 512 * kKiB);
  EXPECT_GT(measure_run_bytes(/*has_slept=*/true), 3 * kMiB);
}

TEST(DiskSpeedMeterTest, MeasuresUncachedReadsAndIgnoresOutliers) {
  DiskSpeedMeter meter(std::nullopt);
  for (int count = 0; count < 30; ++count) {
    const Duration delay = count % 4 == 0 ? 500ms : 0ms;
    meter.RecordRead(16'384, /*is_sequential=*/false, /*is_uncached=*/true, 8ms + delay);
    meter.RecordRead(1'000'000, /*is_sequential=*/true, /*is_uncached=*/true, 5ms + delay);
    meter.RecordRead(16'384, /*is_sequential=*/false, /*is_uncached=*/false, 10us);
  }
  EXPECT_NEAR(ToSeconds(meter.speed().access_time), 0.008, 1e-6);
  EXPECT_NEAR(meter.speed().bytes_per_s, 200e6, 1);
}

TEST(DiskSpeedMeterTest, ADeclaredSpeedHoldsUnlessTheDiskIsFarSlower) {
  DiskSpeedMeter meter(kHardDisk);
  for (const auto& [time, expected_rate] :
       {std::pair(1ms, 200e6), std::pair(100ms, 20e6), std::pair(15ms, 200e6)}) {
    for (int count = 0; count < 10; ++count) {
      meter.RecordRead(400'000, /*is_sequential=*/false, /*is_uncached=*/false, time);
    }
    EXPECT_NEAR(meter.speed().bytes_per_s, expected_rate, 1e3);
  }
}

TEST(DiskSchedulerTest, HungRequestDelaysArchivalByOneWindowAtMost) {
  DiskScheduler scheduler(std::nullopt, /*archival_share=*/0.05);
  TimePoint now = TimePoint() + 1h;
  DiskRequest request{.io_class = IoClass::kArchival, .operation = DiskOperation::kUpdate};
  scheduler.Add(request, now);
  scheduler.Start(request, now);
  now += 12s;
  scheduler.Finish(request, /*has_succeeded=*/true, now);
  scheduler.Add(request, now);
  EXPECT_EQ(scheduler.GetStartTime(request, now), now + 5s);
}

}  // namespace
}  // namespace stripeline
