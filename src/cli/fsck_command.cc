// `stripeline fsck`: a full check of the disks against the metadata.

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <utility>
#include <vector>

#include "cli/meta_connection.h"
#include "client/placement_options.h"
#include "maintenance/fsck.h"
#include "net/role.h"

namespace stripeline {
namespace {

constexpr Duration kProgressInterval = 10s;

struct FsckArguments {
  bool is_quick = false;
  bool checks_only_changes = false;
  bool resume = false;
  double disk_share = FsckOptions().disk_share;
  bool is_read_only = false;
  bool force_unfreeze = false;
  bool accept_data_loss = false;
  std::string rate;
};

void PrintJsonReport(const FsckReport& report) {
  nlohmann::json problems = nlohmann::json::array();
  for (const auto& [kind, detail] : report.problems) {
    problems.push_back({{"kind", kind}, {"detail", detail}});
  }
  PrintJson({{"ok", report.problems.empty()},
             {"deletes_frozen", report.are_deletes_frozen},
             {"resumed", report.is_resumed},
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

void PrintReport(const FsckReport& report) {
  for (const auto& [kind, detail] : report.problems) absl::PrintF("%s: %s\n", kind, detail);
  absl::PrintF("Checked %d objects, %d blocks, %d stripes, and %d copies on %d nodes (%s read)%s\n",
               report.object_count, report.block_count, report.stripe_count, report.copy_count,
               report.node_count, FormatByteSize(report.verified_bytes),
               report.problems.empty() ? ": no problems" : "");
  if (report.is_resumed) absl::PrintF("These figures include the interrupted run\n");
  if (report.adopted_copy_count > 0) absl::PrintF("Adopted %d files\n", report.adopted_copy_count);
  if (report.rebuilt_block_count > 0) {
    absl::PrintF("Rebuilt %d blocks from later stripes\n", report.rebuilt_block_count);
  }
  if (report.are_deletes_frozen) absl::PrintF("Deletes stay frozen\n");
}

void PrintRepairWait(size_t block_count) {
  absl::FPrintF(stderr, "Waiting for repair to replicate %d blocks\n", block_count);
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

Task<absl::Status> RunFsckWithProgress(FsckContext& context, const ClusterConfig& config) {
  absl::Status status;
  Event has_finished;
  const auto check = [&]() -> Task<void> {
    status = co_await RunFsck(context, config);
    has_finished.Set();
  };
  std::vector<Task<void>> tasks;
  tasks.push_back(check());
  tasks.push_back(PrintProgress(context.report, has_finished));
  co_await WhenAll(std::move(tasks));
  co_return status;
}

Task<absl::Status> RunCommand(ClientContext& client, FsckArguments arguments) {
  MetaConnection connection(client);
  RpcClient rpc(client.executor, client.tls, /*is_low_priority=*/true);
  FsckContext context{.meta = connection.groups,
                      .cluster = connection.cluster,
                      .rpc = rpc,
                      .options = {.report_to_meta = !arguments.is_read_only,
                                  .force_unfreeze = arguments.force_unfreeze,
                                  .accept_data_loss = arguments.accept_data_loss,
                                  .resume = arguments.resume,
                                  .disk_share = arguments.disk_share,
                                  .max_pieces_per_rack = client.config.max_pieces_per_rack,
                                  .on_repair_wait = PrintRepairWait}};
  CO_ASSIGN_OR_RETURN(context.options.placement, GetPlacementOptions(client.config));
  if (arguments.is_quick) context.options.scope = FsckScope::kQuick;
  if (arguments.checks_only_changes) context.options.scope = FsckScope::kChanges;
  // It has a connection to every node.
  CO_RETURN_IF_ERROR(RaiseOpenFileLimit());
  if (!arguments.rate.empty()) {
    CO_ASSIGN_OR_RETURN(context.options.bytes_per_second, ParseRate(arguments.rate));
  }
  CO_RETURN_IF_ERROR(co_await RunFsckWithProgress(context, client.config));
  const FsckReport& report = context.report;
  (client.is_json ? PrintJsonReport : PrintReport)(report);
  if (report.problems.empty()) co_return absl::OkStatus();
  co_return absl::DataLossError("fsck found problems: " + absl::StrJoin(report.problem_counts, " ",
                                                                        absl::PairFormatter("=")));
}

void DefineFsck(CLI::App& root) {
  CLI::App* command = root.add_subcommand("fsck", "Check the disks against the metadata");
  const auto arguments = std::make_shared<FsckArguments>();
  CLI::Option* quick = command->add_flag("--quick", arguments->is_quick,
                                         "Check that files exist, without reading them");
  CLI::Option* read_only = command->add_flag(
      "--read-only", arguments->is_read_only,
      "Do not queue bad copies for repair or quarantine orphans, and do not unfreeze deletes");
  CLI::Option* changes =
      command
          ->add_flag("--changes", arguments->checks_only_changes,
                     "After a restore, read only the blocks that it can have affected")
          ->excludes(quick, read_only);
  command->add_flag("--resume", arguments->resume, "Continue an interrupted run, if there is one")
      ->excludes(changes);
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
  command->add_option("--disk-share", arguments->disk_share, "The part of each disk's time")
      ->check(CLI::Range(0.001, 1.0))
      ->capture_default_str();
  command->add_option("--rate", arguments->rate,
                      "Also limit each node to this rate, such as 200MiB/s");
  SetClientAction(*command,
                  [arguments](ClientContext& context) { return RunCommand(context, *arguments); });
}

const CommandRegistration kFsck(DefineFsck);

}  // namespace
}  // namespace stripeline
