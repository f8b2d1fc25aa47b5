#include "meta/batching_executor.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace stripeline {
namespace {

TEST(BatchingExecutorTest, EachFunctionRunsOnceOnThePoolBeforeItsCallReturns) {
  EventLoop loop;
  BlockingPool pool(4);
  BatchingExecutor executor(pool);
  const std::thread::id loop_thread = std::this_thread::get_id();
  const auto count_runs = [&]() -> Task<int> {
    int run_count = 0;
    co_await executor.Run([&] {
      EXPECT_NE(std::this_thread::get_id(), loop_thread);
      ++run_count;
    });
    co_return run_count;
  };
  constexpr size_t kFull = BatchingExecutor::kMaxBatchSize;
  for (const size_t call_count : {size_t{1}, kFull - 1, kFull, kFull + 1, 20 * kFull}) {
    std::vector<Task<int>> calls;
    calls.reserve(call_count);
    while (calls.size() < call_count) calls.push_back(count_runs());
    EXPECT_EQ(loop.Run(WhenAll(std::move(calls))), std::vector<int>(call_count, 1));
  }
}

TEST(BatchingExecutorTest, SlowFunctionsLeaveTheEventLoop) {
  EventLoop loop;
  BlockingPool pool(1);
  BatchingExecutor executor(pool);
  std::vector<std::thread::id> threads;
  const auto read_disk = [&] {
    threads.push_back(std::this_thread::get_id());
    std::this_thread::sleep_for(1ms);
  };
  for (int index = 0; index < 4; ++index) loop.Run(executor.Run(read_disk, /*allows_inline=*/true));
  EXPECT_EQ(threads.front(), std::this_thread::get_id());
  EXPECT_NE(threads.back(), std::this_thread::get_id());
}

}  // namespace
}  // namespace stripeline
