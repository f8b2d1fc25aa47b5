#include "gateway/storage/lookup_batcher.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/this_coro.hpp>
#include <cmath>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "metadata/limits.h"
#include "net/async.h"

namespace stripeline::gateway {
namespace {

constexpr int kLatencySampleDivisor = 8;
// The tag and the length of an entry.
constexpr size_t kEntryOverheadBytes = 3;

}  // namespace

struct LookupBatcher::PendingLookup {
  proto::LookupObjectRequest request;
  Executor executor;
  // Absent if the batch's response has ended before this lookup.
  std::optional<absl::StatusOr<proto::LookupObjectResponse>> result;
  Event is_finished;
};

Task<absl::StatusOr<proto::LookupObjectResponse>> LookupBatcher::LookUp(
    MetaClient& meta, proto::LookupObjectRequest request) {
  const size_t request_bytes = request.ByteSizeLong() + kEntryOverheadBytes;
  PendingLookup lookup{.request = std::move(request),
                       .executor = co_await asio::this_coro::executor};
  Batch batch;
  std::optional<Duration> queue_timeout;  // For the first in the queue.
  {
    const std::scoped_lock lock(mutex_);
    if (queue_.size() == kMaxBatchedLookupCount ||
        queued_bytes_ + request_bytes > kMaxShortQueryBytes) {
      batch = TakeBatch();
    }
    queue_.push_back(&lookup);
    queued_bytes_ += request_bytes;
    if (batch.empty() && IsBatchDue()) batch = TakeBatch();
    if (queue_.size() == 1) queue_timeout = GetQueueTimeout();
  }
  if (!batch.empty()) SpawnNow(lookup.executor, SendBatches(meta, std::exchange(batch, {})));
  if (queue_timeout && !co_await lookup.is_finished.WaitFor(*queue_timeout)) {
    const std::scoped_lock lock(mutex_);
    if (!queue_.empty() && queue_.front() == &lookup) batch = TakeBatch();
  }
  if (!batch.empty()) SpawnNow(lookup.executor, SendBatches(meta, std::move(batch)));
  co_await lookup.is_finished.Wait();
  if (!lookup.result) co_return co_await meta.Call(std::move(lookup.request));
  co_return *std::move(lookup.result);
}

Duration LookupBatcher::GetQueueTimeout() const {
  return std::clamp(latency_ / 2, kMinQueueTimeout, kMaxQueueTimeout);
}

bool LookupBatcher::IsBatchDue() const {
  const double load = ToSeconds(latency_) / ToSeconds(kBusyLatency);
  const Duration spacing =
      std::max(kMinSpacing, FromSeconds(ToSeconds(latency_) * std::pow(load, 3)));
  return in_flight_count_ == 0 || Clock::now() - send_time_ >= spacing;
}

LookupBatcher::Batch LookupBatcher::TakeBatch() {
  if (queue_.empty()) return {};
  ++in_flight_count_;
  send_time_ = Clock::now();
  queued_bytes_ = 0;
  return std::exchange(queue_, {});
}

Task<void> LookupBatcher::SendBatches(MetaClient& meta, Batch batch) {
  const Executor executor = co_await asio::this_coro::executor;
  while (!batch.empty()) {
    const TimePoint start_time = Clock::now();
    co_await SendBatch(meta, batch);
    const Duration sample = Clock::now() - start_time;
    WakeCallers(executor, std::move(batch));
    const std::scoped_lock lock(mutex_);
    --in_flight_count_;
    // One stall must not delay the batches that follow it.
    const Duration max_sample = std::clamp(2 * latency_, kBusyLatency, 2 * kMaxQueueTimeout);
    latency_ += (std::min(sample, max_sample) - latency_) / kLatencySampleDivisor;
    batch = IsBatchDue() ? TakeBatch() : Batch();
  }
}

Task<void> LookupBatcher::SendBatch(MetaClient& meta, const Batch& batch) {
  if (batch.size() == 1) {
    batch[0]->result = co_await meta.Call(std::move(batch[0]->request));
    co_return;
  }
  proto::LookupObjectsRequest request;
  // Equal lookups are sent once, because all those of a viral object go to one group.
  absl::flat_hash_map<std::string, size_t> indexes;
  std::vector<Batch> callers;  // By index in `request`.
  for (PendingLookup* lookup : batch) {
    const auto [entry, is_new] =
        indexes.try_emplace(lookup->request.SerializeAsString(), callers.size());
    if (is_new) {
      *request.add_lookups() = lookup->request;
      callers.emplace_back();
    }
    callers[entry->second].push_back(lookup);
  }
  auto response = co_await meta.Call(std::move(request));
  if (!response.ok()) {
    for (PendingLookup* lookup : batch) lookup->result = response.status();
    co_return;
  }
  for (int index = 0; index < std::min<int64_t>(std::ssize(callers), response->results_size());
       ++index) {
    Batch& lookups = callers[index];
    for (PendingLookup* lookup : std::span(lookups).subspan(1))
      lookup->result = response->results(index);
    lookups[0]->result = std::move(*response->mutable_results(index));
  }
}

// Posts once to each other loop. A lookup may be gone as soon as its loop has the message.
void LookupBatcher::WakeCallers(const Executor& executor, Batch batch) {
  while (!batch.empty()) {
    const Executor target = batch.front()->executor;
    Batch lookups;
    std::erase_if(batch, [&](PendingLookup* lookup) {
      if (lookup->executor != target) return false;
      lookups.push_back(lookup);
      return true;
    });
    auto wake = [lookups = std::move(lookups)] {
      for (PendingLookup* lookup : lookups) lookup->is_finished.Set();
    };
    if (target == executor) {
      wake();
    } else {
      asio::post(target, std::move(wake));
    }
  }
}

}  // namespace stripeline::gateway
