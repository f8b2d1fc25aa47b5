#include "cli/process_control.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <iostream>
#include <sstream>

#include "base/argument_vector.h"
#include "cli/cluster_files.h"
#include "cli/wait_notice.h"
#include "config/files.h"
#include "net/async.h"
#include "net/http_client.h"
#include "net/process_lock.h"

namespace stripeline {
namespace {

constexpr Duration kPollInterval = 25ms;
constexpr Duration kHealthCheckTimeout = 2s;
// Hosts that are started at about the same time wait for each other.
constexpr Duration kOtherHostTimeout = 5s;
constexpr Duration kStopTimeout = 60s;

// Fails only if `process` does not answer.
Task<absl::StatusOr<PageResponse>> FetchHealth(const ProcessConfig& process) {
  co_return co_await FetchPage(process.address.WithPortOffset(kMetricsPortOffset), "/health",
                               kHealthCheckTimeout);
}

// Prints the lines of RoleContext::describe_problems, which follow the first one of `health_body`.
void PrintProblems(const ProcessConfig& process, const std::string& health_body) {
  std::istringstream lines(health_body);
  std::string line;
  std::getline(lines, line);
  while (std::getline(lines, line))
    std::cerr << "stripeline: " << process.name << ": " << line << '\n';
}

std::string ReadLastLine(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = std::move(line);
  return last_line;
}

// Starts processes and remembers them, so that it can notice their exit or undo a failed start.
class Launcher {
 public:
  Launcher(const ClusterConfig& config, ProcessList remote_voters, Duration timeout)
      : config_(config), remote_voters_(std::move(remote_voters)), timeout_(timeout) {}

  const ProcessConfig* missing_voter() const { return missing_voter_; }

  Task<absl::Status> Launch(ProcessList processes) {
    CO_RETURN_IF_ERROR(CreateDirectories(config_.directory / "logs"));
    for (const ProcessConfig* process : processes) {
      if (!FindKnownProcess(*process)) CO_RETURN_IF_ERROR(SpawnProcess(*process));
    }
    if (timeout_ == Duration::zero()) co_return absl::OkStatus();
    for (const ProcessConfig* process : processes) {
      CO_RETURN_IF_ERROR(co_await WaitUntilHealthy(*process));
    }
    co_return CheckChildren();
  }

  void KillChildren() {
    for (const auto& [pid, process] : children_) kill(pid, SIGKILL);
    for (const auto& [pid, process] : children_) waitpid(pid, nullptr, 0);
  }

 private:
  std::filesystem::path GetLogPath(const ProcessConfig& process) const {
    return config_.directory / "logs" / (process.name + ".log");
  }

  absl::Status SpawnProcess(const ProcessConfig& process) {
    std::vector<std::string> arguments = {std::filesystem::read_symlink("/proc/self/exe"),
                                          GetRoleName(process.role),
                                          "--config",
                                          config_.directory / kConfigFileName,
                                          "--name",
                                          process.name};
    const std::vector<char*> pointers = MakeArgumentVector(arguments);

    posix_spawn_file_actions_t actions;
    posix_spawn_file_actions_init(&actions);
    posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
    posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, GetLogPath(process).c_str(),
                                     O_WRONLY | O_CREAT | O_APPEND, 0600);
    posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
    posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
    posix_spawnattr_t attributes;
    posix_spawnattr_init(&attributes);
    posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
    pid_t pid = 0;
    const int error =
        posix_spawn(&pid, pointers[0], &actions, &attributes, pointers.data(), environ);
    posix_spawnattr_destroy(&attributes);
    posix_spawn_file_actions_destroy(&actions);
    if (error != 0) return absl::ErrnoToStatus(error, "cannot start " + process.name);
    children_[pid] = &process;
    return absl::OkStatus();
  }

  absl::Status CheckChildren() {
    const auto child = children_.extract(waitpid(-1, nullptr, WNOHANG));
    if (!child) return absl::OkStatus();
    const std::filesystem::path log_path = GetLogPath(*child.mapped());
    return absl::UnavailableError(absl::StrCat(child.mapped()->name, " exited (see ",
                                               log_path.string(), "): ", ReadLastLine(log_path)));
  }

  Task<void> FindMissingVoter() {
    if (Clock::now() - start_time_ < std::min(kOtherHostTimeout, timeout_)) co_return;
    for (const ProcessConfig* voter : remote_voters_) {
      if (missing_voter_ != nullptr) break;
      if (!(co_await FetchHealth(*voter)).ok()) missing_voter_ = voter;
    }
  }

  // While a voter of another host is missing, it suffices that `process` runs.
  Task<absl::Status> WaitUntilHealthy(const ProcessConfig& process) {
    while (true) {
      const bool is_late = Clock::now() - start_time_ > timeout_;
      const absl::StatusOr<PageResponse> health = co_await FetchHealth(process);
      // The lock shows that the answer came from this process, not from another on its port.
      if (health.ok() && FindKnownProcess(process)) {
        if (health->status_code == 200) {
          PrintProblems(process, health->body);
          co_return absl::OkStatus();
        }
        co_await FindMissingVoter();
        if (missing_voter_ != nullptr) co_return absl::OkStatus();
      }
      CO_RETURN_IF_ERROR(CheckChildren());
      const absl::string_view cause =
          health.ok() ? absl::StripAsciiWhitespace(health->body) : health.status().message();
      if (is_late) {
        co_return absl::DeadlineExceededError(absl::StrCat(process.name, " is not ready after ",
                                                           FormatDuration(timeout_), ": ", cause,
                                                           "; the started processes keep running"));
      }
      notice_.Print(absl::StrCat(process.name, " to be ready: ", cause));
      co_await Sleep(kPollInterval);
    }
  }

  const ClusterConfig& config_;
  ProcessList remote_voters_;
  const ProcessConfig* missing_voter_ = nullptr;
  Duration timeout_;
  TimePoint start_time_ = Clock::now();
  WaitNotice notice_;
  absl::flat_hash_map<pid_t, const ProcessConfig*> children_;
};

}  // namespace

Task<absl::Status> StartProcesses(const ClusterConfig& config, ProcessList processes,
                                  Duration timeout) {
  ProcessList remote_voters = config.ListProcesses();
  std::erase_if(remote_voters, [&](const ProcessConfig* other) {
    return other->role != Role::kMeta || !other->is_voter ||
           std::ranges::any_of(processes, [&](const ProcessConfig* process) {
             return process->address.host == other->address.host;
           });
  });
  // Gateways and archivers start last, so that their first view of the cluster has every node.
  const auto clients = std::ranges::partition(processes, [](const ProcessConfig* process) {
    return process->role == Role::kMeta || process->role == Role::kNode;
  });
  Launcher launcher(config, std::move(remote_voters), timeout);
  absl::Status status = co_await launcher.Launch({processes.begin(), clients.begin()});
  if (status.ok() || absl::IsDeadlineExceeded(status)) {
    status.Update(co_await launcher.Launch({clients.begin(), clients.end()}));
  }
  // A process that is not ready may be waiting for the operator, as a restored voter does.
  if (!status.ok() && !absl::IsDeadlineExceeded(status)) launcher.KillChildren();
  if (const ProcessConfig* voter = launcher.missing_voter(); voter != nullptr && status.ok()) {
    std::cerr << "Note: the processes are not ready yet, and the voter " << voter->name << " on "
              << voter->address.host << " does not answer.\n";
  }
  co_return status;
}

Task<absl::Status> StopProcesses(ProcessList processes) {
  // One failed disk must not leave the other processes running.
  std::vector<std::string> errors;
  for (const ProcessConfig* process : processes) {
    const absl::StatusOr<std::optional<pid_t>> found = FindRunningProcess(*process);
    if (!found.ok()) errors.emplace_back(found.status().message());
    if (const std::optional<pid_t> pid = found.value_or(std::nullopt)) kill(*pid, SIGKILL);
  }
  const TimePoint deadline = Clock::now() + kStopTimeout;
  for (const ProcessConfig* process : processes) {
    while (const std::optional<pid_t> pid = FindKnownProcess(*process)) {
      if (Clock::now() > deadline) {
        co_return absl::DeadlineExceededError(
            absl::StrCat("cannot stop ", process->name, " (pid=", *pid, ")"));
      }
      co_await Sleep(kPollInterval);
    }
  }
  co_return errors.empty() ? absl::OkStatus() : absl::InternalError(absl::StrJoin(errors, "; "));
}

}  // namespace stripeline
