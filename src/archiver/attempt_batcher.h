#pragma once

#include <functional>
#include <iterator>
#include <utility>
#include <vector>

#include "archiver/meta_retry.h"
#include "client/request_batcher.h"

namespace stripeline {

// Merges concurrent items of one request type, each for one attempt. Submit waits through outages
// of the metadata service.
template <typename Request, typename Item>
class AttemptBatcher : public RequestBatcher<Item, proto::AttemptResult> {
 public:
  using AddItem = Item* (Request::*)();

  // Each batch is a copy of `header` with the items that `add_item` appends.
  AttemptBatcher(Executor executor, MetaClient& meta, Request header, AddItem add_item)
      : RequestBatcher<Item, proto::AttemptResult>(
            std::move(executor), kLimits,
            std::bind_front(&SendItems, std::ref(meta), std::move(header), add_item)) {}

 private:
  // A batch of commits holds the writer's event loop for about 0.3 ms per stripe.
  static constexpr BatchLimits kLimits{.max_item_count = 32, .max_in_flight_count = 24};

  static Task<absl::StatusOr<std::vector<proto::AttemptResult>>> SendItems(
      MetaClient& meta, Request batch, AddItem add_item, std::vector<Item> items) {
    for (Item& item : items) *(batch.*add_item)() = std::move(item);
    CO_ASSIGN_OR_RETURN(auto response, co_await CallUntilAnswered(meta, std::move(batch)));
    auto& results = *response.mutable_results();
    co_return std::vector<proto::AttemptResult>(std::make_move_iterator(results.begin()),
                                                std::make_move_iterator(results.end()));
  }
};

}  // namespace stripeline
