#include "meta/batching_executor.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <utility>
#include <vector>

namespace stripeline {
namespace {

constexpr Duration kMaxInlineRunTime = 100us;
constexpr Duration kMaxBatchRunTime = 500us;
// The cap keeps one preemption from changing the average for long.
constexpr Duration kMaxRunTimeSample = 1ms;
constexpr int kSampleDivisor = 16;

}  // namespace

struct BatchingExecutor::Batch {
  std::vector<std::function<void()>> functions;
  Event has_run;
};

Task<void> BatchingExecutor::Run(std::function<void()> function, bool allows_inline) {
  if (allows_inline && average_run_time_ <= kMaxInlineRunTime) {
    const TimePoint start_time = Clock::now();
    function();
    RecordRunTime(Clock::now() - start_time);
    co_return;
  }
  if (open_batch_ == nullptr || open_batch_->functions.size() == kMaxBatchSize ||
      std::ssize(open_batch_->functions) * average_run_time_ >= kMaxBatchRunTime) {
    open_batch_ = std::make_shared<Batch>();
  }
  const std::shared_ptr<Batch> batch = open_batch_;
  batch->functions.push_back(std::move(function));
  if (batch->functions.size() > 1) co_return co_await batch->has_run.Wait();

  // The first caller yields to the coroutines that are ready, and then runs the batch.
  co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
  if (open_batch_ == batch) open_batch_ = nullptr;
  RecordRunTime(co_await pool_.Run([&batch]() -> Duration {
    const TimePoint start_time = Clock::now();
    for (const std::function<void()>& member : batch->functions) member();
    return (Clock::now() - start_time) / std::ssize(batch->functions);
  }));
  batch->has_run.Set();
}

void BatchingExecutor::RecordRunTime(Duration run_time) {
  average_run_time_ += (std::min(run_time, kMaxRunTimeSample) - average_run_time_) / kSampleDivisor;
}

}  // namespace stripeline
