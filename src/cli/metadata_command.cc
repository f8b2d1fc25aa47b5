// `stripeline metadata`: the state, backup and recovery of the metadata replicas.

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <deque>
#include <iostream>
#include <memory>
#include <nlohmann/json.hpp>
#include <numeric>
#include <optional>
#include <set>

#include "cli/command.h"
#include "cli/meta_connection.h"
#include "cli/metadata_rebalance.h"
#include "client/group_discovery.h"
#include "config/files.h"
#include "metadata/recovery.h"
#include "metalog/backup.h"
#include "metalog/identity.h"
#include "metalog/recovery_quorum.h"
#include "metalog/voter_calls.h"
#include "monitoring/group_health.h"

namespace stripeline {
namespace {

namespace fs = std::filesystem;
namespace pb = metalog::pb;

constexpr Duration kForceRecoveryTimeout = 60s;
constexpr Duration kGroupStatusTimeout = 5s;
constexpr Duration kSlotClaimTimeout = 30s;

std::string GetVoterState(const pb::MemberStatus& voter,
                          const std::vector<pb::MemberStatus>& voters,
                          const std::string& voter_set) {
  if (voter.is_disk_stalled()) return "stalled";
  if (!metalog::CheckVoterEligibility(voter, voters, voter_set).ok()) return "mismatched";
  if (voter.has_local_writer()) return "writer";
  if (voter.member_generation() != 0) return "member";
  return voter.has_joined() ? "waiting" : "empty";
}

// Returns the groups that --group selects: all by default.
absl::StatusOr<std::vector<GroupId>> SelectGroups(const ClusterConfig& config,
                                                  std::optional<GroupId> group) {
  const GroupId group_count = config.GetMetaGroupCount();
  if (group && *group >= group_count) {
    return absl::NotFoundError(
        absl::StrCat("the configuration has no [[metas]] with group = ", *group));
  }
  std::vector<GroupId> groups(group ? 1 : group_count);
  std::iota(groups.begin(), groups.end(), group.value_or(kRootGroup));
  return groups;
}

// Names `group` in an error, if there are several.
absl::Status AddGroupContext(const absl::Status& status, const ClusterConfig& config,
                             GroupId group) {
  return config.GetMetaGroupCount() == 1 ? status
                                         : AddContext(status, absl::StrCat("group ", group));
}

void ReportVoters(const ClientContext& context, GroupId group,
                  const std::vector<pb::MemberStatus>& voters, nlohmann::json& rows) {
  const ClusterConfig config = context.config.SelectMetaGroup(group);
  const std::string voter_set = metalog::FormatVoterSet(config);
  if (!context.is_json && context.config.GetMetaGroupCount() > 1) {
    std::cout << "Group " << group << (group == kRootGroup ? " (root)" : "") << '\n';
  }
  for (const ProcessConfig& meta : config.metas) {
    if (!meta.is_voter) continue;
    const auto voter = std::ranges::find(voters, meta.name, &pb::MemberStatus::name);
    const bool is_reachable = voter != voters.end();
    const std::string state =
        is_reachable ? GetVoterState(*voter, voters, voter_set) : "unreachable";
    const pb::Position position = is_reachable ? voter->position() : pb::Position();
    rows.push_back({{"name", meta.name},
                    {"group", group},
                    {"state", state},
                    {"generation", position.generation()},
                    {"index", position.index()}});
    if (!context.is_json) {
      std::cout << absl::StrFormat("%-12s %-12s %s\n", meta.name, state,
                                   is_reachable ? metalog::FormatPosition(position) : "");
    }
  }
}

bool HasWriter(const std::vector<pb::MemberStatus>& voters) {
  return std::ranges::any_of(voters, &pb::MemberStatus::has_local_writer);
}

absl::Status CheckVoters(const ClusterConfig& config, const std::vector<pb::MemberStatus>& voters) {
  const std::string voter_set = metalog::FormatVoterSet(config);
  ASSIGN_OR_RETURN(const MetalogOptions options, ParseMetalogOptions(config));
  absl::Status quorum = metalog::CheckRecoveryQuorum(
      metalog::SelectEligibleVoters(voters, voter_set), metalog::GetModeAfterTimeout(options));
  for (const pb::MemberStatus& voter : voters) {
    const absl::Status eligibility = metalog::CheckVoterEligibility(voter, voters, voter_set);
    // Different configurations need a restart, not the forced recovery that `quorum` suggests.
    if (absl::IsFailedPrecondition(eligibility)) return eligibility;
    if (!eligibility.ok()) quorum = AddContext(quorum, ToStd(eligibility.message()));
  }
  RETURN_IF_ERROR(quorum);
  if (HasWriter(voters)) return absl::OkStatus();
  return absl::UnavailableError("no metadata writer yet; the voters can recover by themselves");
}

Task<absl::Status> ShowStatus(ClientContext& context, std::optional<GroupId> selected_group) {
  CO_ASSIGN_OR_RETURN(const std::vector<GroupId> groups,
                      SelectGroups(context.config, selected_group));
  RpcClient client(context.executor, context.tls);
  std::deque<ClusterConfig> configs;
  std::vector<Task<std::vector<pb::MemberStatus>>> probes;
  probes.reserve(groups.size());
  for (const GroupId group : groups) {
    probes.push_back(
        metalog::ProbeVoters(configs.emplace_back(context.config.SelectMetaGroup(group)), client));
  }
  const auto voters = co_await WhenAll(std::move(probes));
  nlohmann::json rows = nlohmann::json::array();
  absl::Status status;
  for (size_t index = 0; index < groups.size(); ++index) {
    ReportVoters(context, groups[index], voters[index], rows);
    status.Update(
        AddGroupContext(CheckVoters(configs[index], voters[index]), context.config, groups[index]));
  }
  if (context.is_json)
    PrintJson({{"has_writer", std::ranges::all_of(voters, HasWriter)}, {"voters", rows}});
  CO_RETURN_IF_ERROR(status);
  // A group with a writer serves only if the root has admitted it.
  for (const GroupId group : groups) {
    if (group == kRootGroup) continue;
    MetaClient meta(context.executor, context.tls, context.config, group);
    const auto answer = co_await meta.Call(proto::GetGroupStatusRequest(), kGroupStatusTimeout);
    CO_RETURN_IF_ERROR(AddGroupContext(answer.status(), context.config, group));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ForceRecovery(ClientContext& context, std::optional<GroupId> selected_group) {
  CO_ASSIGN_OR_RETURN(const std::vector<GroupId> groups,
                      SelectGroups(context.config, selected_group));
  if (groups.size() > 1)
    co_return absl::InvalidArgumentError("--group is required with several groups");
  const ClusterConfig config = context.config.SelectMetaGroup(groups.front());
  RpcClient client(context.executor, context.tls);
  const auto voters = metalog::SelectEligibleVoters(co_await metalog::ProbeVoters(config, client),
                                                    metalog::FormatVoterSet(config));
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
    std::cout << absl::StrFormat("Resuming from %s at %s.\n", generation.source(),
                                 metalog::FormatPosition(generation.base()));
    if (groups.front() == kRootGroup) {
      std::cout
          << "S3 and archival are suspended: repeat each `key revoke` and `archive set-share` that "
             "may be lost, then run `stripeline metadata confirm`.\n";
    }
    std::cout << "Deletes are frozen until `stripeline fsck` passes.\n"
                 "Nothing expires by a lifecycle rule until `stripeline lifecycle resume`.\n";
  }
  co_return absl::OkStatus();
}

// A restored root serves the slots that it has since given away, until their owners claim them.
Task<absl::Status> WaitForSlotClaims(ClientContext& context) {
  MetaGroups groups(context.executor, context.tls, context.config);
  if (groups.group_count() == 1) co_return absl::OkStatus();
  ClusterViewWatcher cluster(context.executor, groups.root());
  for (const TimePoint deadline = Clock::now() + kSlotClaimTimeout;; co_await Sleep(200ms)) {
    CO_RETURN_IF_ERROR(co_await cluster.Refresh(kForceRecoveryTimeout));
    CO_ASSIGN_OR_RETURN(const auto root,
                        co_await groups.root().Call(proto::GetGroupStatusRequest()));
    std::set<GroupId> silent_groups;
    for (GroupId group = 1; group < groups.group_count(); ++group) silent_groups.insert(group);
    for (const proto::GroupRecord& record : root.groups()) {
      if (record.position().recovery_number() == GetRecoveryNumber(cluster.view().cluster()))
        silent_groups.erase(record.group_id());
    }
    if (silent_groups.empty()) break;
    if (Clock::now() < deadline) continue;
    co_return absl::UnavailableError(absl::StrCat(
        "the metadata groups ", absl::StrJoin(silent_groups, ", "),
        " have not reported their slots; start or restore them, or add --without-groups if no slot "
        "has moved to them since the backup"));
  }
  // The backup may predate the directory.
  CO_ASSIGN_OR_RETURN(const auto map, co_await groups.root().Call(proto::GetSlotMapRequest()));
  if (!HaveSlotsMoved(map)) co_return absl::OkStatus();
  co_return co_await PublishGroups(groups.root(), context.config);
}

Task<absl::Status> ConfirmPolicy(ClientContext& context, bool waits_for_groups) {
  if (waits_for_groups) CO_RETURN_IF_ERROR(co_await WaitForSlotClaims(context));
  MetaClient meta(context.executor, context.tls, context.config);
  // The voters may still be electing a writer after a forced recovery.
  CO_RETURN_IF_ERROR(
      (co_await meta.Call(proto::ConfirmPolicyRequest(), kForceRecoveryTimeout)).status());
  if (context.is_json) {
    PrintJson({{"policy_suspended", false}});
  } else {
    std::cout
        << "The keys of `stripeline key list`, the buckets of `stripeline public list` and the "
           "shares of `stripeline archive status` are in force.\n"
           "Expiration stays suspended: check `stripeline lifecycle status`, then `lifecycle "
           "resume`.\n";
  }
  co_return absl::OkStatus();
}

nlohmann::json DescribeBackup(const pb::BackupRecord& backup) {
  uint64_t size_bytes = 0;
  for (const pb::CheckpointFile& file : backup.files()) size_bytes += file.size_bytes();
  return {{"cluster_id", backup.cluster_id()},
          {"generation", backup.position().generation()},
          {"index", backup.position().index()},
          {"size_bytes", size_bytes},
          {"linked_bytes", backup.linked_bytes()}};
}

void PrintBackup(const pb::BackupRecord& backup, const std::string& summary) {
  std::cout << absl::StrFormat(
      "%s: cluster_id=%s position=%s size_bytes=%d linked_bytes=%d\n", summary, backup.cluster_id(),
      metalog::FormatPosition(backup.position()),
      DescribeBackup(backup).at("size_bytes").get<uint64_t>(), backup.linked_bytes());
}

// A backup of several groups has one directory for each.
fs::path GetGroupDirectory(const fs::path& directory, GroupId group) {
  return directory / absl::StrCat("group", group);
}

fs::path FindGroupBackup(const fs::path& directory, GroupId group) {
  const fs::path group_directory = GetGroupDirectory(directory, group);
  return fs::exists(group_directory) ? group_directory : directory;
}

// Returns whether a group has given or received slots between the probes. Their names could be
// missing from the backups of both groups.
bool HaveSlotsMovedBetween(const GroupHealth& before, const GroupHealth& after) {
  for (size_t group = 0; group < before.size(); ++group) {
    if (!before[group].ok() || !after[group].ok()) continue;
    if (before[group]->owned_slots() != after[group]->owned_slots() ||
        before[group]->moves().outgoing().is_handed_over()) {
      return true;
    }
  }
  return false;
}

Task<absl::Status> CreateBackup(ClientContext& context, fs::path directory, fs::path base,
                                std::optional<GroupId> selected_group) {
  CO_ASSIGN_OR_RETURN(const std::vector<GroupId> groups,
                      SelectGroups(context.config, selected_group));
  const bool has_several = groups.size() > 1;
  MetaConnection connection(context);
  if (!selected_group) {
    // The root refuses a configuration that lacks groups. The others need no root for a backup.
    const absl::Status status = co_await connection.cluster.Refresh(kGroupStatusTimeout);
    if (absl::StrContains(status.message(), kMissingGroupsMessage)) co_return status;
  }
  GroupHealth slots_before;
  if (has_several) {
    slots_before = co_await ProbeGroups(connection.groups, connection.cluster.view());
    if (fs::exists(directory)) co_return absl::AlreadyExistsError(directory.string() + " exists");
    CO_RETURN_IF_ERROR(CreateDirectories(directory));
  }
  RpcClient client(context.executor, context.tls);
  nlohmann::json report;
  absl::Status status;
  // A group that is down must not keep the others from their backups.
  for (const GroupId group : groups) {
    const ClusterConfig config = context.config.SelectMetaGroup(group);
    const fs::path output = has_several ? GetGroupDirectory(directory, group) : directory;
    const absl::StatusOr<pb::BackupRecord> backup = co_await metalog::CreateBackup(
        config, client, output, base.empty() ? base : FindGroupBackup(base, group));
    status.Update(AddGroupContext(backup.status(), context.config, group));
    if (!backup.ok()) continue;
    if (!context.is_json) PrintBackup(*backup, "Wrote " + output.string());
    nlohmann::json& entry = has_several ? report["groups"].emplace_back() : report;
    entry = DescribeBackup(*backup);
    entry["group"] = group;
  }
  if (has_several &&
      HaveSlotsMovedBetween(slots_before,
                            co_await ProbeGroups(connection.groups, connection.cluster.view()))) {
    std::error_code ignored;
    fs::remove_all(directory, ignored);
    co_return absl::AbortedError(
        "slots moved between the groups' backups, so " + directory.string() +
        " was removed; repeat the command, or wait for `stripeline metadata rebalance`");
  }
  if (context.is_json && status.ok()) PrintJson(report);
  co_return status;
}

// Runs on the voter's machine, which does not have the admin key.
absl::Status RestoreBackup(const ClusterConfig& config, const std::string& directory,
                           const std::string& name, bool is_json) {
  const ProcessConfig* process = config.FindProcess(name);
  if (process == nullptr || process->role != Role::kMeta || !process->is_voter) {
    return absl::NotFoundError("the configuration has no meta voter named \"" + name + "\"");
  }
  const GroupId group = process->group;
  ASSIGN_OR_RETURN(const pb::BackupRecord backup,
                   metalog::RestoreBackup(FindGroupBackup(directory, group),
                                          config.SelectMetaGroup(group), *process));
  if (is_json) {
    PrintJson(DescribeBackup(backup));
  } else {
    PrintBackup(
        backup,
        absl::StrCat("Restored; start the voters and run `stripeline metadata force-recover",
                     config.GetMetaGroupCount() > 1 ? absl::StrCat(" --group ", group) : "", "`",
                     group == kRootGroup ? ", then `stripeline metadata confirm`" : ""));
  }
  return absl::OkStatus();
}

void DefineMetadata(CLI::App& root) {
  CLI::App* group = root.add_subcommand("metadata", "Inspect, back up and recover the metadata");
  group->require_subcommand(1);
  const auto selected_group = std::make_shared<std::optional<GroupId>>();
  CLI::App* status = group->add_subcommand("status", "Show each voter's state and log position");
  SetClientAction(*status, [selected_group](ClientContext& context) {
    return ShowStatus(context, *selected_group);
  });

  const auto directory = std::make_shared<std::string>();
  CLI::App* backup = group->add_subcommand("backup", "Copy the metadata of the running cluster");
  backup->add_option("--output", *directory, "A directory that does not exist yet")->required();
  const auto base = std::make_shared<std::string>();
  backup->add_option("--base", *base, "An earlier backup, whose unchanged files become hard links");
  SetClientAction(*backup, [directory, base, selected_group](ClientContext& context) {
    return CreateBackup(context, *directory, *base, *selected_group);
  });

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
  SetClientAction(*force, [selected_group](ClientContext& context) {
    return ForceRecovery(context, *selected_group);
  });
  for (CLI::App* command : {status, backup, force}) {
    command->add_option("--group", *selected_group, "Only this metadata group; 0 is the root");
  }

  CLI::App* confirm = group->add_subcommand(
      "confirm", "Confirm the keys and shares after a recovery, and resume S3 and archival");
  const CLI::Option* without_groups =
      confirm->add_flag("--without-groups")->description("Although other groups are down");
  SetClientAction(*confirm, [without_groups](ClientContext& context) {
    return ConfirmPolicy(context, without_groups->empty());
  });
  DefineSlotCommands(*group);
}

const CommandRegistration kMetadata(DefineMetadata);

}  // namespace
}  // namespace stripeline
