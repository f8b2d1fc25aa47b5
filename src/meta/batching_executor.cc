#include "meta/batching_executor.h"

#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <utility>
#include <vector>

namespace stripeline {

struct BatchingExecutor::Batch {
  std::vector<std::function<void()>> functions;
  Event has_run;
};

Task<void> BatchingExecutor::Run(std::function<void()> function) {
  if (open_batch_ == nullptr || open_batch_->functions.size() == kMaxBatchSize) {
    open_batch_ = std::make_shared<Batch>();
  }
  const std::shared_ptr<Batch> batch = open_batch_;
  batch->functions.push_back(std::move(function));
  if (batch->functions.size() > 1) co_return co_await batch->has_run.Wait();

  // The first caller yields to the coroutines that are ready, and then runs the batch.
  co_await asio::post(co_await asio::this_coro::executor, asio::use_awaitable);
  if (open_batch_ == batch) open_batch_ = nullptr;
  co_await pool_.Run([&batch] {
    for (const std::function<void()>& member : batch->functions) member();
  });
  batch->has_run.Set();
}

}  // namespace stripeline
