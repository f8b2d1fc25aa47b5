#pragma once

// Simulated time and processes. Everything runs on one thread, in an order that the seed decides.

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "placement/random.h"
#include "tests/simulation/coroutine.h"

namespace stripeline::simulation {

class Process;

// The event queue, the true time and the only source of randomness.
class Timeline {
 public:
  explicit Timeline(uint64_t seed) : random_(seed) {}

  TimePoint now() const { return now_; }
  // A hash of the times of all events so far.
  uint64_t trace_hash() const { return trace_hash_; }

  SeededRandom& random() { return random_; }
  bool DrawChance(double probability) { return random_.DrawFraction() < probability; }
  Duration DrawDuration(Duration minimum, Duration maximum);
  RawId DrawId() { return {.high = random_.DrawBits(), .low = random_.DrawBits()}; }
  template <typename Id>
  Id DrawId() {
    const RawId id = DrawId();
    return Id(id.high, id.low);
  }

  // Runs `action` after `delay`. With a `process`, the action waits while that is paused, and is
  // dropped if it crashes first.
  void Schedule(Duration delay, std::function<void()> action, Process* process = nullptr);

  void RunUntil(TimePoint end);

 private:
  struct Event {
    TimePoint time;
    uint64_t sequence = 0;
    Process* process = nullptr;
    uint64_t crash_count = 0;
    std::function<void()> action;

    friend bool operator>(const Event& left, const Event& right) {
      return std::pair(left.time, left.sequence) > std::pair(right.time, right.sequence);
    }
  };

  void Push(Event event);

  SeededRandom random_;
  TimePoint now_;
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  std::vector<Event> events_;  // A heap.
};

// A process with a clock of its own, which can crash, pause and be cut off.
class Process {
 public:
  // The coroutine that a timer or a Signal resumes, whichever comes first.
  using Waiter = std::shared_ptr<std::coroutine_handle<>>;

  // NOLINTBEGIN(readability-identifier-naming): the language prescribes these names.
  struct Suspension : std::suspend_always {
    void await_suspend(std::coroutine_handle<> handle);

    Process* process;
    Duration timeout;
    std::vector<Waiter>* waiters;
  };
  // NOLINTEND(readability-identifier-naming)

  explicit Process(Timeline& timeline);
  virtual ~Process() = default;

  // Restart does nothing to a running process. Call neither from one of its own coroutines.
  void Restart();
  void Crash();
  void Pause(Duration duration) { paused_until_ = timeline_.now() + duration; }

  void Spawn(Coroutine<> coroutine);
  // `duration` is on this process's clock.
  Suspension Sleep(Duration duration) { return {{}, this, duration, nullptr}; }
  Suspension SleepUntil(TimePoint time) { return Sleep(time - now()); }
  Suspension SleepBetween(Duration minimum, Duration maximum) {
    return Sleep(timeline_.DrawDuration(minimum, maximum));
  }
  void Wake(const Waiter& waiter, Duration delay = {});

  // This process's monotonic clock, which has its own origin and rate.
  TimePoint now() const;
  Timeline& timeline() const { return timeline_; }
  bool is_up() const { return is_up_; }
  uint64_t crash_count() const { return crash_count_; }
  TimePoint paused_until() const { return paused_until_; }

  // Until these true times, the network drops what the process sends or would receive.
  TimePoint cannot_send_until;
  TimePoint cannot_receive_until;

 protected:
  // Spawns the process's coroutines.
  virtual void OnStart() = 0;
  // Drops what a crash loses.
  virtual void OnCrash() {}

 private:
  Timeline& timeline_;
  Duration clock_offset_;
  double clock_rate_;
  bool is_up_ = false;
  uint64_t crash_count_ = 0;
  TimePoint paused_until_;
  std::vector<Coroutine<>> coroutines_;
  size_t next_sweep_size_ = 0;
};

// A condition variable for the coroutines of one process.
class Signal {
 public:
  explicit Signal(Process& process) : process_(&process) {}

  Process::Suspension WaitFor(Duration timeout) { return {{}, process_, timeout, &waiters_}; }
  void NotifyAll() {
    for (const Process::Waiter& waiter : std::exchange(waiters_, {})) process_->Wake(waiter);
  }

 private:
  Process* process_;
  std::vector<Process::Waiter> waiters_;
};

}  // namespace stripeline::simulation
