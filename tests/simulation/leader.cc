// The leader's view of the nodes, and reclaim.

#include "tests/simulation/leader.h"

#include "client/cluster_view.h"

namespace stripeline::simulation {

Leader::Leader(World& world, Process& process, uint64_t epoch, TimePoint links_idle_at)
    : world_(world),
      process_(process),
      links_idle_at_(links_idle_at),
      leases_(std::make_shared<NodeLeases>(epoch)),
      directory_(leases_),
      engine_changed_(process),
      repair_ledger_(world.topology, {.share_override = kRepairShare}) {
  process.Spawn(PollClusterView());
  process.Spawn(RefreshDirectory());
  process.Spawn(Reclaim());
  process.Spawn(ArchiveForever());
  process.Spawn(RepairForever());
  process.Spawn(ScrubForever());
}

Coroutine<> Leader::PollClusterView() {
  for (;; co_await process_.Sleep(700ms)) {
    proto::GetClusterViewRequest request;
    request.set_known_topology_version(view_.cluster().topology_version());
    absl::StatusOr<proto::ClusterView> update = co_await CallMeta(request);
    if (!update.ok()) continue;
    if (update->nodes().empty()) {
      view_.mutable_statuses()->Swap(update->mutable_statuses());
      continue;
    }
    view_ = *std::move(update);
    view_topology_ = *BuildTopology(view_);
  }
}

Coroutine<> Leader::RefreshDirectory() {
  for (;; co_await process_.Sleep(200ms)) {
    if (!view_.nodes().empty()) directory_.Refresh(view_, view_topology_, process_.now());
  }
}

void Leader::AddTombstones(
    const google::protobuf::RepeatedPtrField<proto::CopyRecord>& tombstones) {
  for (const proto::CopyRecord& copy : tombstones) reclaim_queue_.AddTombstone(copy);
}

Coroutine<> Leader::Reclaim() {
  const auto is_reachable = [&](NodeId node) {
    return directory_.FindSession(node, process_.now()).has_value();
  };
  for (;; co_await process_.SleepBetween(300ms, 1500ms)) {
    const auto spares = co_await CallMeta(proto::ListSpareStripesRequest());
    if (MayReclaimSpares() && spares.ok() && !spares->stripe_ids().empty()) {
      proto::ReclaimSparesRequest request;
      request.set_epoch(directory_.epoch());
      *request.mutable_stripe_ids() = spares->stripe_ids();
      (co_await CallMeta(request)).IgnoreError();
    }
    if (const auto page = co_await CallMeta(proto::ListTombstonesRequest()); page.ok()) {
      AddTombstones(page->copies());
    }
    for (DeleteBatch& batch : reclaim_queue_.TakeBatches(process_.now(), true, is_reachable)) {
      process_.Spawn(DeleteAndPurge(std::move(batch)));
    }
  }
}

Coroutine<> Leader::DeleteAndPurge(DeleteBatch batch) {
  Node& node = *world_.nodes[batch.node];
  const auto deleted = co_await world_.network.Call(
      process_, node, 1s, [&node, ids = batch.copy_ids] { return node.DeleteCopies(ids); });
  if (deleted.ok()) {
    proto::PurgeCopiesRequest purge;
    for (const std::string& copy_id : batch.copy_ids) {
      proto::CopyLocation& copy = *purge.add_copies();
      copy.set_copy_id(copy_id);
      copy.set_node_id(batch.node);
    }
    (co_await CallMeta(purge)).IgnoreError();
  }
  if (batch.cause != proto::TOMBSTONE_CAUSE_UNSPECIFIED) reclaim_queue_.FinishBatch(batch);
}

Coroutine<> Leader::ReportBadCopies(std::vector<proto::CopyLocation> copies) {
  if (copies.empty()) co_return;
  proto::ReportBadCopiesRequest request;
  request.mutable_copies()->Add(copies.begin(), copies.end());
  (co_await CallMeta(request)).IgnoreError();
}

Coroutine<absl::StatusOr<proto::AttemptResult>> Leader::AbortAttempt(std::string attempt_id) {
  if (world_.bug == PlantedBug::kNeverAbortAttempts) {
    proto::AttemptResult assumed;
    assumed.set_state(proto::OPERATION_ABORTED);
    co_return assumed;
  }
  proto::AbortAttemptsRequest request;
  request.add_attempt_ids(attempt_id);
  CO_ASSIGN_OR_RETURN(const auto response, co_await CallMetaUntilAnswered(request));
  co_return response.results(0);
}

}  // namespace stripeline::simulation
