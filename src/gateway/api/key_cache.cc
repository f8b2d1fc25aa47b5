#include "gateway/api/key_cache.h"

namespace stripeline::gateway {
namespace {

constexpr Duration kPollInterval = 1s;
// Bounds the queries that requests with unknown keys can cause.
constexpr Duration kMinPollInterval = 50ms;

}  // namespace

Task<void> KeyCache::PollForever() {
  while (true) {
    is_requested_.Reset();
    const TimePoint request_time = Clock::now();
    if (auto keys = co_await FetchAccessKeys(meta_, initial_); keys.ok()) {
      keys_ = std::make_shared<const AccessKeys>(*std::move(keys));
      request_time_ = request_time;
      keys_changed_.NotifyAll();
    }
    co_await Sleep(kMinPollInterval);
    co_await is_requested_.WaitUntil(request_time + kPollInterval);
  }
}

Task<absl::StatusOr<std::shared_ptr<const AccessKeys>>> KeyCache::GetKeys(Duration max_age) {
  const TimePoint call_time = Clock::now();
  while (request_time_ < call_time - max_age) {
    is_requested_.Set();
    if (!co_await keys_changed_.WaitUntil(call_time + kDefaultMetaTimeout)) {
      co_return absl::UnavailableError("ListAccessKeys: no answer from the metadata service");
    }
  }
  co_return keys_;
}

}  // namespace stripeline::gateway
