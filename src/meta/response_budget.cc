#include "meta/response_budget.h"

#include <utility>

#include "base/units.h"

namespace stripeline {
namespace {

// Smaller responses never wait behind large ones. RpcServer bounds their number.
constexpr size_t kMinReservedResponseBytes = 32 * kKiB;

}  // namespace

absl::Status CheckQueryDelay(TimePoint arrival_time) {
  const Duration delay = Clock::now() - arrival_time;
  if (delay <= kMaxQueryDelay) return absl::OkStatus();
  return absl::UnavailableError(
      absl::StrCat("the metadata replica is busy: queue_delay_ms=", ToMilliseconds(delay)));
}

Task<absl::StatusOr<proto::MetaResponse>> RunWithinResponseBudget(
    ServerCall& call, std::function<Task<absl::StatusOr<proto::MetaResponse>>()> query) {
  size_t size_bytes = 0;
  {
    CO_ASSIGN_OR_RETURN(proto::MetaResponse response, co_await query());
    size_bytes = response.body().size();
    if (size_bytes < kMinReservedResponseBytes) co_return response;
    if (auto permit = call.connection_response_bytes->TryAcquire(size_bytes)) {
      call.response_permit = *std::move(permit);
      co_return response;
    }
  }
  const TimePoint arrival_time = Clock::now();
  co_await call.ReserveResponseBytes(size_bytes);
  if (const absl::Status status = CheckQueryDelay(arrival_time); !status.ok()) {
    call.response_permit.Release();
    co_return status;
  }
  co_return co_await query();
}

}  // namespace stripeline
