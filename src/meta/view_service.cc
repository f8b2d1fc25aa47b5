#include "meta/view_service.h"

#include <utility>

#include "base/units.h"
#include "metadata/cluster_view_pages.h"
#include "metadata/maintenance.h"
#include "metadata/node_table_update.h"
#include "metadata/recovery.h"
#include "metadata/state_machine.h"

namespace stripeline {
namespace {

// Holds the failure of some 200 nodes, so that its detection does not depend on another member.
constexpr size_t kMaxPollPageBytes = 4 * kKiB;
constexpr size_t kMaxPageBytes = kMiB;

absl::Status MakeNotWriterError() {
  return absl::UnavailableError("no longer the metadata writer");
}

bool HasVersion(const NodeTable& table, const proto::NodeTablePosition& required) {
  const proto::NodeTablePosition position = table.GetPosition();
  return position.table_id() == required.table_id() && position.version() >= required.version();
}

}  // namespace

ViewService::ViewService(ReplicatedStore& store, std::function<const NodeHealthTable*()> get_health,
                         WriterQueryFunction query_writer)
    : store_(store), get_health_(std::move(get_health)), query_writer_(std::move(query_writer)) {}

Task<ViewService::Result> ViewService::GetClusterView(proto::GetClusterViewRequest request) {
  return request.has_node_table() ? PollNodeTable(request.node_table())
                                  : GetWholeView(std::move(request));
}

Task<absl::StatusOr<ViewService::Source>> ViewService::ReadSource() {
  CO_ASSIGN_OR_RETURN(ReadSnapshot snapshot, co_await store_.GetLinearizableSnapshot());
  const NodeHealthTable* health = get_health_();
  const std::optional<WriterInfo> writer = store_.GetWriter();
  if (health == nullptr || !writer) co_return MakeNotWriterError();
  co_return Source{.store = std::move(snapshot),
                   .health = *health,
                   .writer = *writer,
                   .now_unix_ms = GetUnixMilliseconds()};
}

Task<absl::Status> ViewService::PublishChanges(proto::ViewPrecision precision) {
  Publication& publication = GetPublication(precision);
  const TimePoint start_time = Clock::now();
  CO_ASSIGN_OR_RETURN(Source source, co_await ReadSource());
  const std::pair history(source.writer.term, ReadRecoveryNumber(metadata::Reader(*source.store)));
  if (std::exchange(publication.has_diverged, false) || !publication.publisher ||
      publication.history != history) {
    publication.publisher.emplace(precision, RawId::Generate().low | 1, source.writer.name);
  }
  co_await publisher_pool_.Run([&] {
    const Source owned = std::move(source);  // Freed on the pool.
    publication.table.ApplyUpdate(
        publication.publisher->PublishChanges(*owned.store, owned.health, owned.now_unix_ms));
  });
  publication.history = history;
  publication.source_time = start_time;
  co_return absl::OkStatus();
}

Task<ViewService::Result> ViewService::PollNodeTable(proto::NodeTablePoll poll) {
  Publication& publication = GetPublication(poll.precision());
  const std::optional<WriterInfo> writer = store_.GetWriter();
  if (!writer) co_return MakeNotWriterError();
  const proto::NodeTablePosition head = publication.table.GetPosition();
  publication.has_diverged |=
      poll.position().table_id() == head.table_id() && poll.position().version() > head.version();
  if (publication.has_diverged || !publication.publisher ||
      publication.history.first != writer->term ||
      Clock::now() - publication.source_time >= std::chrono::milliseconds(poll.max_age_ms())) {
    CO_RETURN_IF_ERROR(co_await publication.updates.Call());
  }
  const auto read_page = [&](size_t max_bytes) {
    proto::ClusterView response;
    *response.mutable_node_table() = publication.table.ReadPage(poll.position(), max_bytes);
    return response.SerializeAsString();
  };
  if (poll.precision() != proto::VIEW_EXACT) co_return read_page(kMaxPollPageBytes);
  co_return co_await page_pool_.Run([&] { return read_page(kMaxPageBytes); });
}

Task<ViewService::Result> ViewService::GetWholeView(proto::GetClusterViewRequest request) {
  CO_ASSIGN_OR_RETURN(Source source, co_await ReadSource());
  co_return co_await whole_view_pool_.Run([&] {
    const Source owned = std::move(source);
    proto::ClusterView view =
        metadata::ReadClusterView(*owned.store, request.known_topology_version());
    if (std::exchange(node_cache_term_, owned.writer.term) != owned.writer.term) node_cache_ = {};
    node_cache_.Validate(view.cluster());
    const bool omits_healthy_disks = request.omit_serving_disks() && view.nodes().empty();
    for (NodeId node_id = 0; node_id < view.cluster().node_count(); ++node_id) {
      proto::NodeStatus& status = *view.add_statuses() =
          owned.health.GetStatus(node_id, omits_healthy_disks);
      if (const auto node = node_cache_.GetNode(metadata::Reader(*owned.store), node_id);
          node.ok()) {
        status.set_maintenance_remaining_ms(
            metadata::GetMaintenanceRemainingMs(**node, owned.now_unix_ms));
      }
    }
    view.set_writer_name(owned.writer.name);
    if (request.is_paged()) TrimToPage(view, request.first_node_id());
    return view.SerializeAsString();
  });
}

Task<ViewService::Result> ViewService::GetNodeTable(proto::GetNodeTableRequest request) {
  const bool is_writer = get_health_() != nullptr;
  const NodeTable& table = is_writer ? summary_.table : cached_table_;
  if (!request.has_required()) {
    if (!is_writer) co_return MakeNotWriterError();
  } else if (!HasVersion(table, request.required())) {
    if (!is_writer) CO_RETURN_IF_ERROR(co_await cache_updates_.Call());
    if (!HasVersion(table, request.required())) {
      co_return absl::AbortedError(absl::StrCat("the writer has replaced the node table: table_id=",
                                                request.required().table_id()));
    }
  }
  co_return co_await page_pool_.Run(
      [&] { return table.ReadPage(request.position(), kMaxPageBytes).SerializeAsString(); });
}

Task<absl::Status> ViewService::UpdateCachedTable() {
  NodeTableUpdate update(cached_table_.GetPosition());
  do {
    proto::GetNodeTableRequest request;
    *request.mutable_position() = update.position();
    proto::MetaRequest envelope;
    envelope.set_method(proto::GetNodeTableRequest::descriptor()->name());
    envelope.set_body(request.SerializeAsString());
    CO_ASSIGN_OR_RETURN(const proto::MetaResponse response, co_await query_writer_(envelope));
    proto::NodeTablePage page;
    if (!page.ParseFromString(response.body())) {
      co_return absl::InternalError("the writer sent a malformed NodeTablePage");
    }
    update.AddPage(std::move(page));
  } while (!update.IsComplete());
  cached_table_.ApplyUpdate(std::move(update).TakePages());
  co_return absl::OkStatus();
}

}  // namespace stripeline
