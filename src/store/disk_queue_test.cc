#include "store/disk_queue.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <latch>

#include "net/async.h"
#include "store/file.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

class DiskQueueTest : public testing::Test {
 protected:
  absl::Status RunEmptyJob(IoClass io_class) {
    return loop_.Run(queue_.Run(io_class, [] { return absl::OkStatus(); }));
  }

  TemporaryDirectory directory_;
  EventLoop loop_;
  DiskQueue queue_{{}};
};

TEST_F(DiskQueueTest, AHungJobDelaysNoOtherClassAndItsSuccessorsCanBeRefused) {
  std::latch resumed(1);
  queue_.Post(IoClass::kArchival, [&] { resumed.wait(); });
  EXPECT_TRUE(RunEmptyJob(IoClass::kCustomerRead).ok());
  Spawn(loop_.executor(), [&]() -> Task<void> {
    co_await Sleep(10ms);
    queue_.SetUnavailable(absl::UnavailableError("hung"));
  });
  EXPECT_TRUE(absl::IsUnavailable(RunEmptyJob(IoClass::kArchival)));
  EXPECT_TRUE(absl::IsUnavailable(RunEmptyJob(IoClass::kCustomerRead)));
  EXPECT_TRUE(RunEmptyJob(IoClass::kControl).ok());
  resumed.count_down();
  queue_.SetUnavailable(absl::OkStatus());
  EXPECT_TRUE(RunEmptyJob(IoClass::kArchival).ok());
}

TEST_F(DiskQueueTest, TheCallerLeavesAnAbandonableJobThatHangs) {
  const auto resumed = std::make_shared<std::latch>(1);
  const absl::StatusOr<int> result =
      loop_.Run(queue_.RunAbandonable(IoClass::kCustomerRead, [this, resumed] {
        asio::post(loop_.executor(),
                   [this] { queue_.SetUnavailable(absl::UnavailableError("hung")); });
        resumed->wait();
        return absl::StatusOr<int>(1);
      }));
  EXPECT_EQ(result.status(), absl::UnavailableError("hung"));
  resumed->count_down();
  queue_.SetUnavailable(absl::OkStatus());
  EXPECT_EQ(
      loop_
          .Run(queue_.RunAbandonable(IoClass::kCustomerRead, [] { return absl::StatusOr<int>(2); }))
          .value(),
      2);
}

TEST_F(DiskQueueTest, RunsTheOldestTaskFirstAndItsJobsInOrder) {
  std::latch resumed(1);
  queue_.Post(IoClass::kArchival, [&] { resumed.wait(); });
  std::string order;
  const auto run_job = [&](Duration task_time, char name) {
    return queue_.Run({IoClass::kArchival, TimePoint() + task_time}, [&order, name] {
      order += name;
      return absl::OkStatus();
    });
  };
  const auto resume_queue = [&]() -> Task<absl::Status> {
    co_await Sleep(1ms);
    resumed.count_down();
    co_return absl::OkStatus();
  };
  std::vector<Task<absl::Status>> jobs;
  jobs.push_back(run_job(2s, 'c'));
  jobs.push_back(run_job(1s, 'a'));
  jobs.push_back(run_job(1s, 'b'));
  jobs.push_back(resume_queue());
  loop_.Run(WhenAll(std::move(jobs)));
  EXPECT_EQ(order, "abc");
}

TEST_F(DiskQueueTest, AFailedWriteIsAFaultButAnAbsentOrDamagedFileIsNot) {
  const auto open_file = [&](const std::filesystem::path& path, int flags) {
    return loop_.Run(
        queue_.Run(IoClass::kCustomerWrite, [&] { return File::Open(path, flags).status(); }));
  };
  std::filesystem::create_symlink("loop", directory_.path() / "loop");
  EXPECT_TRUE(absl::IsNotFound(open_file(directory_.path() / "absent", O_RDONLY)));
  EXPECT_TRUE(absl::IsDataLoss(open_file(directory_.path() / "loop", O_RDONLY)));
  EXPECT_TRUE(queue_.GetFault().ok());
  EXPECT_FALSE(open_file(directory_.path() / "absent" / "new", O_WRONLY | O_CREAT).ok());
  EXPECT_TRUE(absl::IsDataLoss(queue_.GetFault()));
}

}  // namespace
}  // namespace stripeline
