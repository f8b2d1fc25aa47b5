#include "client/node_table_client.h"

#include "client/meta_listings.h"
#include "metadata/node_table_update.h"

namespace stripeline {
namespace {

using Entry = proto::NodeTableEntry;

bool ParseEntry(const Entry& entry, ClusterViewDelta& delta) {
  const auto add_value = [&](auto& values) {
    values.emplace_back().first = entry.node_id();
    return values.back().second.ParseFromString(entry.value());
  };
  switch (entry.kind()) {
    case Entry::HEADER:
      return delta.header.emplace().ParseFromString(entry.value());
    case Entry::RACKS:
      return delta.racks.emplace().ParseFromString(entry.value());
    case Entry::RECORD:
      return delta.records.emplace_back().ParseFromString(entry.value());
    case Entry::LIVENESS:
      return add_value(delta.liveness);
    case Entry::LOAD:
      return add_value(delta.loads);
    default:
      return true;  // A kind of a later release.
  }
}

absl::StatusOr<ClusterViewDelta> ParseUpdate(NodeTableUpdate update) {
  ClusterViewDelta delta{.position = update.position()};
  const proto::NodeTablePage pages = std::move(update).TakePages();
  for (const Entry& entry : pages.entries()) {
    if (!ParseEntry(entry, delta)) {
      return absl::InternalError(absl::StrCat("malformed node table entry: kind=", entry.kind(),
                                              " node_id=", entry.node_id()));
    }
  }
  return delta;
}

ClusterViewDelta ConvertWholeView(proto::ClusterView view) {
  ClusterViewDelta delta;
  if (!view.racks().empty()) delta.racks.emplace().mutable_racks()->Swap(view.mutable_racks());
  for (auto& record : *view.mutable_nodes()) delta.records.push_back(std::move(record));
  for (NodeId node_id = 0; auto& status : *view.mutable_statuses()) {
    if (status.has_load()) delta.loads.emplace_back(node_id, std::move(*status.mutable_load()));
    status.clear_load();
    delta.liveness.emplace_back(node_id++, std::move(status));
  }
  view.mutable_cluster()->set_node_count(view.statuses_size());
  view.clear_nodes();
  view.clear_statuses();
  delta.header = std::move(view);
  return delta;
}

// Completes `update` from any member. Returns Aborted if the writer has replaced the table.
Task<absl::Status> FetchRelayedPages(MetaClient& meta, NodeTableUpdate& update,
                                     TimePoint deadline) {
  while (!update.IsComplete()) {
    proto::GetNodeTableRequest request;
    *request.mutable_position() = update.position();
    request.mutable_required()->set_table_id(update.position().table_id());
    request.mutable_required()->set_version(update.head_version());
    CO_ASSIGN_OR_RETURN(auto page, co_await meta.Call(request, deadline - Clock::now()));
    update.AddPage(std::move(page));
  }
  co_return absl::OkStatus();
}

}  // namespace

Task<absl::StatusOr<ClusterViewDelta>> FetchClusterViewDelta(MetaClient& meta,
                                                             proto::NodeTablePoll poll,
                                                             TimePoint deadline) {
  NodeTableUpdate update(poll.position());
  proto::GetClusterViewRequest request;
  request.set_known_topology_version(poll.position().topology_version());
  while (true) {
    *poll.mutable_position() = update.position();
    *request.mutable_node_table() = poll;
    CO_ASSIGN_OR_RETURN(proto::ClusterView response,
                        co_await FetchClusterView(meta, request, deadline - Clock::now()));
    if (!response.has_node_table()) co_return ConvertWholeView(std::move(response));
    update.AddPage(std::move(*response.mutable_node_table()));
    // Few processes read the exact table, so a cache would not save the writer anything.
    if (poll.precision() == proto::VIEW_SUMMARY) {
      const absl::Status status = co_await FetchRelayedPages(meta, update, deadline);
      if (!absl::IsAborted(status)) CO_RETURN_IF_ERROR(status);
    }
    if (update.IsComplete()) co_return ParseUpdate(std::move(update));
    poll.set_max_age_ms(UINT32_MAX);  // The first page has met the caller's limit.
  }
}

}  // namespace stripeline
