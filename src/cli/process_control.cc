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

#include "base/argument_vector.h"
#include "cli/cluster_files.h"
#include "config/files.h"
#include "net/async.h"
#include "net/http_client.h"
#include "net/process_lock.h"

namespace stripeline {
namespace {

constexpr Duration kPollInterval = 25ms;
constexpr Duration kHealthCheckTimeout = 2s;
constexpr Duration kStopTimeout = 60s;

Task<absl::Status> CheckHealth(const ProcessConfig& process) {
  CO_ASSIGN_OR_RETURN(const PageResponse response,
                      co_await FetchPage(process.address.WithPortOffset(kMetricsPortOffset),
                                         "/health", kHealthCheckTimeout));
  if (response.status_code == 200) co_return absl::OkStatus();
  co_return absl::UnavailableError(absl::StripAsciiWhitespace(response.body));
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
  Launcher(const ClusterConfig& config, Duration timeout)
      : config_(config), timeout_(timeout), deadline_(Clock::now() + timeout) {}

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

  Task<absl::Status> WaitUntilHealthy(const ProcessConfig& process) {
    while (true) {
      const absl::Status health = co_await CheckHealth(process);
      // The lock shows that the answer came from this process, not from another on its port.
      if (health.ok() && FindKnownProcess(process)) co_return health;
      CO_RETURN_IF_ERROR(CheckChildren());
      if (Clock::now() > deadline_) {
        co_return absl::DeadlineExceededError(absl::StrCat(process.name, " is not ready after ",
                                                           FormatDuration(timeout_), ": ",
                                                           health.message()));
      }
      co_await Sleep(kPollInterval);
    }
  }

  const ClusterConfig& config_;
  Duration timeout_;
  TimePoint deadline_;
  absl::flat_hash_map<pid_t, const ProcessConfig*> children_;
};

}  // namespace

Task<absl::Status> StartProcesses(const ClusterConfig& config, ProcessList processes,
                                  Duration timeout) {
  // Gateways and archivers start last, so that their first view of the cluster has every node.
  const auto clients = std::ranges::partition(processes, [](const ProcessConfig* process) {
    return process->role == Role::kMeta || process->role == Role::kNode;
  });
  Launcher launcher(config, timeout);
  absl::Status status = co_await launcher.Launch({processes.begin(), clients.begin()});
  if (status.ok()) status = co_await launcher.Launch({clients.begin(), clients.end()});
  if (!status.ok()) launcher.KillChildren();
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
