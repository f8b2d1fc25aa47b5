#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "gateway/storage/shared_resources.h"
#include "metadata/public_access.h"
#include "net/async.h"
#include "net/run_on_executor.h"

namespace stripeline::gateway {

// A gateway's copy of those records of the root that its requests use: access keys, or buckets.
// They grant access, so a value is never older than kMaxAge, and there is none while the policy is
// suspended (metadata/policy.h). It polls on the main loop, and must outlive all loops. The other
// functions are for any loop.
template <typename Value>
class PollingCache {
 public:
  using Pointer = std::shared_ptr<const Value>;  // Null for an unknown name.
  using Values = std::map<std::string, Pointer>;
  // Returns the current values for the names of `previous`, or FailedPrecondition while suspended.
  using Query =
      std::function<Task<absl::StatusOr<Values>>(MetaClient&, Values previous, Duration timeout)>;

  static constexpr Duration kMaxAge = metadata::kMaxCachedGrantAge;

  // A query of `names_per_query` must not count as a scan, which would queue behind listings.
  PollingCache(SharedResources& shared, Query query, size_t names_per_query)
      : shared_(shared), query_(std::move(query)), names_per_query_(names_per_query) {}

  Task<void> PollForever() {
    for (TimePoint due_time = Clock::now();; co_await is_requested_.WaitUntil(due_time)) {
      is_requested_.Reset();
      const bool is_due = Clock::now() >= due_time;
      if (is_due) due_time = Clock::now() + kPollInterval;
      std::vector<Task<void>> polls;
      for (Values& values : PrepareQueries(is_due)) polls.push_back(Poll(std::move(values)));
      co_await WhenAll(std::move(polls));
      co_await Sleep(kMinPollInterval);
    }
  }

  // Returns null unless the copy is recent enough.
  Pointer Find(std::string_view name) {
    const std::scoped_lock lock(mutex_);
    const auto item = entries_.find(name);
    if (item == entries_.end()) return nullptr;
    Entry& entry = *item->second;
    entry.last_use_time = Clock::now();
    return entry.request_time >= entry.last_use_time - kMaxAge ? entry.value : nullptr;
  }

  // Waits for a poll that starts after this call. Returns Unavailable while suspended.
  Task<absl::StatusOr<Pointer>> Fetch(std::string name) {
    return RunOnExecutor(shared_.main_executor, WaitForPoll(std::move(name)));
  }

 private:
  static constexpr Duration kPollInterval = 1s;
  // Bounds the queries that requests with unknown names can cause.
  static constexpr Duration kMinPollInterval = 20ms;
  // After this time, a poll goes on to the next metadata group.
  static constexpr Duration kGroupTimeout = 1s;
  static constexpr Duration kIdleTimeout = 1min;

  struct Entry {
    Pointer value;
    absl::Status refusal;                       // Set in place of `value` while suspended.
    TimePoint request_time = TimePoint::min();  // Of `value`.
    TimePoint last_use_time;
  };

  Task<absl::StatusOr<Pointer>> WaitForPoll(std::string name) {
    const TimePoint call_time = Clock::now();
    std::unique_lock lock(mutex_);
    const std::shared_ptr<Entry> entry =
        entries_.try_emplace(std::move(name), std::make_shared<Entry>()).first->second;
    entry->last_use_time = call_time;
    lock.unlock();
    while (entry->request_time < call_time) {
      is_requested_.Set();
      if (!co_await is_polled_.WaitUntil(call_time + kDefaultMetaTimeout)) {
        co_return absl::UnavailableError("no answer from the metadata service");
      }
    }
    CO_RETURN_IF_ERROR(entry->refusal);
    co_return entry->value;
  }

  // Removes the unused entries, and returns the awaited ones or, if `is_due`, all others.
  std::vector<Values> PrepareQueries(bool is_due) {
    const auto is_awaited = [](const auto& item) { return item.second.use_count() > 1; };
    const std::scoped_lock lock(mutex_);
    std::erase_if(entries_, [&, now = Clock::now()](const auto& item) {
      const Entry& entry = *item.second;
      return !is_awaited(item) && (!entry.value || now - entry.last_use_time > kIdleTimeout);
    });
    std::vector<Values> queries;
    for (const auto& item : entries_) {
      if (!is_due && !is_awaited(item)) continue;
      if (queries.empty() || queries.back().size() == names_per_query_) queries.emplace_back();
      queries.back().emplace(item.first, item.second->value);
    }
    return queries;
  }

  // A withdrawal waits until every group with slots has it. An empty group may have stale records.
  Task<absl::StatusOr<Values>> QueryAnyGroup(const Values& previous) {
    MetaGroups& meta = shared_.meta;
    const Duration timeout = meta.group_count() == 1 ? kDefaultMetaTimeout : kGroupTimeout;
    absl::StatusOr<Values> values = absl::UnavailableError("every metadata group is down");
    const std::vector<uint32_t> slot_counts = meta.CountSlots();
    for (GroupId group = kRootGroup; group < slot_counts.size(); ++group) {
      if (group != kRootGroup && slot_counts[group] == 0) continue;
      if (shared_.group_monitor.IsDown(group)) continue;
      values = co_await query_(meta.group(group), previous, timeout);
      if (!absl::IsDeadlineExceeded(values.status())) break;
    }
    co_return values;
  }

  Task<void> Poll(Values previous) {
    const TimePoint request_time = Clock::now();
    absl::StatusOr<Values> values = co_await QueryAnyGroup(previous);
    absl::Status refusal;
    if (absl::IsFailedPrecondition(values.status())) {
      refusal = absl::UnavailableError(values.status().message());
      values = Values();
    }
    if (!values.ok()) co_return;
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, previous_value] : previous) {
      Entry& entry = *entries_.at(name);
      entry.value = (*values)[name];
      entry.refusal = refusal;
      entry.request_time = request_time;
    }
    is_polled_.NotifyAll();
  }

  SharedResources& shared_;
  const Query query_;
  const size_t names_per_query_;
  // Guards `entries_`. Other loops change only `last_use_time`, so the main loop may read the other
  // fields without it.
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Entry>, std::less<>> entries_;
  Condition is_polled_;
  Event is_requested_;
};

}  // namespace stripeline::gateway
