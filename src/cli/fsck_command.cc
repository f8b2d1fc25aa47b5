// `stripeline fsck`: a full check of the disks against the metadata.

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cli/meta_connection.h"
#include "client/placement_options.h"
#include "maintenance/fsck.h"
#include "maintenance/fsck_replacements.h"

namespace stripeline {
namespace {

constexpr Duration kReconcileTimeout = 30s;
constexpr Duration kProgressInterval = 10s;

struct FsckArguments {
  bool is_quick = false;
  bool is_read_only = false;
  bool force_unfreeze = false;
  bool accept_data_loss = false;
  std::string rate;
};

void PrintJsonReport(const FsckReport& report, bool deletes_frozen) {
  nlohmann::json problems = nlohmann::json::array();
  for (const auto& [kind, detail] : report.problems) {
    problems.push_back({{"kind", kind}, {"detail", detail}});
  }
  PrintJson({{"ok", report.problems.empty()},
             {"deletes_frozen", deletes_frozen},
             {"node_count", report.node_count},
             {"copy_count", report.copy_count},
             {"adopted_copy_count", report.adopted_copy_count},
             {"rebuilt_block_count", report.rebuilt_block_count},
             {"verified_bytes", report.verified_bytes},
             {"object_count", report.object_count},
             {"block_count", report.block_count},
             {"stripe_count", report.stripe_count},
             {"problem_counts", report.problem_counts},
             {"problems", std::move(problems)}});
}

void PrintReport(const FsckReport& report, bool deletes_frozen) {
  for (const auto& [kind, detail] : report.problems) absl::PrintF("%s: %s\n", kind, detail);
  absl::PrintF("Checked %d objects, %d blocks, %d stripes, and %d copies on %d nodes (%s read)%s\n",
               report.object_count, report.block_count, report.stripe_count, report.copy_count,
               report.node_count, FormatByteSize(report.verified_bytes),
               report.problems.empty() ? ": no problems" : "");
  if (report.adopted_copy_count > 0) absl::PrintF("Adopted %d files\n", report.adopted_copy_count);
  if (report.rebuilt_block_count > 0) {
    absl::PrintF("Rebuilt %d blocks from later stripes\n", report.rebuilt_block_count);
  }
  if (deletes_frozen) absl::PrintF("Deletes stay frozen\n");
}

// Returns nullopt unless deletes are frozen.
std::optional<std::string> GetFreezeId(const ClusterViewWatcher& watcher) {
  const proto::ClusterRecord& cluster = watcher.view().cluster();
  if (!cluster.deletes_frozen()) return std::nullopt;
  return cluster.delete_freeze_id();
}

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

void PrintRepairWait(size_t block_count) {
  absl::FPrintF(stderr, "Waiting for repair to replicate %d blocks\n", block_count);
}

// Runs every check, and ends the freeze of deletes if their result allows it.
Task<absl::Status> CheckCluster(FsckContext& context, const ClusterConfig& config,
                                const FsckArguments& arguments) {
  const std::optional<std::string> freeze_id = GetFreezeId(context.cluster);
  if (freeze_id) {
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

  if (!freeze_id || arguments.is_read_only) co_return absl::OkStatus();
  if (arguments.force_unfreeze) {
    CO_ASSIGN_OR_RETURN(
        const auto refusal,
        co_await FindUnfreezeRefusal(context, config, arguments.accept_data_loss, PrintRepairWait));
    if (refusal) {
      context.report.AddProblem("unfreeze_refused", *refusal);
      co_return absl::OkStatus();
    }
  } else if (arguments.is_quick || !context.report.problems.empty()) {
    co_return absl::OkStatus();
  }
  proto::UnfreezeDeletesRequest request;
  request.set_freeze_id(*freeze_id);
  co_return (co_await context.meta.Call(std::move(request))).status();
}

Task<void> PrintProgress(const FsckReport& report, Event& has_finished) {
  while (!co_await has_finished.WaitFor(kProgressInterval)) {
    uint64_t problem_count = 0;
    for (const auto& [kind, count] : report.problem_counts) problem_count += count;
    absl::FPrintF(
        stderr,
        "Checking: %d copies (%s read), %d blocks, %d stripes, %d objects; %d problems so "
        "far\n",
        report.copy_count, FormatByteSize(report.verified_bytes), report.block_count,
        report.stripe_count, report.object_count, problem_count);
  }
}

Task<absl::Status> CheckClusterWithProgress(FsckContext& context, const ClusterConfig& config,
                                            const FsckArguments& arguments) {
  absl::Status status;
  Event has_finished;
  const auto check = [&]() -> Task<void> {
    status = co_await CheckCluster(context, config, arguments);
    has_finished.Set();
  };
  std::vector<Task<void>> tasks;
  tasks.push_back(check());
  tasks.push_back(PrintProgress(context.report, has_finished));
  co_await WhenAll(std::move(tasks));
  co_return status;
}

Task<absl::Status> RunFsck(ClientContext& client, FsckArguments arguments) {
  MetaConnection connection(client);
  RpcClient rpc(client.executor, client.tls, /*is_low_priority=*/true);
  FsckContext context{.meta = connection.meta,
                      .cluster = connection.cluster,
                      .rpc = rpc,
                      .options = {.verify_contents = !arguments.is_quick,
                                  .report_to_meta = !arguments.is_read_only,
                                  .max_pieces_per_rack = client.config.max_pieces_per_rack}};
  CO_ASSIGN_OR_RETURN(context.options.placement, GetPlacementOptions(client.config));
  if (!arguments.rate.empty()) {
    CO_ASSIGN_OR_RETURN(context.options.bytes_per_second, ParseRate(arguments.rate));
  }
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  if (GetFreezeId(connection.cluster)) {
    CO_RETURN_IF_ERROR(co_await WaitForNodes(connection.cluster));
  }
  connection.cluster.InvalidateOnRecovery();
  const std::optional<std::string> initial_freeze_id = GetFreezeId(connection.cluster);
  absl::Status status = co_await CheckClusterWithProgress(context, client.config, arguments);
  if (status.ok()) status = co_await connection.cluster.Refresh();

  FsckReport& report = context.report;
  const std::optional<std::string> freeze_id = GetFreezeId(connection.cluster);
  // A recovery by a member of an earlier release changes only the ID of the freeze.
  const bool is_stale =
      connection.cluster.is_invalidated() || (freeze_id && freeze_id != initial_freeze_id);
  if (is_stale) {
    // The files that this recovery orphaned may be missing from the report.
    report.AddProblem("stale_check", "the metadata was recovered during the check; run fsck again");
  } else {
    CO_RETURN_IF_ERROR(status);
  }
  (client.is_json ? PrintJsonReport : PrintReport)(report, is_stale || freeze_id.has_value());
  if (report.problems.empty()) co_return absl::OkStatus();
  co_return absl::DataLossError("fsck found problems: " + absl::StrJoin(report.problem_counts, " ",
                                                                        absl::PairFormatter("=")));
}

void DefineFsck(CLI::App& root) {
  CLI::App* command = root.add_subcommand("fsck", "Check the disks against the metadata");
  const auto arguments = std::make_shared<FsckArguments>();
  command->add_flag("--quick", arguments->is_quick, "Check that files exist, without reading them");
  CLI::Option* read_only = command->add_flag(
      "--read-only", arguments->is_read_only,
      "Do not queue bad copies for repair or quarantine orphans, and do not unfreeze deletes");
  CLI::Option* force_unfreeze =
      command
          ->add_flag(
              "--force-unfreeze", arguments->force_unfreeze,
              "Unfreeze deletes despite problems; files that no known block needs are then deleted")
          ->excludes(read_only);
  command
      ->add_flag("--accept-data-loss", arguments->accept_data_loss,
                 "Unfreeze even if known blocks still depend on the parities of later stripes")
      ->needs(force_unfreeze);
  command->add_option("--rate", arguments->rate, "Disk rate on each node (default 200MiB/s)");
  SetClientAction(*command,
                  [arguments](ClientContext& context) { return RunFsck(context, *arguments); });
}

const CommandRegistration kFsck(DefineFsck);

}  // namespace
}  // namespace stripeline
