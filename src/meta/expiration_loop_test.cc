#include "meta/expiration_loop.h"

#include <gtest/gtest.h>

#include <optional>

#include "net/async.h"

namespace stripeline {
namespace {

// Another writer has advanced the clock meanwhile, so that time would put it in the future.
TEST(ExpirationLoopTest, TimeAsAFollowerDoesNotCount) {
  EventLoop loop;
  int poll_count = 0;
  TimePoint last_poll_as_follower;
  std::optional<int64_t> excess_ms;
  Event has_run;
  const auto is_writer = [&] {
    if (++poll_count <= 2) last_poll_as_follower = Clock::now();
    return poll_count > 2;
  };
  const auto run_step =
      [&](const proto::ExpireRecordsRequest& request) -> Task<absl::StatusOr<std::string>> {
    excess_ms = request.elapsed_ms() - ToMilliseconds(Clock::now() - last_poll_as_follower);
    has_run.Set();
    co_return absl::UnavailableError("injected");
  };
  Spawn(loop.executor(),
        RunExpirationLoop(
            {.is_writer = is_writer, .may_run = [] { return true; }, .run_step = run_step}));
  loop.Run(has_run.Wait());
  EXPECT_LE(excess_ms.value_or(1), 0);
}

}  // namespace
}  // namespace stripeline
