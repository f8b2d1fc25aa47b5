#include "meta/clock_poller.h"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <optional>
#include <utility>
#include <vector>

#include "net/async.h"
#include "proto/meta.pb.h"

namespace stripeline {
namespace {

// The median of three clocks is right although one is wrong.
constexpr size_t kMinClockCount = 3;
constexpr Duration kPollTimeout = 1s;
constexpr Duration kPollInterval = 2s;
constexpr Duration kFirstPollInterval = 50ms;
constexpr int64_t kMaxUnreportedSkewMs = 10'000;

// Returns the wall clock of `voter` minus this machine's monotonic clock.
Task<std::optional<int64_t>> MeasureOffsetMs(RpcClient& client, Address voter) {
  const auto response = co_await client.Call<proto::ReadWallClockResponse>(
      std::move(voter), proto::ReadWallClockRequest(), {.timeout = kPollTimeout});
  const int64_t monotonic_ms = ToMilliseconds(Clock::now().time_since_epoch());
  if (response.ok()) co_return response->unix_ms() - monotonic_ms;
  co_return std::nullopt;
}

Task<void> PollClocks(RpcClient& client, const std::vector<ProcessConfig>& metas) {
  const TimePoint start_time = Clock::now();
  std::vector<Task<std::optional<int64_t>>> calls;
  for (const ProcessConfig& meta : metas) {
    if (meta.is_voter) calls.push_back(MeasureOffsetMs(client, meta.address));
  }
  std::vector<int64_t> offsets_ms;
  for (const std::optional<int64_t> offset_ms : co_await WhenAll(std::move(calls))) {
    if (offset_ms) offsets_ms.push_back(*offset_ms);
  }
  if (offsets_ms.size() < kMinClockCount) co_return;
  SynchronizeClusterTime(GetMedianTime(offsets_ms) + ToMilliseconds(start_time.time_since_epoch()),
                         start_time);
}

Task<void> PollClocksForever(RoleContext& context, std::vector<ProcessConfig> root_metas) {
  RpcClient client(context.executor, context.tls);
  bool was_skewed = false;
  while (true) {
    co_await PollClocks(client, root_metas);
    // A member that starts while the root is down must serve too.
    if (!IsClusterTimeSynchronized() && context.process.group != kRootGroup) {
      co_await PollClocks(client, context.config.metas);
    }
    const int64_t skew_ms = ReadWallClockUnixMs() - GetUnixMilliseconds();
    const bool is_skewed = std::abs(skew_ms) > kMaxUnreportedSkewMs;
    if (!std::exchange(was_skewed, is_skewed) && is_skewed) {
      spdlog::warn("this machine's wall clock differs from cluster time: skew_ms={}", skew_ms);
    }
    co_await Sleep(IsClusterTimeSynchronized() ? kPollInterval : kFirstPollInterval);
  }
}

}  // namespace

void StartClockPoller(RoleContext& context, RpcServer& server,
                      std::vector<ProcessConfig> root_metas) {
  server.Register<proto::ReadWallClockRequest>(
      [](proto::ReadWallClockRequest) -> Task<absl::StatusOr<proto::ReadWallClockResponse>> {
        proto::ReadWallClockResponse response;
        response.set_unix_ms(ReadWallClockUnixMs());
        co_return response;
      });
  Spawn(context.executor, PollClocksForever(context, std::move(root_metas)));
}

}  // namespace stripeline
