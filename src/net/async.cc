#include "net/async.h"

#include <algorithm>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/this_coro.hpp>

namespace stripeline {
namespace {

// An escaped exception is a bug: rethrowing it here terminates the process with its message.
void TerminateOnException(const std::exception_ptr& exception) noexcept {
  if (exception) std::rethrow_exception(exception);
}

}  // namespace

void Spawn(const Executor& executor, Task<void> task) {
  asio::post(executor,
             [executor, task = std::move(task)]() mutable { SpawnNow(executor, std::move(task)); });
}

void SpawnNow(const Executor& executor, Task<void> task) {
  asio::co_spawn(executor, std::move(task), TerminateOnException);
}

Task<void> Sleep(Duration duration) { return SleepUntil(Clock::now() + duration); }

void Condition::NotifyAll() {
  while (!waiters_.empty()) NotifyOne();
}

Task<void> Condition::Wait() { co_await WaitUntil(TimePoint::max()); }

Task<void> Event::Wait() {
  if (!is_set_) co_await condition_.WaitUntil(TimePoint::max());
}

Task<bool> Event::WaitUntil(TimePoint deadline) {
  if (is_set_) co_return true;
  co_return co_await condition_.WaitUntil(deadline);
}

struct Semaphore::State {
  struct Request : boost::intrusive::list_base_hook<
                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    uint64_t units = 0;
    Event granted;
  };

  uint64_t capacity = 0;
  uint64_t available = 0;
  boost::intrusive::list<Request, boost::intrusive::constant_time_size<false>> requests;
};

Semaphore::Permit::Permit(std::shared_ptr<State> state, uint64_t units)
    : state_(std::move(state)), units_(units) {}

Semaphore::Permit& Semaphore::Permit::operator=(Permit&& other) noexcept {
  Release();
  state_ = std::move(other.state_);
  units_ = other.units_;
  return *this;
}

void Semaphore::Permit::Release() {
  const std::shared_ptr<State> state = std::exchange(state_, nullptr);
  if (!state) return;
  state->available += units_;
  while (!state->requests.empty() && state->requests.front().units <= state->available) {
    State::Request& request = state->requests.front();
    request.unlink();
    state->available -= request.units;
    request.granted.Set();
  }
}

Semaphore::Semaphore(uint64_t capacity) : state_(std::make_shared<State>()) {
  state_->capacity = capacity;
  state_->available = capacity;
}

Task<Semaphore::Permit> Semaphore::Acquire(uint64_t units) {
  if (std::optional<Permit> permit = TryAcquire(units)) co_return *std::move(permit);
  std::shared_ptr<State> state = state_;
  State::Request request;
  request.units = std::min(units, state->capacity);
  state->requests.push_back(request);
  co_await request.granted.Wait();
  co_return Permit(std::move(state), request.units);
}

std::optional<Semaphore::Permit> Semaphore::TryAcquire(uint64_t units) {
  units = std::min(units, state_->capacity);
  if (!state_->requests.empty() || units > state_->available) return std::nullopt;
  state_->available -= units;
  return Permit(state_, units);
}

Task<void> WhenAll(std::vector<Task<void>> tasks) {
  if (tasks.empty()) co_return;
  const Executor executor = co_await asio::this_coro::executor;
  size_t remaining_count = tasks.size();
  Event finished;
  for (Task<void>& task : tasks) {
    asio::co_spawn(executor, std::move(task), [&](const std::exception_ptr& exception) {
      TerminateOnException(exception);
      if (--remaining_count == 0) finished.Set();
    });
  }
  co_await finished.Wait();
}

}  // namespace stripeline
