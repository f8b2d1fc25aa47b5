// The order of the checks, and the end of a freeze of deletes.

#include "maintenance/fsck.h"

#include <algorithm>
#include <utility>

#include "maintenance/fsck_replacements.h"

namespace stripeline {
namespace {

constexpr Duration kReconcileTimeout = 30s;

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

// Runs every check, and ends the freeze of deletes if their result allows it.
Task<absl::Status> CheckCluster(FsckContext& context, const ClusterConfig& config) {
  const proto::ClusterRecord cluster = context.cluster.view().cluster();
  if (cluster.deletes_frozen()) {
    // A node that was added after the backup may hold the only copies of blocks that it lists.
    for (const std::string& name : ListUnregisteredNodes(config, context.cluster.view())) {
      context.report.AddProblem("unchecked_node", name + ": is configured but has not started");
    }
  }
  co_await CheckDisks(context);
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  context.unchecked_storage = FindUncheckedStorage(context, config);
  co_await AdoptProposedFiles(context, BlockEvidence::kManifests);
  co_await RebuildLostBlocks(context);
  co_await AdoptProposedFiles(context, BlockEvidence::kSingleNode);
  CO_RETURN_IF_ERROR(co_await CheckRecords(context));

  const FsckOptions& options = context.options;
  if (!cluster.deletes_frozen() || !options.report_to_meta) co_return absl::OkStatus();
  if (options.force_unfreeze) {
    CO_ASSIGN_OR_RETURN(const auto refusal,
                        co_await FindUnfreezeRefusal(context, config, options.accept_data_loss,
                                                     options.on_repair_wait));
    if (refusal) {
      context.report.AddProblem("unfreeze_refused", *refusal);
      co_return absl::OkStatus();
    }
  } else if (!options.verify_contents || !context.report.problems.empty()) {
    co_return absl::OkStatus();
  }
  proto::UnfreezeDeletesRequest request;
  request.set_freeze_id(cluster.delete_freeze_id());
  co_return (co_await context.meta.Call(std::move(request))).status();
}

}  // namespace

Task<absl::Status> RunFsck(FsckContext& context, const ClusterConfig& config) {
  ClusterViewWatcher& cluster = context.cluster;
  CO_RETURN_IF_ERROR(co_await cluster.Refresh());
  if (cluster.view().cluster().deletes_frozen()) CO_RETURN_IF_ERROR(co_await WaitForNodes(cluster));
  cluster.InvalidateOnRecovery();
  absl::Status status = co_await CheckCluster(context, config);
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
