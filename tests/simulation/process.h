#pragma once

// Simulated time and processes. Everything runs on one thread, in an order that the seed decides.

#include <boost/asio/ts/netfwd.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/ids.h"
#include "base/status.h"
#include "net/async.h"
#include "placement/random.h"

namespace stripeline::simulation {

class Process;

// The event queue, the true time and the only source of randomness.
class Timeline {
 public:
  // A program has one timeline.
  explicit Timeline(uint64_t seed);
  static Timeline& GetInstance();

  // Returns the process whose event is running, if any.
  Process* current_process() const { return current_process_; }
  // Returns the clock of that process. Each reading takes time, so that a timed loop ends.
  TimePoint ReadClock();

  TimePoint now() const { return now_; }
  // A hash of the times of all events so far.
  uint64_t trace_hash() const { return trace_hash_; }

  SeededRandom& random() { return random_; }
  bool DrawChance(double probability) { return random_.DrawFraction() < probability; }
  Duration DrawDuration(Duration minimum, Duration maximum);

  // Runs `action` after `delay`. With a `process`, the action waits while that is paused, and is
  // dropped if it crashes first.
  void Schedule(Duration delay, std::function<void()> action, Process* process = nullptr);

  void ScheduleAt(TimePoint time, std::function<void()> action, Process* process = nullptr);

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
  Process* current_process_ = nullptr;
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  std::vector<Event> events_;  // A heap.
};

// A process with a clock of its own, which can crash, pause and be cut off.
class Process {
 public:
  explicit Process(Timeline& timeline);
  virtual ~Process();

  // Restart does nothing to a running process. Call neither from one of its own coroutines.
  void Restart();
  void Crash();
  void Pause(Duration duration) { paused_until_ = timeline_.now() + duration; }

  // Crashes and restarts in a later event.
  void ScheduleRestart();

  Executor executor() const;
  void Spawn(Task<void> task) const { stripeline::Spawn(executor(), std::move(task)); }
  // Runs `action` and everything that it makes runnable.
  void RunEvent(std::function<void()> action);
  // Runs `action` once this process's clock has passed `deadline`.
  void SetTimer(TimePoint deadline, std::function<void()> action);
  Task<void> SleepBetween(Duration minimum, Duration maximum) const {
    return Sleep(timeline_.DrawDuration(minimum, maximum));
  }
  // Runs `callback` at the next crash.
  void AddCrashCallback(std::function<void()> callback) {
    crash_callbacks_.push_back(std::move(callback));
  }

  // This process's monotonic clock, which has its own origin and rate.
  TimePoint now() const;
  void set_clock_rate(double rate) { clock_rate_ = rate; }
  Timeline& timeline() const { return timeline_; }
  bool is_up() const { return is_up_; }
  uint64_t crash_count() const { return crash_count_; }
  TimePoint paused_until() const { return paused_until_; }

  // Until these true times, the network drops what the process sends or would receive.
  TimePoint cannot_send_until;
  TimePoint cannot_receive_until;
  std::string certificate_name;  // Set for nodes only.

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
  // One for each start. A crash runs no destructor: its event loop is never polled again.
  std::vector<std::unique_ptr<asio::io_context>> event_loops_;
  std::vector<std::function<void()>> crash_callbacks_;
};

}  // namespace stripeline::simulation
