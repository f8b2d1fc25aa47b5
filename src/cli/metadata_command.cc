// `stripeline metadata`: the state, backup and recovery of the metadata replicas.

#include <algorithm>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "client/meta_client.h"
#include "metalog/backup.h"
#include "metalog/identity.h"
#include "metalog/recovery_quorum.h"
#include "metalog/voter_calls.h"

namespace stripeline {
namespace {

namespace pb = metalog::pb;

constexpr Duration kForceRecoveryTimeout = 60s;

std::string GetVoterState(const pb::MemberStatus& voter,
                          const std::vector<pb::MemberStatus>& voters,
                          const std::string& voter_set) {
  if (voter.is_disk_stalled()) return "stalled";
  if (!metalog::CheckVoterEligibility(voter, voters, voter_set).ok()) return "mismatched";
  if (voter.has_local_writer()) return "writer";
  if (voter.member_generation() != 0) return "member";
  return voter.has_joined() ? "waiting" : "empty";
}

Task<absl::Status> ShowStatus(ClientContext& context) {
  RpcClient client(context.executor, context.tls);
  const auto voters = co_await metalog::ProbeVoters(context.config, client);
  const std::string voter_set = metalog::FormatVoterSet(context.config);
  nlohmann::json rows = nlohmann::json::array();
  for (const ProcessConfig& meta : context.config.metas) {
    if (!meta.is_voter) continue;
    const auto voter = std::ranges::find(voters, meta.name, &pb::MemberStatus::name);
    const bool is_reachable = voter != voters.end();
    const std::string state =
        is_reachable ? GetVoterState(*voter, voters, voter_set) : "unreachable";
    const pb::Position position = is_reachable ? voter->position() : pb::Position();
    rows.push_back({{"name", meta.name},
                    {"state", state},
                    {"generation", position.generation()},
                    {"index", position.index()}});
    if (!context.is_json) {
      std::cout << absl::StrFormat("%-12s %-12s %s\n", meta.name, state,
                                   is_reachable ? metalog::FormatPosition(position) : "");
    }
  }
  const bool has_writer = std::ranges::any_of(voters, &pb::MemberStatus::has_local_writer);
  if (context.is_json) PrintJson({{"has_writer", has_writer}, {"voters", rows}});
  CO_ASSIGN_OR_RETURN(const MetalogOptions options, ParseMetalogOptions(context.config));
  absl::Status quorum = metalog::CheckRecoveryQuorum(
      metalog::SelectEligibleVoters(voters, voter_set), metalog::GetModeAfterTimeout(options));
  for (const pb::MemberStatus& voter : voters) {
    const absl::Status eligibility = metalog::CheckVoterEligibility(voter, voters, voter_set);
    // Different configurations need a restart, not the forced recovery that `quorum` suggests.
    if (absl::IsFailedPrecondition(eligibility)) co_return eligibility;
    if (!eligibility.ok()) quorum = AddContext(quorum, ToStd(eligibility.message()));
  }
  CO_RETURN_IF_ERROR(quorum);
  if (has_writer) co_return absl::OkStatus();
  co_return absl::UnavailableError("no metadata writer yet; the voters can recover by themselves");
}

Task<absl::Status> ForceRecovery(ClientContext& context) {
  RpcClient client(context.executor, context.tls);
  const auto voters =
      metalog::SelectEligibleVoters(co_await metalog::ProbeVoters(context.config, client),
                                    metalog::FormatVoterSet(context.config));
  CO_RETURN_IF_ERROR(metalog::CheckRecoveryQuorum(voters, metalog::RecoveryMode::kForced));
  CO_ASSIGN_OR_RETURN(const pb::Generation generation,
                      co_await client.Call<pb::Generation>(
                          context.config.FindProcess(voters.front().name())->address,
                          pb::ForceRecoveryRequest(), {.timeout = kForceRecoveryTimeout}));
  if (context.is_json) {
    PrintJson({{"generation", generation.number()},
               {"source", generation.source()},
               {"index", generation.base().index()}});
  } else {
    std::cout << absl::StrFormat(
        "Resuming from %s at %s.\n"
        "S3 and archival are suspended: repeat each `key revoke` and `archive set-share` that may "
        "be lost, then run `stripeline metadata confirm`.\n"
        "Deletes are frozen until `stripeline fsck` passes.\n",
        generation.source(), metalog::FormatPosition(generation.base()));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ConfirmPolicy(ClientContext& context) {
  MetaClient meta(context.executor, context.tls, context.config);
  // The voters may still be electing a writer after a forced recovery.
  CO_RETURN_IF_ERROR(
      (co_await meta.Call(proto::ConfirmPolicyRequest(), kForceRecoveryTimeout)).status());
  if (context.is_json) {
    PrintJson({{"policy_suspended", false}});
  } else {
    std::cout << "The keys of `stripeline key list` and the shares of `stripeline archive status` "
                 "are in force.\n";
  }
  co_return absl::OkStatus();
}

void PrintBackup(const pb::BackupRecord& backup, const std::string& summary, bool is_json) {
  uint64_t size_bytes = 0;
  for (const pb::CheckpointFile& file : backup.files()) size_bytes += file.size_bytes();
  if (is_json) {
    PrintJson({{"cluster_id", backup.cluster_id()},
               {"generation", backup.position().generation()},
               {"index", backup.position().index()},
               {"size_bytes", size_bytes}});
  } else {
    std::cout << absl::StrFormat("%s: cluster_id=%s position=%s size_bytes=%d\n", summary,
                                 backup.cluster_id(), metalog::FormatPosition(backup.position()),
                                 size_bytes);
  }
}

Task<absl::Status> CreateBackup(ClientContext& context, std::string directory) {
  RpcClient client(context.executor, context.tls);
  CO_ASSIGN_OR_RETURN(const pb::BackupRecord backup,
                      co_await metalog::CreateBackup(context.config, client, directory));
  PrintBackup(backup, "Wrote " + directory, context.is_json);
  co_return absl::OkStatus();
}

// Runs on the voter's machine, which does not have the admin key.
absl::Status RestoreBackup(const ClusterConfig& config, const std::string& directory,
                           const std::string& name, bool is_json) {
  const ProcessConfig* process = config.FindProcess(name);
  if (process == nullptr || process->role != Role::kMeta || !process->is_voter) {
    return absl::NotFoundError("the configuration has no meta voter named \"" + name + "\"");
  }
  ASSIGN_OR_RETURN(const pb::BackupRecord backup,
                   metalog::RestoreBackup(directory, config, *process));
  PrintBackup(backup,
              "Restored; start the voters and run `stripeline metadata force-recover`, then "
              "`stripeline metadata confirm`",
              is_json);
  return absl::OkStatus();
}

void DefineMetadata(CLI::App& root) {
  CLI::App* group = root.add_subcommand("metadata", "Inspect, back up and recover the metadata");
  group->require_subcommand(1);
  SetClientAction(*group->add_subcommand("status", "Show each voter's state and log position"),
                  ShowStatus);

  const auto directory = std::make_shared<std::string>();
  CLI::App* backup = group->add_subcommand("backup", "Copy the metadata of the running cluster");
  backup->add_option("--output", *directory, "A directory that does not exist yet")->required();
  SetClientAction(
      *backup, [directory](ClientContext& context) { return CreateBackup(context, *directory); });

  const auto name = std::make_shared<std::string>();
  CLI::App* restore = group->add_subcommand("restore", "Copy a backup into a stopped, empty voter");
  restore->add_option("--from", *directory, "The backup directory")->required();
  restore->add_option("--name", *name, "A voter on this machine")->required();
  const CLI::Option* json = restore->add_flag("--json")->description("Print JSON");
  SetConfigAction(*restore, [directory, name, json](const ClusterConfig& config) {
    return RestoreBackup(config, *directory, *name, json->count() > 0);
  });

  CLI::App* force = group->add_subcommand(
      "force-recover", "Resume from the most recent reachable voter, and freeze deletes");
  force->add_flag("--accept-data-loss")->description("Acknowledged writes may be lost")->required();
  SetClientAction(*force, ForceRecovery);

  SetClientAction(
      *group->add_subcommand(
          "confirm", "Confirm the keys and shares after a recovery, and resume S3 and archival"),
      ConfirmPolicy);
}

const CommandRegistration kMetadata(DefineMetadata);

}  // namespace
}  // namespace stripeline
