#include "config/failure_domains.h"

#include <absl/strings/ascii.h>

#include <map>
#include <tuple>

namespace stripeline {

bool NeedsOwnMachine(const ClusterConfig& config, const ProcessConfig& process) {
  if (config.is_test_stand_in || IsLoopbackHost(process.address.host)) return false;
  return process.role == Role::kNode || (process.role == Role::kMeta && process.is_voter);
}

absl::Status CheckFailureDomains(const ClusterConfig& config) {
  std::map<std::tuple<Role, GroupId, std::string>, std::string> names_by_host;
  for (const ProcessConfig* process : config.ListProcesses()) {
    if (!NeedsOwnMachine(config, *process)) continue;
    const auto [entry, is_new] = names_by_host.try_emplace(
        {process->role, process->group, absl::AsciiStrToLower(process->address.host)},
        process->name);
    if (!is_new) return MakeSharedMachineError(*process, entry->second);
  }
  return absl::OkStatus();
}

absl::Status MakeSharedMachineError(const ProcessConfig& process, const std::string& other) {
  return absl::FailedPreconditionError(
      absl::StrCat(process.name, " shares the machine host=", process.address.host, " with ", other,
                   ", so the loss of two machines could lose data. ",
                   process.role == Role::kNode ? "Run one node per machine and list its `disks`"
                                               : "Run one metadata voter per machine and group",
                   ", or set `[cluster] test_stand_in = true` in a test cluster"));
}

}  // namespace stripeline
