// The part of net/async.h that uses timers and threads. tests/simulation links its own.

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <thread>

#include "net/async.h"

namespace stripeline {

Task<void> SleepUntil(TimePoint deadline) {
  asio::steady_timer timer(co_await asio::this_coro::executor, deadline);
  co_await timer.async_wait(asio::use_awaitable);
}

struct Condition::Waiter : Hook {
  Waiter(const Executor& executor, TimePoint deadline) : timer(executor, deadline) {}

  asio::steady_timer timer;
  bool is_notified = false;
};

void Condition::NotifyOne() {
  if (waiters_.empty()) return;
  auto& waiter = static_cast<Waiter&>(waiters_.front());
  waiter.unlink();
  waiter.is_notified = true;
  waiter.timer.cancel();
}

Task<bool> Condition::WaitUntil(TimePoint deadline) {
  Waiter waiter(co_await asio::this_coro::executor, deadline);
  waiters_.push_back(waiter);
  boost::system::error_code ignored;
  co_await waiter.timer.async_wait(asio::redirect_error(asio::use_awaitable, ignored));
  co_return waiter.is_notified;
}

struct BlockingPool::Threads : asio::thread_pool {
  using asio::thread_pool::thread_pool;
};

BlockingPool::BlockingPool(int thread_count) : threads_(std::make_unique<Threads>(thread_count)) {}

BlockingPool::~BlockingPool() { threads_->join(); }

Task<void> BlockingPool::Execute(std::function<void()> function) {
  const Executor executor = co_await asio::this_coro::executor;
  const auto submit = [&](auto resume) {
    asio::post(*threads_, [&function, executor, resume = std::move(resume)]() mutable {
      function();
      asio::post(executor, std::move(resume));
    });
  };
  co_await asio::async_initiate<decltype(asio::use_awaitable), void()>(submit, asio::use_awaitable);
}

struct EventLoop::Context {
  asio::io_context io{1};
  // Keeps the loop running while its only work is on a BlockingPool.
  asio::executor_work_guard<asio::io_context::executor_type> work{io.get_executor()};
};

EventLoop::EventLoop() : context_(std::make_unique<Context>()) {}

EventLoop::~EventLoop() = default;

Executor EventLoop::executor() const { return context_->io.get_executor(); }

void EventLoop::Run(Task<void> task) {
  context_->io.restart();
  const auto run_and_stop = [&]() -> Task<void> {
    co_await std::move(task);
    context_->io.stop();
  };
  SpawnNow(executor(), run_and_stop());
  context_->io.run();
}

void SpawnOnNewThread(std::function<Task<void>()> function) {
  std::thread([function = std::move(function)] { EventLoop().Run(function()); }).detach();
}

}  // namespace stripeline
