#include "net/role.h"

#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/signal_set.hpp>
#include <csignal>
#include <cstdlib>

#include "base/buffer_pool.h"
#include "base/version.h"
#include "config/failure_domains.h"
#include "config/files.h"
#include "net/async.h"
#include "net/bind_host.h"
#include "net/certificate_validity.h"
#include "net/http_server.h"
#include "net/logging.h"
#include "net/machine_lock.h"
#include "net/metric_factory.h"
#include "net/process_lock.h"

namespace stripeline {
namespace {

constexpr Duration kFlushTimeout = 2s;

Task<PageResponse> ServeMonitoringPage(RoleContext* context, PageRequest request) {
  if (request.target == "/metrics") {
    context->update_metrics();
    co_return PageResponse{
        .content_type = "text/plain; version=0.0.4",
        .body = prometheus::TextSerializer().Serialize(context->metrics.Collect())};
  }
  if (request.target == "/health") {
    const absl::Status health = context->check_health();
    co_return PageResponse{.status_code = health.ok() ? 200 : 503,
                           .body = absl::StrCat(health.ok() ? "ok" : health.message(), "\n",
                                                context->describe_problems()),
                           .headers = {{kVersionHeader, kVersion}}};
  }
  co_return PageResponse{.status_code = 404, .body = "expected /metrics or /health\n"};
}

// A process that finds the CA expired makes no new connection, but its old ones would keep it the
// writer or the leader. No certificate expires before the CA. Only etcd also checks the start.
Task<absl::Status> WaitUntilCaIsInvalid(std::filesystem::path path, std::string ca_certificate,
                                        bool runs_etcd) {
  while (true) {
    CO_RETURN_IF_ERROR(CheckCaNotAfter(path, ca_certificate));
    if (runs_etcd) {
      CO_RETURN_IF_ERROR(AddContext(CheckNotBefore(path, ca_certificate), "correct the clock"));
    }
    co_await Sleep(1s);
  }
}

// Exits inside the event loop, while the role's other tasks are still intact.
Task<void> RunUntilFailure(std::string process_name, Task<absl::Status> task) {
  const absl::Status status = co_await std::move(task);
  WriteFinalMessage(absl::StrCat("stripeline: ", process_name, ": ", status.message(), "\n"));
  std::_Exit(EXIT_FAILURE);
}

Task<void> TrimBufferPoolRepeatedly() {
  constexpr Duration kTrimInterval = 5s;
  while (true) {
    co_await Sleep(kTrimInterval);
    TrimBufferPool();
  }
}

[[noreturn]] void FlushLogAndExit() {
  WriteFinalMessage("");
  std::_Exit(EXIT_SUCCESS);
}

Task<void> ExitAfter(Task<void> task) {
  co_await std::move(task);
  FlushLogAndExit();
}

}  // namespace

absl::Status RaiseOpenFileLimit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return MakeErrnoStatus("getrlimit");
  limit.rlim_cur = limit.rlim_max;
  return setrlimit(RLIMIT_NOFILE, &limit) == 0 ? absl::OkStatus() : MakeErrnoStatus("setrlimit");
}

absl::Status RunRole(ClusterConfig config, Role role, const std::string& name,
                     RoleFunction function) {
  const ProcessConfig* found = config.FindProcess(name);
  if (found == nullptr || found->role != role) {
    return absl::NotFoundError(
        absl::StrCat("the configuration has no ", GetRoleName(role), " named \"", name, "\""));
  }
  ProcessConfig process = *found;
  ConfigureLogging(name);
  RETURN_IF_ERROR(RaiseOpenFileLimit());
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  ASSIGN_OR_RETURN(TlsContext tls, LoadMutualTls(config, name));
  ASSIGN_OR_RETURN(std::string ca_certificate,
                   ReadWholeFile(config.GetCaCertificatePath(), kMaxPemFileBytes));
  RETURN_IF_ERROR(CheckFailureDomains(config));
  ASSIGN_OR_RETURN(const auto locks, LockDataDirectory(process));
  ASSIGN_OR_RETURN(const auto machine_locks, LockMachine(config, process));
  process.address.bind_host = ChooseBindHost(config, process);

  EventLoop loop;
  RoleContext context{.config = std::move(config),
                      .process = std::move(process),
                      .executor = loop.executor(),
                      .tls = std::move(tls),
                      .metrics = prometheus::Registry()};
  RETURN_IF_ERROR(ServePages(loop.executor(),
                             context.process.address.WithPortOffset(kMetricsPortOffset), nullptr,
                             std::bind_front(ServeMonitoringPage, &context)));
  MetricFactory(context.metrics, "stripeline_")
      .AddGaugeFamily("build_info", "1, with this process's version and role")
      .Add({{"version", kVersion}, {"role", GetRoleName(role)}})
      .Set(1);
  spdlog::info("starting: version={}", kVersion);
  asio::signal_set signals(loop.executor(), SIGTERM, SIGINT);
  signals.async_wait([&context](const boost::system::error_code&, int number) {
    spdlog::info("stopping on signal {}", number);
    if (!context.flush_reports) FlushLogAndExit();
    Spawn(context.executor, ExitAfter(context.flush_reports()));
    Spawn(context.executor, ExitAfter(Sleep(kFlushTimeout)));
  });
  const bool runs_etcd = role == Role::kMeta && context.process.is_voter;
  Spawn(loop.executor(),
        RunUntilFailure(name, WaitUntilCaIsInvalid(context.config.GetCaCertificatePath(),
                                                   std::move(ca_certificate), runs_etcd)));
  Spawn(loop.executor(), TrimBufferPoolRepeatedly());
  loop.Run(RunUntilFailure(name, function(context)));
  return absl::InternalError("the event loop stopped");
}

}  // namespace stripeline
