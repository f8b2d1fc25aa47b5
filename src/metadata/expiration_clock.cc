#include "metadata/expiration_clock.h"

#include <algorithm>
#include <cstdlib>

#include "base/version.h"

namespace stripeline::metadata {
namespace {

// While cluster time is wrong, the clock's error grows by this fraction of the elapsed time.
constexpr int64_t kSlewDivisor = 10;

}  // namespace

bool HasExpirationClock(const Reader& state) {
  return state.GetOrDefault<proto::CursorRecord>(kCursorKey).expiration_clock_unix_ms() != 0;
}

bool MayStartExpirationClock(const Reader& state) {
  return state.GetOrDefault<proto::ClusterRecord>(kClusterKey).format_version() >= kProtocolVersion;
}

void StartExpirationClock(Transaction& state) {
  proto::CursorRecord& cursors = state.GetCursors();
  if (cursors.expiration_clock_unix_ms() == 0) {
    cursors.set_expiration_clock_unix_ms(state.now_unix_ms());
  }
}

int64_t AdvanceExpirationClock(int64_t clock_unix_ms, int64_t elapsed_ms, int64_t now_unix_ms) {
  const int64_t expected_unix_ms = clock_unix_ms + elapsed_ms;
  const int64_t difference_ms = now_unix_ms - expected_unix_ms;
  if (std::abs(difference_ms) <= ToMilliseconds(kExpirationClockTolerance)) {
    return std::max(clock_unix_ms, now_unix_ms);
  }
  const int64_t max_slew_ms = elapsed_ms / kSlewDivisor;
  return expected_unix_ms + std::clamp(difference_ms, -max_slew_ms, max_slew_ms);
}

int64_t GetCertainTime(Transaction& state) {
  return std::min(state.now_unix_ms(), state.GetCursors().expiration_clock_unix_ms());
}

int64_t GetNewAgeOrigin(Transaction& state) {
  return std::max(state.now_unix_ms(), state.GetCursors().expiration_clock_unix_ms());
}

}  // namespace stripeline::metadata
