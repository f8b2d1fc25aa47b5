#include "gateway/api/key_cache.h"

#include <vector>

#include "metadata/limits.h"
#include "net/run_on_executor.h"

namespace stripeline::gateway {
namespace {

// A revoked key is refused after at most this time.
constexpr Duration kMaxKeyAge = 3s;
constexpr Duration kPollInterval = 1s;
// Bounds the queries that requests with unknown keys can cause.
constexpr Duration kMinPollInterval = 20ms;
// After this time, a poll goes on to the next metadata group.
constexpr Duration kGroupTimeout = 1s;
constexpr Duration kIdleKeyTimeout = 1min;
// Few enough that the query does not count as a scan, which would queue behind listings.
constexpr size_t kKeysPerQuery = 64;
static_assert(kKeysPerQuery <= kMaxAccessKeyLookups);
constexpr size_t kMaxCreatedAccessKeyBytes = 128;

}  // namespace

Task<void> KeyCache::PollForever() {
  while (true) {
    is_requested_.Reset();
    const TimePoint start_time = Clock::now();
    std::vector<Task<void>> refreshes;
    for (auto& access_keys : PrepareQueries(start_time)) {
      refreshes.push_back(RefreshKeys(std::move(access_keys)));
    }
    co_await WhenAll(std::move(refreshes));
    co_await Sleep(kMinPollInterval);
    co_await is_requested_.WaitUntil(start_time + kPollInterval);
  }
}

std::vector<std::set<std::string>> KeyCache::PrepareQueries(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& item) {
    const Entry& entry = *item.second;
    if (entry.key != nullptr) return now - entry.last_use_time > kIdleKeyTimeout;
    return item.second.use_count() == 1;  // No request waits for it.
  });
  std::vector<std::set<std::string>> queries;
  for (const auto& [access_key, entry] : entries_) {
    if (queries.empty() || queries.back().size() == kKeysPerQuery) queries.emplace_back();
    queries.back().insert(access_key);
  }
  return queries;
}

// A revocation waits until every group with slots has it. An empty group may have stale keys.
Task<absl::StatusOr<AccessKeys>> KeyCache::FetchFromAnyGroup(
    const std::set<std::string>& access_keys) {
  MetaGroups& meta = shared_.meta;
  const Duration timeout = meta.group_count() == 1 ? kDefaultMetaTimeout : kGroupTimeout;
  absl::StatusOr<AccessKeys> keys = absl::UnavailableError("every metadata group is down");
  const std::vector<uint32_t> slot_counts = meta.CountSlots();
  for (GroupId group = kRootGroup; group < meta.group_count(); ++group) {
    if (group != kRootGroup && slot_counts[group] == 0) continue;
    if (shared_.group_monitor.IsDown(group)) continue;
    keys = co_await FetchAccessKeys(meta.group(group), initial_, access_keys,
                                    /*ignores_suspension=*/false, timeout);
    if (!absl::IsDeadlineExceeded(keys.status())) break;
  }
  co_return keys;
}

Task<void> KeyCache::RefreshKeys(std::set<std::string> access_keys) {
  const TimePoint request_time = Clock::now();
  auto keys = co_await FetchFromAnyGroup(access_keys);
  absl::Status refusal;
  if (absl::IsFailedPrecondition(keys.status())) {
    refusal = absl::UnavailableError(keys.status().message());
    keys = AccessKeys();
  }
  if (!keys.ok()) co_return;
  const std::scoped_lock lock(mutex_);
  for (const std::string& access_key : access_keys) {
    Entry& entry = *entries_.at(access_key);
    const auto found = keys->find(access_key);
    entry.key = found == keys->end()
                    ? nullptr
                    : std::make_shared<const proto::AccessKeyRecord>(std::move(found->second));
    entry.refusal = refusal;
    entry.request_time = request_time;
  }
  keys_changed_.NotifyAll();
}

KeyCache::Key KeyCache::FindKey(std::string_view access_key) {
  const std::scoped_lock lock(mutex_);
  const auto item = entries_.find(access_key);
  if (item == entries_.end()) return nullptr;
  Entry& entry = *item->second;
  entry.last_use_time = Clock::now();
  return entry.request_time >= entry.last_use_time - kMaxKeyAge ? entry.key : nullptr;
}

Task<absl::StatusOr<KeyCache::Key>> KeyCache::FetchKey(std::string access_key) {
  return RunOnExecutor(shared_.main_executor, WaitForKey(std::move(access_key)));
}

Task<absl::StatusOr<KeyCache::Key>> KeyCache::WaitForKey(std::string access_key) {
  if (access_key.size() > kMaxCreatedAccessKeyBytes && access_key != initial_.access_key) {
    co_return nullptr;
  }
  const TimePoint call_time = Clock::now();
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Entry> entry =
      entries_.try_emplace(std::move(access_key), std::make_shared<Entry>()).first->second;
  entry->last_use_time = call_time;
  lock.unlock();
  // An unknown key may have been created since the last poll.
  while (entry->request_time < (entry->key == nullptr ? call_time : call_time - kMaxKeyAge)) {
    is_requested_.Set();
    if (!co_await keys_changed_.WaitUntil(call_time + kDefaultMetaTimeout)) {
      co_return absl::UnavailableError("ListAccessKeys: no answer from the metadata service");
    }
  }
  CO_RETURN_IF_ERROR(entry->refusal);
  co_return entry->key;
}

}  // namespace stripeline::gateway
