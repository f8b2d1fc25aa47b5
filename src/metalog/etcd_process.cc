#include "metalog/etcd_process.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/asio/this_coro.hpp>
#include <csignal>

#include "base/argument_vector.h"
#include "net/privileges.h"
#include "net/resolver.h"
#include "net/time_slice.h"

namespace stripeline::metalog {
namespace {

constexpr Duration kPollInterval = 3ms;
constexpr int kExecFailureStatus = 127;

std::atomic<pid_t> current_pid = 0;

std::string MakeUrl(const Address& address, int port_offset) {
  return "https://" + address.WithPortOffset(port_offset).ToString();
}

std::string JoinUrls(std::span<const Endpoint> endpoints) {
  return absl::StrJoin(endpoints, ",", [](std::string* output, const Endpoint& endpoint) {
    output->append(MakeUrl({.host = endpoint.address().to_string(), .port = endpoint.port()}, 0));
  });
}

// etcd binds only to IP addresses, and exits if it cannot bind one of them.
Task<absl::StatusOr<std::string>> ResolveListenUrls(const Address& address, int port_offset) {
  Address bind_address = address.WithPortOffset(port_offset);
  bind_address.host = address.GetBindHost();
  const auto endpoints = co_await ResolveAddress(bind_address);
  CO_RETURN_IF_ERROR(AddContext(endpoints.status(), "cannot resolve host=" + address.host));
  const Executor executor = co_await asio::this_coro::executor;
  co_return JoinUrls(SelectListenEndpoints(executor, *endpoints));
}

std::vector<std::string> MakeArguments(const std::string& program, const ClusterConfig& config,
                                       const ProcessConfig& self, const std::string& client_urls,
                                       const std::string& peer_urls,
                                       const std::vector<const ProcessConfig*>& members,
                                       const pb::Generation& generation,
                                       const std::filesystem::path& directory) {
  const std::string peers =
      absl::StrJoin(members, ",", [](std::string* output, const ProcessConfig* member) {
        absl::StrAppend(output, member->name, "=", MakeUrl(member->address, kEtcdPeerPortOffset));
      });
  std::vector<std::string> arguments = {
      program,
      "--name=" + self.name,
      "--data-dir=" + directory.string(),
      "--initial-cluster=" + peers,
      absl::StrCat("--initial-cluster-token=generation-", generation.number()),
      // Only the first writer's member campaigns early. As etcd's leader it saves two hops per
      // append.
      absl::StrFormat("--initial-election-tick-advance=%s",
                      generation.source() == self.name ? "true" : "false"),
      "--listen-client-urls=" + client_urls,
      "--advertise-client-urls=" + MakeUrl(self.address, kEtcdClientPortOffset),
      "--listen-peer-urls=" + peer_urls,
      "--initial-advertise-peer-urls=" + MakeUrl(self.address, kEtcdPeerPortOffset),
      // A peer's source address may differ from its host; its certificate is still required.
      "--experimental-peer-skip-client-san-verification",
      "--enable-grpc-gateway=false",
      "--unsafe-no-fsync",
      "--pre-vote",
      "--heartbeat-interval=50",
      "--election-timeout=500",
      "--snapshot-count=1000",
      "--max-snapshots=1",
      "--max-wals=1",
      "--max-request-bytes=16777216",
      "--quota-backend-bytes=8589934592",
      "--logger=zap",
      "--log-outputs=stderr",
      "--log-level=error",
  };
  for (const std::string prefix : {"--client-", "--peer-"}) {
    arguments.push_back(prefix + "cert-allowed-hostname=" + kEtcdPrivilege);
  }
  for (const std::string prefix : {"--", "--peer-"}) {
    arguments.push_back(prefix + "client-cert-auth");
    arguments.push_back(prefix + "trusted-ca-file=" + config.GetCaCertificatePath().string());
    arguments.push_back(prefix + "cert-file=" + config.GetCertificatePath(self.name).string());
    arguments.push_back(prefix + "key-file=" + config.GetPrivateKeyPath(self.name).string());
  }
  return arguments;
}

}  // namespace

absl::StatusOr<std::vector<const ProcessConfig*>> ListMembers(const ClusterConfig& config,
                                                              const pb::Generation& generation) {
  std::vector<const ProcessConfig*> members;
  for (const pb::Generation::Member& member : generation.members()) {
    const ProcessConfig* process = config.FindProcess(member.name());
    if (process == nullptr || process->role != Role::kMeta || !process->is_voter) {
      return absl::InvalidArgumentError("not a configured metadata voter: name=" + member.name());
    }
    members.push_back(process);
  }
  std::ranges::sort(members, {}, [](const ProcessConfig* member) {
    return MakeUrl(member->address, kEtcdPeerPortOffset);
  });
  return members;
}

EtcdProcess::~EtcdProcess() {
  Kill();
  if (pid_ != 0) TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

Task<absl::Status> EtcdProcess::Start(std::string program, const ClusterConfig& config,
                                      const ProcessConfig& self, const pb::Generation& generation,
                                      std::filesystem::path directory, Duration timeout) {
  CO_ASSIGN_OR_RETURN(const std::string client_urls,
                      co_await ResolveListenUrls(self.address, kEtcdClientPortOffset));
  CO_ASSIGN_OR_RETURN(const std::string peer_urls,
                      co_await ResolveListenUrls(self.address, kEtcdPeerPortOffset));
  CO_ASSIGN_OR_RETURN(const auto members, ListMembers(config, generation));
  const std::filesystem::path log_path = directory.string() + ".log";
  CO_RETURN_IF_ERROR(Launch(
      MakeArguments(program, config, self, client_urls, peer_urls, members, generation, directory),
      log_path));
  const TimePoint deadline = Clock::now() + timeout;
  while (!std::filesystem::exists(directory / "member/wal")) {
    if (!IsRunning() || Clock::now() > deadline) {
      co_return absl::InternalError(
          absl::StrFormat("%s did not start; see %s", program, log_path.string()));
    }
    co_await Sleep(kPollInterval);
  }
  co_return absl::OkStatus();
}

absl::Status EtcdProcess::Launch(const std::vector<std::string>& arguments,
                                 const std::filesystem::path& log_path) {
  const std::vector<char*> pointers = MakeArgumentVector(arguments);
  // An own environment keeps ETCD_* and proxy variables out. One request is in flight at a time, so
  // more scheduler threads only add wake-ups. Only etcd 3.4 has the freelist setting; later
  // versions default to its value, and refuse an unknown flag but ignore an unknown variable.
  const std::array<const char*, 3> environment = {
      "GOMAXPROCS=2", "ETCD_EXPERIMENTAL_BACKEND_BBOLT_FREELIST_TYPE=map", nullptr};

  const pid_t parent = getpid();
  // fork would stop the event loop while it copies the cache's page tables, and posix_spawn cannot
  // set the parent-death signal.
  // NOLINTNEXTLINE(bugprone-unsafe-functions)
  const pid_t child = vfork();
  if (child < 0) return MakeErrnoStatus("fork etcd");
  if (child == 0) {
    // The child shares the parent's memory, so it makes only system calls.
    const int log = open(log_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC, S_IRUSR | S_IWUSR);
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && log >= 0) {
      dup2(log, STDOUT_FILENO);
      dup2(log, STDERR_FILENO);
      SetTimeSlice(kDefaultTimeSlice);
      closefrom(STDERR_FILENO + 1);
      execve(pointers.front(), pointers.data(), const_cast<char* const*>(environment.data()));
    }
    _exit(kExecFailureStatus);
  }
  current_pid = pid_ = child;
  return absl::OkStatus();
}

bool EtcdProcess::IsRunning() {
  if (pid_ != 0 && waitpid(pid_, nullptr, WNOHANG) != 0) current_pid = pid_ = 0;
  return pid_ != 0;
}

void EtcdProcess::Kill() const {
  if (pid_ != 0) kill(pid_, SIGKILL);
}

void EtcdProcess::KillCurrent() {
  const pid_t pid = current_pid.exchange(0);
  if (pid != 0 && kill(pid, SIGKILL) == 0) TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
}

Task<void> EtcdProcess::Stop() {
  Kill();
  while (IsRunning()) co_await Sleep(kPollInterval);
}

}  // namespace stripeline::metalog
