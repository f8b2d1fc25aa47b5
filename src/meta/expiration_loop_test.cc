#include "meta/expiration_loop.h"

#include <gtest/gtest.h>

#include <optional>

#include "net/async.h"

namespace stripeline {
namespace {

// A clock starts at cluster time, so the writer's earlier uptime would put it in the future.
TEST(ExpirationLoopTest, TimeBeforeTheClockExistsDoesNotCount) {
  EventLoop loop;
  int poll_count = 0;
  TimePoint last_poll_without_clock;
  std::optional<int64_t> excess_ms;
  Event has_run;
  const auto has_clock = [&] {
    if (++poll_count <= 2) last_poll_without_clock = Clock::now();
    return poll_count > 2;
  };
  const auto run_step =
      [&](const proto::ExpireRecordsRequest& request) -> Task<absl::StatusOr<std::string>> {
    excess_ms = request.elapsed_ms() - ToMilliseconds(Clock::now() - last_poll_without_clock);
    has_run.Set();
    co_return absl::UnavailableError("injected");
  };
  Spawn(loop.executor(), RunExpirationLoop({.is_writer = [] { return true; },
                                            .has_clock = has_clock,
                                            .may_run = [] { return true; },
                                            .run_step = run_step}));
  loop.Run(has_run.Wait());
  EXPECT_LE(excess_ms.value_or(1), 0);
}

}  // namespace
}  // namespace stripeline
