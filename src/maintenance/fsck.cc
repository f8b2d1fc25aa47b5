// The order of the checks, and the end of a freeze of deletes.

#include "maintenance/fsck.h"

#include <algorithm>
#include <utility>

#include "maintenance/fsck_replacements.h"
#include "metadata/recovery.h"

namespace stripeline {
namespace {

constexpr Duration kReconcileTimeout = 30s;
constexpr Duration kProgressStoreInterval = 10s;
constexpr const char* kMovedSlotsAdvice = "slots moved during the check; run fsck again";

// A new writer presumes a node alive until its first heartbeat is overdue. The copies on a dead one
// would count as readable meanwhile, and nothing would be adopted or rebuilt in their place. Those
// on a node or disk that has yet to be reconciled would count as lost.
Task<absl::Status> WaitForNodes(ClusterViewWatcher& cluster) {
  const TimePoint deadline = Clock::now() + kReconcileTimeout;
  const auto is_pending = [&](const proto::NodeRecord& node) {
    const proto::NodeStatus& status = cluster.status(node.node_id());
    const bool is_reconciling =
        !node.reconciled() ||
        std::ranges::count(status.load().disks(), proto::DISK_OPENING, &proto::DiskLoad::state) > 0;
    return status.alive() && (!status.reported() || (is_reconciling && Clock::now() < deadline));
  };
  while (std::ranges::any_of(cluster.view().nodes(), is_pending)) {
    co_await Sleep(200ms);
    CO_RETURN_IF_ERROR(co_await cluster.Refresh());
  }
  co_return absl::OkStatus();
}

// A restored group has forgotten which of its blocks the other groups had released. Their files are
// gone, and no object is left whose deletion would end the problem. Readable ones stay, because
// uploads are not listed.
Task<absl::Status> ReleaseUnusedLostBlocks(FsckContext& context) {
  if (context.lost_block_ids.empty() || !context.options.report_to_meta ||
      context.report.is_resumed || context.cluster.view().cluster().deletes_frozen()) {
    co_return absl::OkStatus();
  }
  CO_ASSIGN_OR_RETURN(const auto map, co_await context.meta.Call(proto::GetSlotMapRequest()));
  if (!HaveSlotsMoved(map)) co_return absl::OkStatus();
  for (const std::string& block_id : context.lost_block_ids) {
    if (context.used_damaged_block_ids.contains(block_id)) continue;
    proto::ApplyReleasesRequest request;
    request.add_records()->add_block_ids(block_id);
    CO_RETURN_IF_ERROR((co_await context.GetOwner(block_id).Call(std::move(request))).status());
  }
  co_return absl::OkStatus();
}

// Checks the records, and that each slot had one owner throughout. The objects of a slot that moves
// meanwhile may be in neither group's listing.
Task<absl::Status> CheckRecordsOfAllSlots(FsckContext& context) {
  if (context.meta.group_count() == 1) co_return co_await CheckRecords(context);
  CO_ASSIGN_OR_RETURN(const SlotCoverage before, co_await FetchSlotCoverage(context.meta));
  CO_RETURN_IF_ERROR(co_await CheckRecords(context));
  CO_ASSIGN_OR_RETURN(const SlotCoverage after, co_await FetchSlotCoverage(context.meta));
  if (after == before && after.IsComplete()) co_return co_await ReleaseUnusedLostBlocks(context);
  if (after == before && context.cluster.view().cluster().deletes_frozen()) {
    context.report.AddProblem(
        kUnownedSlots,
        absl::StrCat("slot_count=", after.ListDoubtfulSlots().size(),
                     ": a restored group lacks slots that it had received; restore a later backup "
                     "of it, or also the group that gave them, or run `metadata adopt-slots`"));
  } else {
    context.report.AddProblem(kMovedSlots, kMovedSlotsAdvice);
  }
  co_return absl::OkStatus();
}

// Runs every check, and ends the freeze of deletes if their result allows it.
Task<absl::Status> CheckCluster(FsckContext& context, const ClusterConfig& config) {
  const proto::ClusterRecord cluster = context.cluster.view().cluster();
  if (cluster.deletes_frozen()) {
    // A node that was added after the backup may hold the only copies of blocks that it lists.
    for (const std::string& name : ListUnregisteredNodes(config, context.cluster.view())) {
      context.report.AddProblem("unchecked_node", name + ": is configured but has not started");
    }
  }
  CO_RETURN_IF_ERROR(co_await CheckDisks(context));
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  context.unchecked_storage = FindUncheckedStorage(context, config);
  co_await AdoptProposedFiles(context, BlockEvidence::kManifests);
  co_await RebuildLostBlocks(context);
  co_await AdoptProposedFiles(context, BlockEvidence::kSingleNode);
  if (context.options.scope == FsckScope::kChanges) {
    // Only the rebuild has learned which blocks the lost files of forgotten stripes replace.
    CO_ASSIGN_OR_RETURN(const bool has_bad_copy,
                        co_await VerifyChangedBlocks(context, context.protected_block_ids));
    if (has_bad_copy)
      context.report.AddProblem(kFailedRebuild, "a source has proved to be corrupt");
  }
  bool checks_all_records = context.options.scope != FsckScope::kChanges;
  if (!checks_all_records && context.meta.group_count() > 1) {
    // Only the names of the other groups show which blocks a restored one has forgotten.
    CO_ASSIGN_OR_RETURN(const auto map, co_await context.meta.Call(proto::GetSlotMapRequest()));
    checks_all_records = HaveSlotsMoved(map);
  }
  CO_RETURN_IF_ERROR(co_await (checks_all_records ? CheckRecordsOfAllSlots(context)
                                                  : CheckChangedRecords(context)));

  const FsckOptions& options = context.options;
  if (!cluster.deletes_frozen() || !options.report_to_meta) co_return absl::OkStatus();
  if (context.meta.group_count() > 1) {
    // A recovery cancels each move, which may already have been completed in the lost history.
    for (const auto& status : co_await context.meta.CallAll(proto::GetGroupStatusRequest())) {
      CO_RETURN_IF_ERROR(status.status());
      if (status->moves().has_outgoing()) context.report.AddProblem(kMovedSlots, kMovedSlotsAdvice);
    }
  }
  if (options.force_unfreeze) {
    CO_ASSIGN_OR_RETURN(const auto refusal,
                        co_await FindUnfreezeRefusal(context, config, options.accept_data_loss,
                                                     options.on_repair_wait));
    if (refusal) {
      context.report.AddProblem("unfreeze_refused", *refusal);
      co_return absl::OkStatus();
    }
  } else if (options.scope == FsckScope::kQuick || !context.report.problems.empty()) {
    co_return absl::OkStatus();
  }
  proto::UnfreezeDeletesRequest request;
  request.set_freeze_id(cluster.delete_freeze_id());
  co_return (co_await context.meta.Call(std::move(request))).status();
}

// As CheckCluster, and stores the progress. A check during a freeze cannot be resumed, because it
// must see the records as they are after its own adoptions.
Task<absl::Status> CheckClusterResumably(FsckContext& context, const ClusterConfig& config) {
  const FsckOptions& options = context.options;
  const proto::ClusterRecord& cluster = context.cluster.view().cluster();
  if (cluster.deletes_frozen() || options.scope == FsckScope::kChanges ||
      !SupportsParallelScans(context.cluster)) {
    co_return co_await CheckCluster(context, config);
  }
  MetaClient& root = context.meta.root();
  const std::string name = options.scope == FsckScope::kFull ? "fsck" : "fsck-quick";
  CO_ASSIGN_OR_RETURN(const auto slots, co_await root.Call(proto::GetSlotMapRequest()));
  const std::string run_key = absl::StrCat("slot_map=", ComputeCrc32c(slots.SerializeAsString()),
                                           " ", "report_to_meta=", options.report_to_meta,
                                           " group_count=", context.meta.group_count(),
                                           " recovery_number=", GetRecoveryNumber(cluster));
  proto::FsckProgress stored;
  if (options.resume) CO_RETURN_IF_ERROR(co_await LoadScanProgress(root, name, stored));
  bool is_stored = stored.run_key() == run_key;
  if (is_stored) {
    context.progress = FsckProgress::FromProto(stored);
    context.report.AddPart(context.progress.findings);
    context.report.is_resumed = true;
  }

  absl::Status status;
  Event has_finished;
  const auto check = [&]() -> Task<void> {
    status = co_await CheckCluster(context, config);
    has_finished.Set();
  };
  const auto store_progress = [&]() -> Task<void> {
    while (!co_await has_finished.WaitFor(kProgressStoreInterval)) {
      stored = context.progress.ToProto();
      stored.set_run_key(run_key);
      is_stored = true;
      co_await StoreScanProgress(root, name, stored.SerializeAsString());
    }
  };
  std::vector<Task<void>> tasks;
  tasks.push_back(check());
  tasks.push_back(store_progress());
  co_await WhenAll(std::move(tasks));
  if (status.ok() && is_stored) co_await StoreScanProgress(root, name, "");
  co_return status;
}

}  // namespace

void FsckContext::RecordNodeResult(NodeId node, const absl::Status& status) {
  if (status.ok() || !failed_nodes.insert(node).second) return;
  checked_disks.erase(node);
  const proto::NodeRecord& record = cluster.node(node);
  // A drained node may be switched off at any time.
  if (record.mode() == proto::NODE_DRAINED && !cluster.view().cluster().deletes_frozen()) return;
  report.AddProblem("unchecked_node",
                    absl::StrCat(record.declaration().name(), ": ", status.message()));
}

Task<absl::Status> RunFsck(FsckContext& context, const ClusterConfig& config) {
  ClusterViewWatcher& cluster = context.cluster;
  CO_RETURN_IF_ERROR(co_await cluster.Refresh());
  if (cluster.view().cluster().deletes_frozen()) CO_RETURN_IF_ERROR(co_await WaitForNodes(cluster));
  cluster.InvalidateOnRecovery();
  if (context.options.scope == FsckScope::kChanges && !SupportsParallelScans(cluster)) {
    co_return absl::FailedPreconditionError(
        "--changes needs every process to be upgraded; run fsck without it");
  }
  absl::Status status = co_await CheckClusterResumably(context, config);
  if (status.ok()) status = co_await cluster.Refresh();
  context.report.are_deletes_frozen =
      cluster.is_invalidated() || cluster.view().cluster().deletes_frozen();
  if (!cluster.is_invalidated()) co_return status;
  // The files that this recovery orphaned may be missing from the report.
  context.report.AddProblem("stale_check",
                            "the metadata was recovered during the check; run fsck again");
  co_return absl::OkStatus();
}

}  // namespace stripeline
