// `stripeline fsck`: a full check of the disks against the metadata.

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "cli/meta_connection.h"
#include "client/placement_options.h"
#include "maintenance/fsck.h"

namespace stripeline {
namespace {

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

// A node that was added after the backup may hold the only copies of blocks that it lists.
void ReportUnregisteredNodes(const ClusterConfig& config, FsckContext& context) {
  std::set<std::string> names;
  for (const auto& node : context.cluster.view().nodes()) names.insert(node.declaration().name());
  for (const ProcessConfig& node : config.nodes) {
    if (names.contains(node.name)) continue;
    context.report.AddProblem("unchecked_node", node.name + ": is configured but has not started");
    context.report.unchecked_node_names.push_back(node.name);
  }
}

// A new writer presumes a node alive until its first heartbeat is overdue. The copies on a dead one
// would count as readable meanwhile, and nothing would be adopted or rebuilt in their place.
Task<absl::Status> WaitForHeartbeats(ClusterViewWatcher& cluster) {
  const auto is_presumed = [](const auto& node) { return node.alive() && !node.reported(); };
  while (std::ranges::any_of(cluster.view().statuses(), is_presumed)) {
    co_await Sleep(200ms);
    CO_RETURN_IF_ERROR(co_await cluster.Refresh());
  }
  co_return absl::OkStatus();
}

// Returns why a forced end of the freeze could delete files that known blocks need.
Task<absl::StatusOr<std::optional<std::string>>> FindUnfreezeRefusal(
    FsckContext& context, const FsckArguments& arguments) {
  // The copies listed for an unchecked node may not exist, and its unindexed files may be needed.
  if (!context.report.unchecked_node_names.empty()) {
    co_return "start these nodes, or run `drain --no-wait` for each: " +
        absl::StrJoin(context.report.unchecked_node_names, " ");
  }
  if (!context.report.unchecked_disk_names.empty()) {
    co_return "mount these disks, or run `disk remove` for each: " +
        absl::StrJoin(context.report.unchecked_disk_names, ", ");
  }
  if (arguments.accept_data_loss) co_return std::nullopt;
  if (context.report.problem_counts.contains(kFailedRebuild)) {
    co_return "lost blocks have yet to be rebuilt; run fsck again, or add --accept-data-loss";
  }
  const auto print_wait = [](size_t count) {
    absl::FPrintF(stderr, "Waiting for repair to replicate %d blocks\n", count);
  };
  CO_ASSIGN_OR_RETURN(const size_t block_count,
                      co_await WaitUntilParitiesAreUnneeded(context, print_wait));
  if (block_count == 0) co_return std::nullopt;
  co_return absl::StrCat(block_count,
                         " blocks lack replicas and depend on orphaned parities; run fsck again "
                         "when repair has finished, or add --accept-data-loss");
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
  const std::optional<std::string> initial_freeze_id = GetFreezeId(connection.cluster);
  if (initial_freeze_id) {
    CO_RETURN_IF_ERROR(co_await WaitForHeartbeats(connection.cluster));
    ReportUnregisteredNodes(client.config, context);
  }
  co_await CheckDisks(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  co_await RebuildLostBlocks(context);
  CO_RETURN_IF_ERROR(co_await CheckRecords(context));

  FsckReport& report = context.report;
  const bool has_passed = report.problems.empty() && !arguments.is_quick;
  const bool is_forced = initial_freeze_id && arguments.force_unfreeze;
  std::optional<std::string> refusal;
  if (is_forced) {
    CO_ASSIGN_OR_RETURN(refusal, co_await FindUnfreezeRefusal(context, arguments));
  }
  if (refusal) {
    report.AddProblem("unfreeze_refused", *refusal);
  } else if (is_forced || (initial_freeze_id && !arguments.is_read_only && has_passed)) {
    proto::UnfreezeDeletesRequest request;
    request.set_freeze_id(*initial_freeze_id);
    CO_RETURN_IF_ERROR((co_await connection.meta.Call(std::move(request))).status());
  }
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  const std::optional<std::string> freeze_id = GetFreezeId(connection.cluster);
  if (freeze_id && freeze_id != initial_freeze_id) {
    // The files that this recovery orphaned may be missing from the report.
    report.AddProblem("stale_check", "the metadata was recovered during the check; run fsck again");
  }
  (client.is_json ? PrintJsonReport : PrintReport)(report, freeze_id.has_value());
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
