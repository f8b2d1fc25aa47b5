#include "tests/simulation/process.h"

#include <algorithm>

namespace stripeline::simulation {
namespace {

// Two clocks differ by less than the 1% that the leases allow for.
constexpr double kMaxClockRateError = 0.004;

}  // namespace

Duration Timeline::DrawDuration(Duration minimum, Duration maximum) {
  return minimum + FromSeconds(random_.DrawFraction() * ToSeconds(maximum - minimum));
}

void Timeline::Schedule(Duration delay, std::function<void()> action, Process* process) {
  Push({.time = now_ + std::max(delay, Duration::zero()),
        .process = process,
        .crash_count = process != nullptr ? process->crash_count() : 0,
        .action = std::move(action)});
}

void Timeline::Push(Event event) {
  event.sequence = next_sequence_++;
  events_.push_back(std::move(event));
  std::ranges::push_heap(events_, std::greater<>());
}

void Timeline::RunUntil(TimePoint end) {
  while (!events_.empty() && events_.front().time <= end) {
    std::ranges::pop_heap(events_, std::greater<>());
    Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    const Process* process = event.process;
    if (process != nullptr && (!process->is_up() || process->crash_count() != event.crash_count)) {
      continue;
    }
    if (process != nullptr && now_ < process->paused_until()) {
      event.time = process->paused_until();
      Push(std::move(event));
      continue;
    }
    trace_hash_ = MixBits(trace_hash_ ^ static_cast<uint64_t>(now_.time_since_epoch().count()));
    event.action();
  }
  now_ = end;
}

Process::Process(Timeline& timeline)
    : timeline_(timeline),
      clock_offset_(timeline.DrawDuration(1h, 1000h)),
      clock_rate_(1 + (kMaxClockRateError * ((2 * timeline.random().DrawFraction()) - 1))) {}

void Process::Restart() {
  if (is_up_) return;
  is_up_ = true;
  ++crash_count_;  // Drops what was sent to the process while it was down.
  OnStart();
}

void Process::Crash() {
  if (!is_up_) return;
  is_up_ = false;
  paused_until_ = {};
  coroutines_.clear();
  OnCrash();
}

void Process::Spawn(Coroutine<> coroutine) {
  if (coroutines_.size() >= next_sweep_size_) {
    std::erase_if(coroutines_, [](const Coroutine<>& entry) { return entry.handle().done(); });
    next_sweep_size_ = (2 * coroutines_.size()) + 1;
  }
  timeline_.Schedule({}, [handle = coroutine.handle()] { handle.resume(); }, this);
  coroutines_.push_back(std::move(coroutine));
}

void Process::Wake(const Waiter& waiter, Duration delay) {
  const auto resume = [waiter] {
    if (const auto handle = std::exchange(*waiter, {})) handle.resume();
  };
  // Rounds up, so that the clock has passed the deadline.
  timeline_.Schedule(FromSeconds(ToSeconds(delay) / clock_rate_) + 1us, resume, this);
}

TimePoint Process::now() const {
  return TimePoint(clock_offset_ +
                   FromSeconds(clock_rate_ * ToSeconds(timeline_.now().time_since_epoch())));
}

void Process::Suspension::await_suspend(std::coroutine_handle<> handle) {
  const auto waiter = std::make_shared<std::coroutine_handle<>>(handle);
  if (waiters != nullptr) waiters->push_back(waiter);
  process->Wake(waiter, timeout);
}

}  // namespace stripeline::simulation
