// `stripeline fsck`: a full check of the disks against the metadata.

#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/meta_connection.h"
#include "maintenance/fsck.h"

namespace stripeline {
namespace {

struct FsckArguments {
  bool is_quick = false;
  bool is_read_only = false;
  bool force_unfreeze = false;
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
  if (deletes_frozen) absl::PrintF("Deletes stay frozen\n");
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
  if (!arguments.rate.empty()) {
    CO_ASSIGN_OR_RETURN(context.options.bytes_per_second, ParseRate(arguments.rate));
  }
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  // The disks are compared with the metadata as it is now. If a recovery freezes deletes later in
  // the run, the files that it orphaned are not in the report.
  const bool can_unfreeze =
      !arguments.is_read_only && connection.cluster.view().cluster().deletes_frozen();
  co_await CheckDisks(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  CO_RETURN_IF_ERROR(co_await CheckRecords(context));

  const FsckReport& report = context.report;
  bool deletes_frozen = connection.cluster.view().cluster().deletes_frozen();
  const bool has_passed = report.problems.empty() && !arguments.is_quick;
  if (deletes_frozen && can_unfreeze && (has_passed || arguments.force_unfreeze)) {
    CO_RETURN_IF_ERROR((co_await connection.meta.Call(proto::SetDeleteFreezeRequest())).status());
    deletes_frozen = false;
  }
  (client.is_json ? PrintJsonReport : PrintReport)(report, deletes_frozen);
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
      "Do not queue bad copies for repair or orphans for deletion, and do not unfreeze deletes");
  command
      ->add_flag(
          "--force-unfreeze", arguments->force_unfreeze,
          "Unfreeze deletes despite problems; files unknown to the metadata are then deleted")
      ->excludes(read_only);
  command->add_option("--rate", arguments->rate, "Disk rate on each node (default 200MiB/s)");
  SetClientAction(*command,
                  [arguments](ClientContext& context) { return RunFsck(context, *arguments); });
}

const CommandRegistration kFsck(DefineFsck);

}  // namespace
}  // namespace stripeline
