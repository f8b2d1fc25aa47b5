#pragma once

#include <absl/strings/str_format.h>

#include <algorithm>
#include <cstddef>
#include <deque>
#include <functional>
#include <utility>
#include <vector>

#include "base/status.h"
#include "net/async.h"

namespace stripeline {

struct BatchLimits {
  size_t max_item_count = 0;
  int max_in_flight_count = 0;
};

// Merges concurrent items into batches. An item is sent at once unless `max_in_flight_count`
// batches are outstanding, so batches grow only with load. Used from one event loop.
template <typename Item, typename Result>
class RequestBatcher {
 public:
  // Returns one result for each item. An error fails them all.
  using SendBatch = std::function<Task<absl::StatusOr<std::vector<Result>>>(std::vector<Item>)>;

  RequestBatcher(Executor executor, BatchLimits limits, SendBatch send_batch)
      : executor_(std::move(executor)), limits_(limits), send_batch_(std::move(send_batch)) {}

  Task<absl::StatusOr<Result>> Submit(Item item) {
    Entry entry{.item = std::move(item)};
    queue_.push_back(&entry);
    if (sender_count_ < limits_.max_in_flight_count) {
      ++sender_count_;
      Spawn(executor_, SendBatches());
    }
    co_await entry.is_answered.Wait();
    co_return std::move(entry.result);
  }

 private:
  struct Entry {
    Item item;
    absl::StatusOr<Result> result = absl::UnknownError("unanswered");
    Event is_answered;
  };

  Task<void> SendBatches() {
    while (!queue_.empty()) {
      const auto end =
          queue_.begin() + static_cast<ptrdiff_t>(std::min(queue_.size(), limits_.max_item_count));
      const std::vector<Entry*> entries(queue_.begin(), end);
      queue_.erase(queue_.begin(), end);
      std::vector<Item> items;
      items.reserve(entries.size());
      for (Entry* entry : entries) items.push_back(std::move(entry->item));

      absl::StatusOr<std::vector<Result>> results = co_await send_batch_(std::move(items));
      if (results.ok() && results->size() != entries.size()) {
        results = absl::InternalError(
            absl::StrFormat("expected %d results, received %d", entries.size(), results->size()));
      }
      for (size_t index = 0; Entry * entry : entries) {
        if (results.ok()) {
          entry->result = std::move((*results)[index++]);
        } else {
          entry->result = results.status();
        }
        entry->is_answered.Set();
      }
    }
    --sender_count_;
  }

  Executor executor_;
  BatchLimits limits_;
  SendBatch send_batch_;
  std::deque<Entry*> queue_;
  int sender_count_ = 0;
};

}  // namespace stripeline
