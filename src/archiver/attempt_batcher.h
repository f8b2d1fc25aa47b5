#pragma once

#include <algorithm>
#include <cstddef>
#include <deque>
#include <utility>
#include <vector>

#include "archiver/meta_retry.h"
#include "net/async.h"

namespace stripeline {

// Merges concurrent items of one request type, each for one attempt, into batches. An item is sent
// at once unless kMaxBatchesInFlight are outstanding, so batches grow only with load.
template <typename Request, typename Item>
class AttemptBatcher {
 public:
  using AddItem = Item* (Request::*)();

  // Each batch is a copy of `header` with the items that `add_item` appends.
  AttemptBatcher(Executor executor, MetaClient& meta, Request header, AddItem add_item)
      : executor_(std::move(executor)),
        meta_(meta),
        header_(std::move(header)),
        add_item_(add_item) {}

  // Waits through outages of the metadata service.
  Task<absl::StatusOr<proto::AttemptResult>> Submit(Item item) {
    Entry entry{.item = std::move(item)};
    queue_.push_back(&entry);
    if (sender_count_ < kMaxBatchesInFlight) {
      ++sender_count_;
      Spawn(executor_, SendBatches());
    }
    co_await entry.is_answered.Wait();
    co_return std::move(entry.result);
  }

 private:
  static constexpr int kMaxBatchesInFlight = 24;
  // A batch of commits holds the writer's event loop for about 0.3 ms per stripe.
  static constexpr size_t kMaxBatchSize = 32;

  struct Entry {
    Item item;
    absl::StatusOr<proto::AttemptResult> result = absl::UnknownError("unanswered");
    Event is_answered;
  };

  Task<void> SendBatches() {
    while (!queue_.empty()) {
      const auto end =
          queue_.begin() + static_cast<ptrdiff_t>(std::min(queue_.size(), kMaxBatchSize));
      const std::vector<Entry*> entries(queue_.begin(), end);
      queue_.erase(queue_.begin(), end);
      Request batch = header_;
      for (Entry* entry : entries) *(batch.*add_item_)() = std::move(entry->item);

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
  Request header_;
  AddItem add_item_;
  std::deque<Entry*> queue_;
  int sender_count_ = 0;
};

}  // namespace stripeline
