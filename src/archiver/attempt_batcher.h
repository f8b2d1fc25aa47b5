#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

#include "archiver/meta_retry.h"
#include "net/async.h"

namespace stripeline {

// Merges concurrent single-attempt requests of one type into batches. A request is sent at once
// unless kMaxBatchesInFlight are outstanding, so batches grow only with load.
template <typename Request>
class AttemptBatcher {
 public:
  AttemptBatcher(Executor executor, MetaClient& meta)
      : executor_(std::move(executor)), meta_(meta) {}

  // `request` names exactly one attempt. Waits through outages of the metadata service.
  Task<absl::StatusOr<proto::AttemptResult>> Submit(Request request) {
    Entry entry{.request = std::move(request)};
    queue_.push_back(&entry);
    if (sender_count_ < kMaxBatchesInFlight) {
      ++sender_count_;
      Spawn(executor_, SendBatches());
    }
    co_await entry.is_answered.Wait();
    co_return std::move(entry.result);
  }

 private:
  static constexpr int kMaxBatchesInFlight = 4;
  static constexpr size_t kMaxBatchSize = 100;

  struct Entry {
    Request request;
    absl::StatusOr<proto::AttemptResult> result = absl::UnknownError("unanswered");
    Event is_answered;
  };

  Task<void> SendBatches() {
    while (!queue_.empty()) {
      const auto end =
          queue_.begin() + static_cast<ptrdiff_t>(std::min(queue_.size(), kMaxBatchSize));
      const std::vector<Entry*> entries(queue_.begin(), end);
      queue_.erase(queue_.begin(), end);
      Request batch;
      for (const Entry* entry : entries) batch.MergeFrom(entry->request);

      auto response = co_await CallUntilAnswered(meta_, std::move(batch));
      if (response.ok() && std::cmp_not_equal(response->results_size(), entries.size())) {
        response = absl::InternalError(absl::StrFormat("expected %d results, received %d",
                                                       entries.size(), response->results_size()));
      }
      for (int index = 0; Entry * entry : entries) {
        if (response.ok()) {
          entry->result = std::move(*response->mutable_results(index++));
        } else {
          entry->result = response.status();
        }
        entry->is_answered.Set();
      }
    }
    --sender_count_;
  }

  Executor executor_;
  MetaClient& meta_;
  std::deque<Entry*> queue_;
  int sender_count_ = 0;
};

}  // namespace stripeline
