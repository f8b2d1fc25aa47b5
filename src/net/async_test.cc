#include "net/async.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <thread>

namespace stripeline {
namespace {

Task<void> RecordAcquisition(Semaphore& semaphore, int units, std::vector<int>& order) {
  const Semaphore::Permit permit = co_await semaphore.Acquire(units);
  order.push_back(units);
  co_await Sleep(1ms);
}

TEST(SemaphoreTest, SmallRequestDoesNotOvertakeLargeOne) {
  EventLoop loop;
  Semaphore semaphore(4);
  std::vector<int> order;
  std::vector<Task<void>> tasks;
  for (const int units : {3, 9, 1}) tasks.push_back(RecordAcquisition(semaphore, units, order));
  loop.Run(WhenAll(std::move(tasks)));
  EXPECT_THAT(order, testing::ElementsAre(3, 9, 1));
  EXPECT_TRUE(semaphore.TryAcquire(4).has_value());
}

TEST(EventTest, WaitReportsTimeoutOrSet) {
  EventLoop loop;
  Event event;
  EXPECT_FALSE(loop.Run(event.WaitFor(1ms)));
  Spawn(loop.executor(), [&]() -> Task<void> {
    co_await Sleep(1ms);
    event.Set();
  });
  EXPECT_TRUE(loop.Run(event.WaitFor(1h)));
  EXPECT_TRUE(loop.Run(event.WaitFor(0s)));
}

TEST(BlockingPoolTest, RunsFunctionOnAnotherThreadAndResumesOnTheLoop) {
  EventLoop loop;
  BlockingPool pool(1);
  const auto get_thread_ids = [&]() -> Task<std::pair<std::thread::id, std::thread::id>> {
    const std::thread::id worker = co_await pool.Run([] { return std::this_thread::get_id(); });
    co_return std::pair(worker, std::this_thread::get_id());
  };
  const auto [worker, resumed] = loop.Run(get_thread_ids());
  EXPECT_NE(worker, std::this_thread::get_id());
  EXPECT_EQ(resumed, std::this_thread::get_id());
}

}  // namespace
}  // namespace stripeline
