#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>

#include "meta/node_health.h"
#include "meta/node_table.h"
#include "meta/node_table_publisher.h"
#include "metadata/node_cache.h"
#include "metalog/call_coalescer.h"
#include "metalog/replicated_store.h"
#include "net/async.h"

namespace stripeline {

// Sends a query to the writer and returns its response.
using WriterQueryFunction =
    std::function<Task<absl::StatusOr<proto::MetaResponse>>(proto::MetaRequest)>;

// Serves the cluster view. The writer publishes it as a NodeTable of each precision, on demand and
// off the event loop. It answers a poll with the table's version and at most a short page; a client
// that is further behind reads the summary from another member, which caches it. Used from the
// store's event loop.
class ViewService {
 public:
  using Result = absl::StatusOr<std::string>;  // A serialized response.

  // `get_health` returns the current failure detector, or nullptr if this is not the writer.
  ViewService(ReplicatedStore& store, std::function<const NodeHealthTable*()> get_health,
              WriterQueryFunction query_writer);

  // Only on the writer.
  Task<Result> GetClusterView(proto::GetClusterViewRequest request);
  Task<Result> GetNodeTable(proto::GetNodeTableRequest request);

 private:
  // The writer's state at one time.
  struct Source {
    ReadSnapshot store;
    NodeHealthTable health;
    WriterInfo writer;
    int64_t now_unix_ms = 0;
  };

  struct Publication {
    Publication(ViewService& service, proto::ViewPrecision precision)
        : updates([&service, precision] { return service.PublishChanges(precision); }) {}

    NodeTable table;
    std::optional<NodeTablePublisher> publisher;
    // The writer's term and the recovery number. A table does not outlast either.
    std::pair<uint64_t, uint32_t> history;
    bool has_diverged = false;  // A client is ahead of the table: this machine was rolled back.
    TimePoint source_time;      // The table reflects everything before it.
    metalog::CallCoalescer<absl::Status> updates;
  };

  Task<absl::StatusOr<Source>> ReadSource();
  Task<absl::Status> PublishChanges(proto::ViewPrecision precision);
  Task<Result> PollNodeTable(proto::NodeTablePoll poll);
  // For clients of version 0.2.1, which know no node table.
  Task<Result> GetWholeView(proto::GetClusterViewRequest request);
  Task<absl::Status> UpdateCachedTable();
  Publication& GetPublication(proto::ViewPrecision precision) {
    return precision == proto::VIEW_EXACT ? exact_ : summary_;
  }

  ReplicatedStore& store_;
  std::function<const NodeHealthTable*()> get_health_;
  WriterQueryFunction query_writer_;
  Publication exact_{*this, proto::VIEW_EXACT};
  Publication summary_{*this, proto::VIEW_SUMMARY};
  NodeTable cached_table_;  // The summary of another member that is the writer.
  metalog::CallCoalescer<absl::Status> cache_updates_{[this] { return UpdateCachedTable(); }};
  // Only for the thread of `whole_view_pool_`.
  metadata::NodeCache node_cache_;
  uint64_t node_cache_term_ = 0;
  // Apart from the queries' pools, so that no client delays the failure detection.
  BlockingPool publisher_pool_{1};
  BlockingPool page_pool_{2};
  BlockingPool whole_view_pool_{1};
};

}  // namespace stripeline
