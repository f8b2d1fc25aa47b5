// Replaces the clocks, timers, threads and random IDs of the product.

#include <openssl/rand.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "archiver/process_restart.h"
#include "dispatch/trace_points.h"
#include "monitoring/status_page.h"
#include "net/http_client.h"
#include "tests/simulation/lease_invariants.h"
#include "tests/simulation/process.h"

namespace stripeline {
namespace {

using simulation::Process;
using simulation::Timeline;

constexpr int64_t kStartUnixMs = 1'800'000'000'000;
constexpr Duration kMaxBlockingCallDuration = 3ms;

Process& GetCurrentProcess() { return *Timeline::GetInstance().current_process(); }

}  // namespace

// ---- base/clock.cc ----

int64_t GetUnixMilliseconds() {
  return kStartUnixMs + ToMilliseconds(Timeline::GetInstance().now().time_since_epoch());
}

int64_t ReadWallClockUnixMs() { return GetUnixMilliseconds(); }

void SynchronizeClusterTime(int64_t /*unix_ms*/, TimePoint /*since*/) {}

bool IsClusterTimeSynchronized() { return true; }

// ---- net/event_loop.cc ----

struct Condition::Waiter : Hook {
  std::function<void()> resume;  // Only the first call has an effect.
  bool is_notified = false;
};

void Condition::NotifyOne() {
  if (waiters_.empty()) return;
  auto& waiter = static_cast<Waiter&>(waiters_.front());
  waiter.unlink();
  waiter.is_notified = true;
  waiter.resume();
}

Task<bool> Condition::WaitUntil(TimePoint deadline) {
  Waiter waiter;
  waiters_.push_back(waiter);
  const auto suspend = [&]<typename Handler>(Handler handler) {
    const auto slot = std::make_shared<std::optional<Handler>>(std::move(handler));
    waiter.resume = [slot] {
      if (*slot) asio::post(std::move(**slot));
      slot->reset();
    };
    GetCurrentProcess().SetTimer(deadline, waiter.resume);
  };
  co_await asio::async_initiate<decltype(asio::use_awaitable), void()>(suspend,
                                                                       asio::use_awaitable);
  co_return waiter.is_notified;
}

Task<void> SleepUntil(TimePoint deadline) { co_await Condition().WaitUntil(deadline); }

struct BlockingPool::Threads {};

BlockingPool::BlockingPool(int /*thread_count*/) {}

BlockingPool::~BlockingPool() = default;

// NOLINTNEXTLINE(readability-convert-member-functions-to-static): net/async.h declares it.
Task<void> BlockingPool::Execute(std::function<void()> function) {
  co_await GetCurrentProcess().SleepBetween({}, kMaxBlockingCallDuration);
  function();
}

void SpawnOnNewThread(std::function<Task<void>()> function) {
  Spawn(GetCurrentProcess().executor(), std::move(function));
}

// ---- dispatch/trace_points.cc ----

void TraceSessionAbandonment(NodeId node, uint64_t task_id) {
  simulation::World::GetInstance().lease_invariants->RecordAbandonment(node, task_id);
}

void TraceCapacityRelease(NodeId node, uint64_t task_id) {
  simulation::World::GetInstance().lease_invariants->CheckCapacityRelease(node, task_id);
}

// ---- The archiver's restart and its HTTP ----

Task<absl::Status> RestartProcess() {
  GetCurrentProcess().ScheduleRestart();
  co_await Event().Wait();
  co_return absl::InternalError("a crashed process was resumed");
}

absl::Status ServeStatusPage(const RoleContext& /*context*/, PageRenderer /*render_page*/) {
  return absl::OkStatus();
}

Task<absl::StatusOr<PageResponse>> FetchPage(Address /*address*/, std::string /*target*/,
                                             Duration /*timeout*/) {
  co_return absl::UnavailableError("HTTP is not simulated");
}

}  // namespace stripeline

std::chrono::steady_clock::time_point std::chrono::steady_clock::now() noexcept {
  return stripeline::simulation::Timeline::GetInstance().ReadClock();
}

// NOLINTNEXTLINE(readability-identifier-naming): OpenSSL chose the names.
int RAND_bytes(unsigned char* buf, int num) {
  auto& random = stripeline::simulation::Timeline::GetInstance().random();
  std::generate_n(buf, num, [&] { return static_cast<unsigned char>(random.DrawBits()); });
  return 1;
}
