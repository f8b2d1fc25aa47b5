#include "meta/meta_service.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <utility>

#include "base/version.h"
#include "meta/expiration_loop.h"
#include "meta/mark_signature.h"
#include "meta/node_authorization.h"
#include "meta/node_request_filter.h"
#include "meta/release_sender.h"
#include "meta/response_budget.h"
#include "metadata/bucket_usage.h"
#include "metadata/compaction_index.h"
#include "metadata/digest_index.h"
#include "metadata/history.h"
#include "metadata/state_machine.h"

namespace stripeline {
namespace {

using metadata::IsMethod;

constexpr int kScanThreadCount = 4;
constexpr int kQueryThreadCount = 32;  // Each has one disk read in flight.
// A few short queries run on the event loop, which saves two thread switches. More would saturate
// it.
constexpr int kMaxInlineQueryCount = 16;
// A longer request names many records, which a dry run reads off the event loop.
constexpr size_t kMaxShortTransactionBytes = 2048;
// A longer heartbeat needs FilterNodeRequest before it is parsed.
constexpr size_t kMaxShortHeartbeatBytes = 16384;
constexpr Duration kGarbageInterval = 1s;
constexpr Duration kHealthInterval = 250ms;

bool IsEarlierOnBranch(const proto::HistoryMark& mark, const proto::HistoryMark& current) {
  return mark.branch_id() == current.branch_id() && mark.index() <= current.index();
}

void LogBadCopies(const proto::MetaRequest& envelope) {
  const auto request = metadata::ParseRequestBody<proto::ReportBadCopiesRequest>(envelope);
  if (!request.ok()) return;
  for (const proto::CopyLocation& copy : request->copies()) {
    spdlog::warn("bad copy: copy_id={} node_id={} cause={:?}", EncodeHex(copy.copy_id()),
                 copy.node_id(), request->cause());
  }
}

// For a method without parameters that the writer runs by itself.
template <typename Request>
proto::MetaRequest MakeOwnRequest() {
  proto::MetaRequest request;
  request.set_method(Request::descriptor()->name());
  request.set_request_id(RawId::Generate().ToBytes());
  request.set_issued_at_unix_ms(GetUnixMilliseconds());
  return request;
}

}  // namespace

MetaService::MetaService(ReplicatedStore& store, WriterQueryFunction query_writer,
                         Duration quarantine_duration, Duration write_timeout,
                         const GroupOptions& groups)
    : store_(store),
      query_writer_(std::move(query_writer)),
      groups_(store, groups, std::bind_front(&MetaService::Serve, this), query_writer_),
      views_(
          store, [this] { return UpdateWriterState() ? &health_ : nullptr; }, query_writer_),
      scan_pool_(kScanThreadCount),
      query_pool_(kQueryThreadCount),
      background_(store, groups_, *groups.clients, environment_, scan_pool_) {
  environment_.write_timeout = write_timeout;
  environment_.quarantine_duration = quarantine_duration;
  environment_.is_node_alive = [this](NodeId node_id) { return health_.IsKnownAlive(node_id); };
  environment_.get_node_status = [this](NodeId node_id) {
    return health_.GetStatus(node_id, /*omit_healthy_disks=*/true);
  };
  environment_.is_disk_serving = [this](NodeId node_id, DiskIndex disk_index) {
    return health_.IsDiskServing(node_id, disk_index);
  };
  if (const RootLink* link = groups_.root_link()) link->ProvideHealth(environment_);
}

Task<absl::StatusOr<proto::MetaResponse>> MetaService::Serve(proto::MetaRequest request,
                                                             bool is_from_gateway) {
  const std::optional<MetaMethodKind> kind = metadata::FindMethodKind(request.method());
  if (!kind) co_return absl::UnimplementedError("unknown metadata method " + request.method());
  store_.NoteWitnessedMark(request.known_mark());
  if (!IsClusterTimeSynchronized()) {
    co_return absl::UnavailableError("has not reached three voters since it started");
  }
  proto::MetaResponse response;
  response.set_cluster_unix_ms(GetUnixMilliseconds());
  response.set_protocol_version(kProtocolVersion);
  if (IsReadOnly(*kind)) {
    CO_ASSIGN_OR_RETURN(*response.mutable_body(),
                        co_await RunQuery(request, *kind, is_from_gateway));
    co_return response;
  }
  if (!UpdateWriterState()) {
    response.set_redirect(true);
    response.set_writer_name(store_.GetWriter().value_or(WriterInfo{}).name);
    co_return response;
  }
  CO_ASSIGN_OR_RETURN(const bool is_lost, co_await store_.FreezeIfLost(request.known_mark()));
  response.set_is_known_mark_lost(is_lost);
  Result result;
  if (IsMethod<proto::NodeHeartbeatRequest>(request)) {
    result = co_await RecordHeartbeat(request);
  } else if (IsMethod<proto::SyncGroupRequest>(request)) {
    result = co_await SyncGroup(request);
  } else if (IsMethod<proto::CatchUpWithRootRequest>(request)) {
    result = proto::MetaAck().SerializeAsString();
  } else if (IsMethod<proto::ReportReadsRequest>(request)) {
    result = co_await RecordReads(std::move(request));
  } else if (IsMethod<proto::GetReadRatesRequest>(request)) {
    result = co_await reads_.GetReadRates(request);
  } else if (IsMethod<proto::TakePopularBlocksRequest>(request)) {
    result = co_await reads_.TakePopularBlocks(request);
  } else if (IsMethod<proto::GetClusterViewRequest>(request)) {
    CO_ASSIGN_OR_RETURN(auto body,
                        metadata::ParseRequestBody<proto::GetClusterViewRequest>(request));
    result = co_await views_.GetClusterView(std::move(body));
  } else {
    result = co_await RunTransaction(request);
  }
  CO_ASSIGN_OR_RETURN(*response.mutable_body(), std::move(result));
  *response.mutable_mark() = store_.GetHistoryMark();
  co_return response;
}

Task<absl::StatusOr<proto::MetaResponse>> MetaService::HandleFromNode(std::string node_name,
                                                                      proto::MetaRequest request) {
  if (auto response = TryAnswerHeartbeat(node_name, request, /*is_relayed=*/false))
    co_return *std::move(response);
  CO_RETURN_IF_ERROR(FilterNodeRequest(request));
  // A reconcile must come after every commit that an earlier record of the node has allowed.
  if (groups_.root_link() != nullptr && !IsMethod<proto::GetLeaseRequest>(request)) {
    CO_RETURN_IF_ERROR(co_await groups_.CatchUpWithRoot());
  }
  if (!IsMarkAuthentic(*store_.GetLocalSnapshot(), node_name, request.known_mark())) {
    request.clear_known_mark();
  }
  if (!AuthorizeNodeRequest(*store_.GetLocalSnapshot(), node_name, request).ok()) {
    store_.NoteWitnessedMark(request.known_mark());
    // Only a current snapshot may refuse a node.
    CO_ASSIGN_OR_RETURN(const ReadSnapshot snapshot, co_await store_.GetLinearizableSnapshot());
    CO_RETURN_IF_ERROR(AuthorizeNodeRequest(*snapshot, node_name, request));
  }
  const bool is_registration = IsMethod<proto::RegisterNodeRequest>(request);
  const proto::HistoryMark mark = request.known_mark();
  absl::StatusOr<proto::MetaResponse> response = co_await Handle(std::move(request));
  const bool is_answered = response.ok() && response->has_mark();
  // A node without a secret is believed, but about one loss only, even if its request has failed.
  if (!HasMarkSecret(*store_.GetLocalSnapshot(), node_name) &&
      ((is_answered && is_registration) ||
       (IsLossRecorded(*store_.GetLocalSnapshot(), mark) && UpdateWriterState()))) {
    const auto create_secret = [node_name](KeyValueTransaction& transaction) {
      CreateMarkSecret(transaction, node_name);
      return absl::OkStatus();
    };
    CO_RETURN_IF_ERROR(co_await store_.Execute(create_secret));
  }
  if (is_answered) SignMark(*store_.GetLocalSnapshot(), node_name, *response->mutable_mark());
  co_return response;
}

std::optional<proto::MetaResponse> MetaService::TryAnswerHeartbeat(
    const std::string& node_name, const proto::MetaRequest& envelope, bool is_relayed) {
  if (!IsMethod<proto::NodeHeartbeatRequest>(envelope) || groups_.root_link() != nullptr ||
      envelope.body().size() > kMaxShortHeartbeatBytes || !IsClusterTimeSynchronized() ||
      !UpdateWriterState()) {
    return std::nullopt;
  }
  proto::MetaResponse response;
  proto::HistoryMark& mark = *response.mutable_mark() = store_.GetHistoryMark();
  // Such a mark proves no loss, so it does not matter whether it is authentic.
  if (!IsEarlierOnBranch(envelope.known_mark(), mark)) return std::nullopt;
  const ReadSnapshot snapshot = store_.GetLocalSnapshot();
  const NodeCredentials* credentials = credentials_.FindCredentials(*snapshot, node_name);
  auto request = metadata::ParseRequestBody<proto::NodeHeartbeatRequest>(envelope);
  if (credentials == nullptr || !request.ok() || request->node_id() != credentials->node_id) {
    return std::nullopt;
  }
  const int64_t now_unix_ms = GetUnixMilliseconds();
  if (is_relayed &&
      !health_.IsHeartbeatFresh(request->node_id(), envelope.issued_at_unix_ms(), now_unix_ms)) {
    return std::nullopt;
  }
  Result body = heartbeats_.Answer(snapshot, *request);
  if (!body.ok()) return std::nullopt;
  health_.RecordHeartbeat(request->node_id(), std::move(*request->mutable_load()),
                          envelope.issued_at_unix_ms());
  response.set_body(*std::move(body));
  response.set_cluster_unix_ms(now_unix_ms);
  response.set_protocol_version(kProtocolVersion);
  mark.set_signature(ComputeMarkSignature(credentials->mark_secret, mark));
  return response;
}

bool MetaService::UpdateWriterState() {
  const std::optional<WriterInfo> writer = store_.GetWriter();
  if (!writer || !writer->is_local) return false;
  if (std::exchange(term_, writer->term) != writer->term) {
    environment_.node_cache = {};
    heartbeats_ = {};
    credentials_ = {};
  }
  health_.AdvanceTime(writer->term, Clock::now());
  return true;
}

Task<MetaService::Result> MetaService::RunQuery(const proto::MetaRequest& request,
                                                MetaMethodKind kind, bool is_from_gateway) {
  if (IsMethod<proto::GetNodeTableRequest>(request)) {
    CO_ASSIGN_OR_RETURN(auto body, metadata::ParseRequestBody<proto::GetNodeTableRequest>(request));
    co_return co_await views_.GetNodeTable(std::move(body));
  }
  ++query_count_;
  const absl::Cleanup finish = [this] { --query_count_; };
  Result result;
  const auto make_query = [&](const KeyValueReader& state) {
    return [&, arrival_time = Clock::now()] {
      const absl::Status status = CheckQueryDelay(arrival_time);
      const auto* observer = is_from_gateway ? &lookup_observer_ : nullptr;
      result = status.ok() ? metadata::RunQuery(state, request, observer) : status;
    };
  };
  if (!IsLongQuery(kind, request.body().size())) {
    CO_RETURN_IF_ERROR(co_await store_.RunLinearizableRead([&](const KeyValueReader& state) {
      return short_queries_.Run(make_query(state), query_count_ <= kMaxInlineQueryCount);
    }));
    co_return result;
  }
  CO_ASSIGN_OR_RETURN(const ReadSnapshot snapshot, co_await store_.GetLinearizableSnapshot());
  co_await scan_pool_.Run(make_query(*snapshot));
  if (result.ok() && IsMethod<proto::SelectColdBlocksRequest>(request)) {
    co_return co_await reads_.AddReadRates(*std::move(result), scan_pool_);
  }
  co_return result;
}

Task<MetaService::Result> MetaService::RunTransaction(const proto::MetaRequest& request) {
  if (IsMethod<proto::ReportBadCopiesRequest>(request)) LogBadCopies(request);
  // The store may keep the function after Execute has returned an unknown outcome.
  struct Call {
    proto::MetaRequest request;
    std::string response;
  };
  const auto call = std::make_shared<Call>(Call{.request = request});
  const auto run = [this, call](KeyValueTransaction& transaction) {
    environment_.now_unix_ms = GetUnixMilliseconds();
    ASSIGN_OR_RETURN(call->response,
                     metadata::RunTransaction(transaction, environment_, call->request));
    return absl::OkStatus();
  };
  const bool is_upload = IsMethod<proto::CommitAppendsRequest>(request) ||
                         IsMethod<proto::CommitWriteRequest>(request);
  // The first five are short requests that read thousands of records.
  const bool is_bulk = IsMethod<proto::ChangeDisksRequest>(request) ||
                       IsMethod<proto::CollectGarbageRequest>(request) ||
                       IsMethod<proto::ExpireRecordsRequest>(request) ||
                       IsMethod<proto::MigrateCopyDigestsRequest>(request) ||
                       IsMethod<proto::CountStoredObjectsRequest>(request) ||
                       (!is_upload && request.body().size() > kMaxShortTransactionBytes);
  TransactionFunction dry_run;
  // The record of a random object is on the disk, which the event loop must not wait for.
  if (is_bulk || is_upload || IsMethod<proto::DeleteObjectsRequest>(request)) {
    dry_run = [call, quarantine = environment_.quarantine_duration](KeyValueTransaction& state) {
      const metadata::Environment environment{.now_unix_ms = GetUnixMilliseconds(),
                                              .group_id = call->request.group_id(),
                                              .quarantine_duration = quarantine};
      return metadata::RunTransaction(state, environment, call->request).status();
    };
  }
  CO_RETURN_IF_ERROR(
      co_await store_.Execute(run, {.dry_run = std::move(dry_run), .is_bulk = is_bulk}));
  co_return std::move(call->response);
}

Task<MetaService::Result> MetaService::SyncGroup(const proto::MetaRequest& envelope) {
  CO_ASSIGN_OR_RETURN(const auto request,
                      metadata::ParseRequestBody<proto::SyncGroupRequest>(envelope));
  // The health is older than the records, so a node that has restarted is never taken for one that
  // is alive and reconciled.
  const std::string liveness = liveness_.Publish(
      health_, metadata::ReadClusterStatus(*store_.GetLocalSnapshot()).node_count(),
      request.liveness_version(), Clock::now());
  CO_ASSIGN_OR_RETURN(const std::string response, co_await RunTransaction(envelope));
  co_return response + liveness;
}

Task<MetaService::Result> MetaService::RecordHeartbeat(const proto::MetaRequest& envelope) {
  CO_ASSIGN_OR_RETURN(const auto request,
                      metadata::ParseRequestBody<proto::NodeHeartbeatRequest>(envelope));
  Result response = heartbeats_.Answer(store_.GetLocalSnapshot(), request);
  if (!response.ok()) {
    // Only a current snapshot may refuse a node.
    CO_ASSIGN_OR_RETURN(const ReadSnapshot snapshot, co_await store_.GetLinearizableSnapshot());
    response = heartbeats_.Answer(snapshot, request);
  }
  if (response.ok())
    health_.RecordHeartbeat(request.node_id(), request.load(), envelope.issued_at_unix_ms());
  co_return response;
}

Task<MetaService::Result> MetaService::RecordReads(proto::MetaRequest request) {
  CO_ASSIGN_OR_RETURN(*request.mutable_body(), co_await reads_.RecordRates(request));
  if (request.body().empty()) co_return proto::MetaAck().SerializeAsString();
  co_return co_await RunTransaction(request);
}

Task<MetaService::Result> MetaService::CallWriter(proto::MetaRequest request) {
  auto call = UpdateWriterState() ? Handle(std::move(request)) : query_writer_(std::move(request));
  CO_ASSIGN_OR_RETURN(proto::MetaResponse response, co_await std::move(call));
  if (response.redirect()) co_return absl::UnavailableError("the metadata writer has changed");
  co_return std::move(*response.mutable_body());
}

bool MetaService::MayRemoveRecords() {
  // A group that the root has not confirmed may have been rolled back, or lack a freeze.
  const RootLink* link = groups_.root_link();
  return IsClusterTimeSynchronized() && UpdateWriterState() && groups_.CheckReady().ok() &&
         (link == nullptr || link->IsCurrent());
}

Task<void> MetaService::ExpireRecordsForever() {
  const auto run_step = [this](const proto::ExpireRecordsRequest& body) -> Task<Result> {
    proto::MetaRequest request = MakeOwnRequest<proto::ExpireRecordsRequest>();
    request.set_body(body.SerializeAsString());
    request.set_is_partitioned(groups_.is_partitioned());
    co_return co_await RunTransaction(request);
  };
  return RunExpirationLoop({.is_writer = [this] { return UpdateWriterState(); },
                            .may_run = [this] { return MayRemoveRecords(); },
                            .run_step = run_step});
}

Task<void> MetaService::CollectGarbageForever() {
  while (true) {
    proto::CollectGarbageResponse response;
    response.set_finished(true);
    if (MayRemoveRecords()) {
      const proto::MetaRequest request = MakeOwnRequest<proto::CollectGarbageRequest>();
      if (const Result result = co_await RunTransaction(request); result.ok()) {
        STRIPELINE_CHECK(response.ParseFromString(*result));
      } else {
        spdlog::warn("garbage collection: {}", result.status().ToString());
      }
    }
    if (response.finished()) co_await Sleep(kGarbageInterval);
  }
}

// One step at a time, each with a dry run, so customers' transactions go first.
Task<void> MetaService::MigrateRecordsForever() {
  const auto find_due_step = [&]() -> std::optional<proto::MetaRequest> {
    if (!IsClusterTimeSynchronized() || !UpdateWriterState()) return std::nullopt;
    const auto snapshot = store_.GetLocalSnapshot();
    const metadata::Reader state(*snapshot);
    if (IsCompactionIndexMigrationDue(state)) {
      return MakeOwnRequest<proto::MigrateCompactionIndexRequest>();
    }
    if (IsDigestMigrationDue(state)) return MakeOwnRequest<proto::MigrateCopyDigestsRequest>();
    if (IsObjectCountDue(state)) return MakeOwnRequest<proto::CountStoredObjectsRequest>();
    return std::nullopt;
  };
  while (true) {
    if (const std::optional<proto::MetaRequest> request = find_due_step()) {
      const Result result = co_await RunTransaction(*request);
      if (result.ok()) continue;
      spdlog::warn("migration of stored records: {}", result.status().ToString());
    }
    co_await Sleep(kGarbageInterval);
  }
}

Task<void> MetaService::MoveSlotsForever() {
  SlotMover mover(background_);
  std::vector<Task<void>> tasks;
  tasks.push_back(mover.MoveSlotsForever());
  tasks.push_back(mover.PurgeNamesForever());
  tasks.push_back(SendReleasesForever(background_));
  co_await WhenAll(std::move(tasks));
}

Task<void> MetaService::AdvanceTimeForever() {
  while (true) {
    UpdateWriterState();
    co_await Sleep(kHealthInterval);
  }
}

}  // namespace stripeline
