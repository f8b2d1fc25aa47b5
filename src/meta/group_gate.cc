#include "meta/group_gate.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <utility>

#include "metadata/groups.h"
#include "metadata/ownership.h"
#include "metadata/root_changes.h"
#include "metadata/root_copy.h"
#include "metadata/state_machine.h"

namespace stripeline {
namespace {

using metadata::IsMethod;

constexpr Duration kCheckInterval = 100ms;
// Below the client's timeout for one RPC.
constexpr Duration kGroupWaitTimeout = 3s;
constexpr Duration kGroupWaitInterval = 20ms;

// Returns whether the request's promise holds only once every group has applied it.
bool MustReachAllGroups(const proto::MetaRequest& envelope) {
  if (IsMethod<proto::PutAccessKeyRequest>(envelope)) {
    const auto request = metadata::ParseRequestBody<proto::PutAccessKeyRequest>(envelope);
    return request.ok() && request->key().revoked();
  }
  if (IsMethod<proto::PutBucketSettingRequest>(envelope)) return true;
  if (!IsMethod<proto::SetMaintenanceRequest>(envelope)) return false;
  const auto request = metadata::ParseRequestBody<proto::SetMaintenanceRequest>(envelope);
  return request.ok() && request->duration_ms() > 0;
}

}  // namespace

GroupGate::GroupGate(ReplicatedStore& store, const GroupOptions& options, ServeFunction serve,
                     WriterQueryFunction query_writer)
    : store_(store),
      options_(options),
      serve_(std::move(serve)),
      query_writer_(std::move(query_writer)) {
  if (options.group != kRootGroup)
    root_link_.emplace(store, options.group, options.group_count, options.clients->root());
}

absl::Status GroupGate::CheckAddressee(const proto::MetaRequest& request) const {
  if (request.group_id() != options_.group) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "a request for metadata group %d has reached group %d; deploy one configuration everywhere",
        request.group_id(), options_.group));
  }
  // Its listings would lack objects. Servers learn the published groups by themselves.
  const GroupId client_count = std::max(request.group_count(), 1U);
  const GroupId cluster_count = std::max(required_group_count_, published_group_count_);
  if (client_count < cluster_count && !IsMethod<proto::SyncGroupRequest>(request) &&
      (request.needs_all_groups() || published_group_count_ < cluster_count)) {
    return absl::FailedPreconditionError(
        absl::StrCat("the cluster has ", cluster_count, kMissingGroupsMessage, client_count));
  }
  return store_status_;
}

absl::Status GroupGate::CheckReady() {
  RETURN_IF_ERROR(store_status_);
  if (!is_partitioned()) return absl::OkStatus();
  const ReadSnapshot snapshot = store_.GetLocalSnapshot();
  if (checked_snapshot_.lock() != snapshot) {
    checked_snapshot_ = snapshot;
    const metadata::Reader state(*snapshot);
    if (root_link_) {
      snapshot_status_ = metadata::CheckRootCopyIsUsable(state);
    } else if (state.Contains(metadata::kRootPositionKey) || !metadata::IsClusterNew(state)) {
      snapshot_status_ = absl::OkStatus();
    } else {
      snapshot_status_ = absl::UnavailableError("the root has yet to assign the slots");
    }
  }
  if (!root_link_ || !root_link_->HasTriedInThisTerm()) return snapshot_status_;
  // The root has refused this store.
  if (absl::IsFailedPrecondition(root_link_->status())) return root_link_->status();
  if (snapshot_status_.ok() || root_link_->status().ok()) return snapshot_status_;
  return AddContext(snapshot_status_, ToStd(root_link_->status().message()));
}

Task<GroupGate::Response> GroupGate::Handle(proto::MetaRequest request, bool is_from_gateway) {
  request.set_group_id(options_.group);
  request.set_is_partitioned(true);
  request.set_root_copy(root_link_ ? proto::ROOT_COPY_UNCHECKED : proto::ROOT_COPY_CURRENT);
  return root_link_ ? HandleOutsideRoot(std::move(request), is_from_gateway)
                    : HandleInRoot(std::move(request), is_from_gateway);
}

Task<GroupGate::Response> GroupGate::HandleInRoot(proto::MetaRequest request,
                                                  bool is_from_gateway) {
  store_.NoteWitnessedMark(request.known_mark());
  CO_RETURN_IF_ERROR(CheckReady());
  const bool must_wait = MustReachAllGroups(request);
  Response response = co_await serve_(std::move(request), is_from_gateway);
  if (must_wait && response.ok() && !response->redirect())
    CO_RETURN_IF_ERROR(co_await WaitForGroups());
  co_return response;
}

Task<absl::Status> GroupGate::WaitForGroups() {
  CO_ASSIGN_OR_RETURN(const ReadSnapshot snapshot, co_await store_.GetLinearizableSnapshot());
  const uint64_t number = metadata::GetRootPosition(metadata::Reader(*snapshot)).change_number();
  for (const TimePoint deadline = Clock::now() + kGroupWaitTimeout;;
       co_await Sleep(kGroupWaitInterval)) {
    const auto groups =
        metadata::ListLaggingGroups(metadata::Reader(*store_.GetLocalSnapshot()), number);
    if (groups.empty()) co_return absl::OkStatus();
    if (Clock::now() < deadline) continue;
    co_return absl::UnavailableError(absl::StrCat(
        "the root has stored the change, but the metadata groups ", absl::StrJoin(groups, ", "),
        " have not applied it; repeat the command once they run"));
  }
}

Task<GroupGate::Response> GroupGate::HandleOutsideRoot(proto::MetaRequest request,
                                                       bool is_from_gateway) {
  if (metadata::IsRootOnlyMethod(request.method())) {
    co_return absl::FailedPreconditionError(
        absl::StrCat(request.method(), " is for the root, not for group ", options_.group));
  }
  store_.NoteWitnessedMark(request.known_mark());
  // A new writer may lack a revocation, or have been rolled back.
  if (IsWriter() && !root_link_->HasTriedInThisTerm())
    (co_await root_link_->CatchUp()).IgnoreError();
  if (IsMethod<proto::CatchUpWithRootRequest>(request)) {
    CO_RETURN_IF_ERROR(co_await root_link_->CatchUp());
    co_return proto::MetaResponse();
  }
  CO_RETURN_IF_ERROR(CheckReady());
  Response response = co_await serve_(request, is_from_gateway);
  // Another group is about to name these blocks, so a rollback to before them must be noticed.
  if (IsMethod<proto::CommitBlocksRequest>(request) && response.ok() && !response->redirect()) {
    (co_await CatchUpWithRoot()).IgnoreError();
  }
  if (!metadata::IsStaleRootCopyError(response.status())) co_return response;
  const bool is_current = (co_await CatchUpWithRoot()).ok();
  request.set_root_copy(is_current ? proto::ROOT_COPY_CURRENT : proto::ROOT_COPY_UNREACHABLE);
  co_return co_await serve_(std::move(request), is_from_gateway);
}

Task<absl::Status> GroupGate::CatchUpWithRoot() {
  if (!root_link_) co_return absl::OkStatus();
  const absl::Status status = co_await (IsWriter() ? root_link_->CatchUp() : writer_calls_.Call());
  if (status.ok() || absl::IsFailedPrecondition(status)) co_return status;
  co_return absl::UnavailableError(
      absl::StrCat("cannot catch up with the root: ", status.message()));
}

Task<absl::Status> GroupGate::AskWriterToCatchUp() {
  proto::MetaRequest request;
  request.set_method(proto::CatchUpWithRootRequest::descriptor()->name());
  co_return (co_await query_writer_(std::move(request))).status();
}

Task<void> GroupGate::RunForever() {
  if (root_link_) Spawn(co_await boost::asio::this_coro::executor, root_link_->SyncForever());
  for (;; co_await Sleep(kCheckInterval)) {
    bool should_initialize = false;
    {
      const ReadSnapshot snapshot = store_.GetLocalSnapshot();
      const metadata::Reader state(*snapshot);
      store_status_ = metadata::CheckStoreGroup(state, options_.group, options_.group_count);
      const std::vector<GroupId> groups = metadata::ListDataGroups(state);
      required_group_count_ = groups.empty() ? 1 : groups.back() + 1;
      published_group_count_ = metadata::ReadClusterStatus(*snapshot).group_count();
      should_initialize = is_partitioned() && !root_link_ && store_status_.ok() &&
                          metadata::MayInitializeGroups(state);
    }
    if (!should_initialize || !IsWriter()) continue;
    const auto initialize = [group_count = options_.group_count](KeyValueTransaction& store) {
      metadata::InitializeGroups(store, group_count);
      return absl::OkStatus();
    };
    (co_await store_.Execute(initialize)).IgnoreError();
  }
}

}  // namespace stripeline
