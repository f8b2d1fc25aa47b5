#pragma once

// Coroutine utilities. Except for BlockingPool, an object is used from one event loop only.

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

#include "base/clock.h"
#include "net/task.h"

namespace stripeline {

// Runs `task` in the background. It starts after the caller suspends or returns.
void Spawn(const Executor& executor, Task<void> task);

// As above for a coroutine lambda, which is kept alive, with its captures, until it finishes.
template <std::invocable Function>
void Spawn(const Executor& executor, Function function) {
  Spawn(executor, [](Function owned) -> Task<void> { co_await owned(); }(std::move(function)));
}

// As Spawn, but `task` runs until its first suspension inside this call, which saves a turn of the
// event loop. Call it from the loop of `executor`.
void SpawnNow(const Executor& executor, Task<void> task);

// Runs `function` on the event loop of a new, detached thread.
void SpawnOnNewThread(std::function<Task<void>()> function);

Task<void> Sleep(Duration duration);
Task<void> SleepUntil(TimePoint deadline);

// A condition variable for coroutines. A waiter does not touch it after being woken, so it may be
// destroyed right after NotifyAll.
class Condition {
 public:
  Condition() = default;
  Condition(const Condition&) = delete;
  Condition& operator=(const Condition&) = delete;

  void NotifyOne();
  void NotifyAll();
  Task<void> Wait();
  // Return false on timeout.
  Task<bool> WaitUntil(TimePoint deadline);
  Task<bool> WaitFor(Duration timeout) { return WaitUntil(Clock::now() + timeout); }

 private:
  using Hook =
      boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Waiter;

  boost::intrusive::list<Hook, boost::intrusive::constant_time_size<false>> waiters_;
};

// A flag that coroutines can wait for. It stays set until Reset.
class Event {
 public:
  void Set() {
    is_set_ = true;
    condition_.NotifyAll();
  }
  void Reset() { is_set_ = false; }
  bool is_set() const { return is_set_; }

  Task<void> Wait();
  // Return false on timeout.
  Task<bool> WaitUntil(TimePoint deadline);
  Task<bool> WaitFor(Duration timeout) { return WaitUntil(Clock::now() + timeout); }

 private:
  bool is_set_ = false;
  Condition condition_;
};

// Bounds concurrency or memory. Requests are served in order of arrival.
class Semaphore {
  struct State;

 public:
  // Returns its units when destroyed. It may outlive the semaphore.
  class Permit {
   public:
    Permit() = default;
    Permit(Permit&& other) noexcept = default;
    Permit& operator=(Permit&& other) noexcept;
    ~Permit() { Release(); }
    void Release();

   private:
    friend class Semaphore;
    Permit(std::shared_ptr<State> state, uint64_t units);

    std::shared_ptr<State> state_;
    uint64_t units_ = 0;
  };

  explicit Semaphore(uint64_t capacity);

  // A request for more than the capacity takes the whole capacity.
  Task<Permit> Acquire(uint64_t units = 1);
  std::optional<Permit> TryAcquire(uint64_t units = 1);

 private:
  std::shared_ptr<State> state_;
};

// Runs `tasks` concurrently and waits for all of them.
Task<void> WhenAll(std::vector<Task<void>> tasks);

// As above, returning the results in order.
template <typename Result>
Task<std::vector<Result>> WhenAll(std::vector<Task<Result>> tasks) {
  const auto store = [](Task<Result> task, std::optional<Result>* slot) -> Task<void> {
    slot->emplace(co_await std::move(task));
  };
  std::vector<std::optional<Result>> slots(tasks.size());
  std::vector<Task<void>> storing;
  storing.reserve(tasks.size());
  for (size_t index = 0; index < tasks.size(); ++index) {
    storing.push_back(store(std::move(tasks[index]), &slots[index]));
  }
  co_await WhenAll(std::move(storing));
  std::vector<Result> results;
  results.reserve(slots.size());
  for (auto& slot : slots) results.push_back(*std::move(slot));
  co_return results;
}

// Threads for disk I/O and long computations. Thread-safe.
class BlockingPool {
 public:
  explicit BlockingPool(int thread_count);
  // Waits for running functions.
  ~BlockingPool();

  // Runs `function` on the pool and resumes the caller on its own event loop with the result.
  template <std::invocable Function, typename Result = std::invoke_result_t<Function>>
  Task<Result> Run(Function function) {
    if constexpr (std::is_void_v<Result>) {
      co_await Execute(std::ref(function));
    } else {
      std::optional<Result> result;
      co_await Execute([&] { result.emplace(function()); });
      co_return *std::move(result);
    }
  }

 private:
  struct Threads;

  Task<void> Execute(std::function<void()> function);

  std::unique_ptr<Threads> threads_;
};

// A single-threaded event loop.
class EventLoop {
 public:
  EventLoop();
  // Destroys the frames of unfinished tasks.
  ~EventLoop();

  Executor executor() const;

  // Runs the loop on this thread until `task` finishes. Other tasks stay suspended until the next
  // call.
  void Run(Task<void> task);

  template <typename Result>
  Result Run(Task<Result> task) {
    std::optional<Result> result;
    Run([](Task<Result> owned, std::optional<Result>* slot) -> Task<void> {
      slot->emplace(co_await std::move(owned));
    }(std::move(task), &result));
    return *std::move(result);
  }

 private:
  struct Context;
  std::unique_ptr<Context> context_;
};

}  // namespace stripeline
