#include "meta/root_link.h"

#include <spdlog/spdlog.h>

#include <memory>
#include <utility>

#include "metadata/disk_state.h"
#include "metadata/root_copy.h"

namespace stripeline {
namespace {

constexpr Duration kSyncInterval = 250ms;
// Requests that make the groups catch up, such as those for an absent bucket, cost the root at most
// one transaction in this time.
constexpr Duration kMinRootInterval = 2ms;
constexpr Duration kRootTimeout = 2s;
constexpr Duration kMaxHealthAge = 2s;

absl::StatusOr<bool> ApplyToStore(KeyValueTransaction& store,
                                  const proto::SyncGroupRequest& request,
                                  const proto::SyncGroupResponse& response) {
  const metadata::Environment environment{.now_unix_ms = GetUnixMilliseconds()};
  metadata::Transaction state(store, environment, RawId::Generate().ToBytes());
  ASSIGN_OR_RETURN(const bool is_complete, metadata::ApplySyncResponse(state, request, response));
  state.Finish();
  return is_complete;
}

}  // namespace

Task<void> RootLink::SyncForever() {
  while (true) {
    const bool is_due = std::exchange(is_report_due_, false) || !HasTriedInThisTerm() ||
                        Clock::now() >= start_time_ + kSyncInterval;
    if (is_due && FindLocalTerm() && IsClusterTimeSynchronized())
      (co_await syncs_.Call()).IgnoreError();
    co_await Sleep(kSyncInterval / 5);
  }
}

Task<absl::Status> RootLink::CatchUp() {
  if (HasTriedInThisTerm() && !status_.ok()) co_return status_;
  co_return co_await syncs_.Call();
}

std::optional<uint64_t> RootLink::FindLocalTerm() const {
  const std::optional<WriterInfo> writer = store_.GetWriter();
  return writer && writer->is_local ? std::optional(writer->term) : std::nullopt;
}

bool RootLink::HasTriedInThisTerm() const { return term_ && term_ == FindLocalTerm(); }

bool RootLink::IsCurrent() const { return Clock::now() < current_until_ && HasTriedInThisTerm(); }

Task<absl::Status> RootLink::SyncAndRecord() {
  co_await SleepUntil(start_time_ + group_count_ * kMinRootInterval);
  const std::optional<uint64_t> term = FindLocalTerm();
  if (!term) co_return absl::UnavailableError("no longer the metadata writer");
  absl::StatusOr<bool> has_more = true;
  while (has_more.value_or(false)) {
    start_time_ = Clock::now();
    has_more = co_await SyncOnce();
  }
  if (has_more.ok()) {
    current_until_ = start_time_ + kMaxHealthAge;
  } else if (term != term_) {
    current_until_ = {};
  }
  if (has_more.status().code() != status_.code()) {
    if (has_more.ok()) spdlog::info("caught up with the root");
    if (!has_more.ok())
      spdlog::warn("cannot catch up with the root: {}", has_more.status().ToString());
  }
  term_ = term;
  co_return status_ = has_more.status();
}

Task<absl::StatusOr<bool>> RootLink::SyncOnce() {
  CO_ASSIGN_OR_RETURN(const ReadSnapshot snapshot, co_await store_.GetLinearizableSnapshot());
  const metadata::Reader state(*snapshot);
  CO_RETURN_IF_ERROR(metadata::CheckStoreGroup(state, group_, kMaxGroupCount));
  proto::SyncGroupRequest request = metadata::MakeSyncRequest(state, group_);
  *request.mutable_mark() = store_.GetHistoryMark();
  *request.mutable_checked_mark() = checked_mark_;
  request.set_liveness_version(liveness_version_);
  CO_ASSIGN_OR_RETURN(proto::SyncGroupResponse response,
                      co_await root_.Call(request, kRootTimeout));
  CO_ASSIGN_OR_RETURN(const bool is_lost, co_await store_.FreezeIfLost(response.witnessed_mark()));
  checked_mark_ = response.witnessed_mark();
  const bool has_more = is_lost || response.has_more();
  is_report_due_ = !response.entries().empty() || response.membership().SerializeAsString() !=
                                                      request.membership().SerializeAsString();
  std::optional<proto::NodeLiveness> liveness;
  if (response.has_liveness() && !liveness.emplace().ParseFromString(response.liveness())) {
    co_return absl::InternalError("the root sent a malformed NodeLiveness");
  }
  const uint64_t liveness_version = response.liveness_version();
  response.clear_liveness();
  CO_ASSIGN_OR_RETURN(const bool is_complete,
                      co_await Apply(snapshot, std::move(request), std::move(response)));
  if (!is_complete) co_return true;
  // Only now, so that a node that has restarted never counts as both alive and reconciled.
  if (liveness) liveness_ = *std::move(liveness);
  liveness_version_ = liveness_version;
  co_return has_more ||
      !metadata::CheckRootCopyIsUsable(metadata::Reader(*store_.GetLocalSnapshot())).ok();
}

Task<absl::StatusOr<bool>> RootLink::Apply(const ReadSnapshot& snapshot,
                                           proto::SyncGroupRequest request,
                                           proto::SyncGroupResponse response) {
  if (response.entries().empty()) {
    BufferedTransaction trial(*snapshot);
    CO_ASSIGN_OR_RETURN(const bool is_complete, ApplyToStore(trial, request, response));
    if (trial.writes().empty()) co_return is_complete;
  }
  // The store may keep the functions after Execute has returned an unknown outcome.
  struct Exchange {
    proto::SyncGroupRequest request;
    proto::SyncGroupResponse response;
    bool is_complete = false;
  };
  const auto exchange = std::make_shared<Exchange>(std::move(request), std::move(response));
  const auto apply = [exchange](KeyValueTransaction& store) {
    ASSIGN_OR_RETURN(exchange->is_complete,
                     ApplyToStore(store, exchange->request, exchange->response));
    return absl::OkStatus();
  };
  const auto dry_run = [exchange](KeyValueTransaction& store) {
    return ApplyToStore(store, exchange->request, exchange->response).status();
  };
  CO_RETURN_IF_ERROR(co_await store_.Execute(apply, {.dry_run = dry_run}));
  co_return exchange->is_complete;
}

const proto::NodeStatus* RootLink::FindException(NodeId node_id) const {
  const auto entry = liveness_.exceptions().find(node_id);
  return entry == liveness_.exceptions().end() ? nullptr : &entry->second;
}

bool RootLink::IsNodeAlive(NodeId node_id) const {
  if (!IsCurrent() || node_id >= liveness_.node_count()) return false;
  const proto::NodeStatus* status = FindException(node_id);
  return status == nullptr || (status->alive() && status->reported());
}

void RootLink::ProvideHealth(metadata::Environment& environment) const {
  environment.group_id = group_;
  environment.is_node_alive = [this](NodeId node_id) { return IsNodeAlive(node_id); };
  environment.is_disk_serving = [this](NodeId node_id, DiskIndex disk_index) {
    const proto::NodeStatus* status = FindException(node_id);
    return IsNodeAlive(node_id) &&
           (status == nullptr || GetDiskState(status->load(), disk_index) == proto::DISK_SERVING);
  };
  environment.get_node_status = [this](NodeId node_id) {
    const proto::NodeStatus* exception = FindException(node_id);
    proto::NodeStatus status;
    status.set_alive(true);
    if (exception != nullptr && IsCurrent()) status = *exception;
    // A failover of the root must not delay this group's writes.
    status.set_reported(true);
    return status;
  };
}

}  // namespace stripeline
