#include "meta/response_budget.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "net/async.h"

namespace stripeline {
namespace {

// Returns how often the query ran on a connection whose budget is taken until its first run ends.
int CountRuns(size_t response_bytes) {
  EventLoop loop;
  ServerCall call{.connection_response_bytes = std::make_shared<Semaphore>(kMiB)};
  std::optional<Semaphore::Permit> other = call.connection_response_bytes->TryAcquire(kMiB);
  int run_count = 0;
  const auto query = [&]() -> Task<absl::StatusOr<proto::MetaResponse>> {
    ++run_count;
    Spawn(loop.executor(), [&]() -> Task<void> { co_return other.reset(); });
    proto::MetaResponse response;
    response.set_body(std::string(response_bytes, 'b'));
    co_return response;
  };
  EXPECT_EQ(loop.Run(RunWithinResponseBudget(call, query)).value().body().size(), response_bytes);
  return run_count;
}

TEST(ResponseBudgetTest, SmallResponseDoesNotWait) { EXPECT_EQ(CountRuns(kKiB), 1); }

TEST(ResponseBudgetTest, LargeResponseIsNotHeldWhileItWaits) { EXPECT_EQ(CountRuns(kMiB), 2); }

TEST(ResponseBudgetTest, RefusesAQueryThatHasWaitedTooLong) {
  EXPECT_TRUE(absl::IsUnavailable(CheckQueryDelay(Clock::now() - 2 * kMaxQueryDelay)));
}

}  // namespace
}  // namespace stripeline
