#include "tests/simulation/process.h"

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

namespace stripeline::simulation {
namespace {

// Two clocks differ by less than the 1% that the leases allow for.
constexpr double kMaxClockRateError = 0.004;
constexpr Duration kClockReadDuration = 100ns;

Timeline* instance = nullptr;

}  // namespace

Timeline::Timeline(uint64_t seed) : random_(seed) { instance = this; }

Timeline& Timeline::GetInstance() { return *instance; }

TimePoint Timeline::ReadClock() {
  now_ += kClockReadDuration;
  return current_process_ != nullptr ? current_process_->now() : now_;
}

Duration Timeline::DrawDuration(Duration minimum, Duration maximum) {
  return minimum + FromSeconds(random_.DrawFraction() * ToSeconds(maximum - minimum));
}

void Timeline::Schedule(Duration delay, std::function<void()> action, Process* process) {
  ScheduleAt(now_ + std::max(delay, Duration::zero()), std::move(action), process);
}

void Timeline::ScheduleAt(TimePoint time, std::function<void()> action, Process* process) {
  Push({.time = time,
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
    now_ = std::max(now_, event.time);
    Process* process = event.process;
    if (process != nullptr && (!process->is_up() || process->crash_count() != event.crash_count)) {
      continue;
    }
    if (process != nullptr && event.time < process->paused_until()) {
      event.time = process->paused_until();
      Push(std::move(event));
      continue;
    }
    trace_hash_ = MixBits(trace_hash_ ^ static_cast<uint64_t>(now_.time_since_epoch().count()));
    current_process_ = process;
    if (process != nullptr) {
      process->RunEvent(std::move(event.action));
    } else {
      event.action();
    }
    current_process_ = nullptr;
  }
  now_ = std::max(now_, end);
}

Process::Process(Timeline& timeline)
    : timeline_(timeline),
      clock_offset_(timeline.DrawDuration(1h, 1000h)),
      clock_rate_(1 + (kMaxClockRateError * ((2 * timeline.random().DrawFraction()) - 1))) {}

Process::~Process() = default;

void Process::Restart() {
  if (is_up_) return;
  is_up_ = true;
  ++crash_count_;  // Drops what was sent to the process while it was down.
  event_loops_.push_back(std::make_unique<asio::io_context>(1));
  timeline_.Schedule({}, [this] { OnStart(); }, this);
}

void Process::Crash() {
  if (!is_up_) return;
  is_up_ = false;
  paused_until_ = {};
  for (const auto& callback : std::exchange(crash_callbacks_, {})) callback();
  OnCrash();
}

void Process::ScheduleRestart() {
  timeline_.Schedule({}, [this] {
    Crash();
    Restart();
  });
}

Executor Process::executor() const { return event_loops_.back()->get_executor(); }

void Process::RunEvent(std::function<void()> action) {
  asio::io_context& loop = *event_loops_.back();
  asio::post(loop, std::move(action));
  loop.restart();
  loop.poll();
}

void Process::SetTimer(TimePoint deadline, std::function<void()> action) {
  const Duration delay = std::clamp(deadline, now(), now() + 24h) - now();
  // Rounds up, so that the clock has passed the deadline.
  timeline_.Schedule(FromSeconds(ToSeconds(delay) / clock_rate_) + 1us, std::move(action), this);
}

TimePoint Process::now() const {
  return TimePoint(clock_offset_ +
                   FromSeconds(clock_rate_ * ToSeconds(timeline_.now().time_since_epoch())));
}

}  // namespace stripeline::simulation
