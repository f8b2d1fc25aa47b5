#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <deque>
#include <functional>
#include <thread>
#include <utility>

#include "client/placement_options.h"
#include "config/files.h"
#include "gateway/api/service.h"
#include "gateway/http/connection_backlog.h"
#include "gateway/http/server.h"
#include "gateway/options.h"
#include "gateway/storage/packer.h"
#include "gateway/storage/upload_expiry.h"
#include "net/certificate_validity.h"
#include "net/time_slice.h"

namespace stripeline::gateway {
namespace {

constexpr Duration kMetaProbeInterval = 1s;
constexpr Duration kCertificateCheckInterval = 1s;
// Longer than a failover, so that a load balancer does not drop every gateway during one.
constexpr Duration kMaxMetaSilence = 10s;

HttpLimits GetWorkerLimits(const GatewayOptions& options) {
  HttpLimits limits = options.http_limits;
  limits.max_connections = std::max<size_t>(1, limits.max_connections / options.thread_count);
  return limits;
}

asio::ip::tcp GetProtocol(int descriptor) {
  int domain = 0;
  socklen_t size = sizeof(domain);
  STRIPELINE_CHECK(getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0);
  return domain == AF_INET6 ? asio::ip::tcp::v6() : asio::ip::tcp::v4();
}

// Serves client connections on an event loop with a thread of its own, until the process exits.
class Worker {
 public:
  Worker(EventLoop& loop, SharedResources& shared, size_t index, const ServiceResources& resources,
         const TlsContext& https, ConnectionTable& connections)
      : loop_(loop),
        backend_(shared, index),
        service_(backend_, resources),
        server_(GetWorkerLimits(shared.options), connections, https,
                std::bind_front(&S3Service::Handle, &service_)),
        backlog_(loop_.executor(), std::bind_front(&Worker::StartServing, this),
                 std::bind_front(&HttpServer::IsOverloaded, &server_)),
        thread_([this] { loop_.Run(Event().Wait()); }) {}

  // These may be called from any thread.
  size_t connection_count() const { return connection_count_ + backlog_.GetConnectionCount(); }
  void Adopt(Socket socket) { backlog_.Add(socket.release()); }

 private:
  void StartServing(int descriptor) { SpawnNow(loop_.executor(), Serve(descriptor)); }

  Task<void> Serve(int descriptor) {
    ++connection_count_;
    co_await server_.Serve(Socket(loop_.executor(), GetProtocol(descriptor), descriptor));
    --connection_count_;
  }

  EventLoop& loop_;
  Backend backend_;
  S3Service service_;
  HttpServer server_;
  ConnectionBacklog backlog_;
  std::atomic<size_t> connection_count_ = 0;
  std::thread thread_;
};

// Sends a query that, like the lookup of an S3 request, needs a quorum.
Task<absl::Status> ProbeMeta(MetaGroups& meta) {
  CO_RETURN_IF_ERROR(co_await meta.LoadSlotMap());
  co_return (co_await meta.Call(proto::GetLeaseRequest())).status();
}

// Logs an error and adds a line to /health while `chain` is outside its validity period. The
// gateway stays healthy: a load balancer that does not verify it would otherwise drop every gateway
// at once, and only this machine's clock may be wrong.
Task<void> MonitorCertificate(RoleContext& context, std::filesystem::path path, std::string chain) {
  bool was_valid = true;
  while (true) {
    const absl::Status status = CheckChainValidity(path, chain);
    std::string problem;
    if (!status.ok()) {
      problem = absl::StrCat(status.message(),
                             "; clients that verify it fail: replace it and "
                             "restart the gateway, or correct the clock");
      if (was_valid) spdlog::error("{}", problem);
      problem += '\n';
    }
    was_valid = status.ok();
    context.describe_problems = [problem] { return problem; };
    co_await Sleep(kCertificateCheckInterval);
  }
}

absl::StatusOr<TlsContext> LoadHttps(RoleContext& context, const GatewayOptions& options) {
  const auto files = GetHttpsCertificate(context.config, options, context.process);
  if (!files) return TlsContext();
  ASSIGN_OR_RETURN(std::string chain, ReadWholeFile(files->certificate_path, kMaxPemFileBytes));
  Spawn(context.executor, MonitorCertificate(context, files->certificate_path, std::move(chain)));
  return LoadServerTls(files->certificate_path, files->private_key_path);
}

}  // namespace

Task<absl::Status> RunGateway(RoleContext& context) {
  CO_ASSIGN_OR_RETURN(const GatewayOptions options, ParseGatewayOptions(context.config));
  CO_ASSIGN_OR_RETURN(const Credentials credentials, LoadCredentials(context.config));
  CO_ASSIGN_OR_RETURN(const PlacementOptions placement, GetPlacementOptions(context.config));
  CO_ASSIGN_OR_RETURN(const TlsContext https, LoadHttps(context, options));
  std::unique_ptr<AccessLog> access_log;
  if (options.access_log_directory) {
    CO_ASSIGN_OR_RETURN(access_log, AccessLog::Open(*options.access_log_directory /
                                                    (context.process.name + ".access.log")));
  }
  // The HTTP timeouts apply instead: the user timeout also ends a client that pauses reading.
  CO_ASSIGN_OR_RETURN(const auto acceptors, Listen(context.executor, context.process.address,
                                                   {.user_timeout = Duration::zero()}));

  std::deque<EventLoop> loops(options.thread_count);
  std::vector<Executor> worker_executors;
  worker_executors.reserve(loops.size());
  for (const EventLoop& loop : loops) worker_executors.push_back(loop.executor());
  SharedResources shared{.config = context.config,
                         .options = options,
                         .placement = placement,
                         .cluster_tls = context.tls,
                         .main_executor = context.executor,
                         .worker_executors = std::move(worker_executors),
                         .metrics = GatewayMetrics(context.metrics)};
  SetTimeSlice(kReadPathTimeSlice);
  co_await shared.cluster.Start(context.config.nodes.size());
  Spawn(context.executor, shared.meta.FollowNewGroups(shared.cluster.watcher()));
  for (absl::Status status; !(status = co_await ProbeMeta(shared.meta)).ok();) {
    spdlog::warn("cannot serve yet: {}", ToStd(status.message()));
    co_await Sleep(kMetaProbeInterval);
  }
  shared.group_monitor.Start();
  KeyCache keys(shared, credentials);
  Spawn(context.executor, keys.PollForever());
  BucketCache buckets(shared);
  Spawn(context.executor, buckets.PollForever());
  const MetricFactory metrics(context.metrics, "stripeline_gateway_");
  TrafficMeter traffic(shared, metrics);
  Spawn(context.executor, traffic.ReportForever());
  const ServiceResources resources{.keys = keys,
                                   .buckets = buckets,
                                   .traffic = traffic,
                                   .access_log = access_log.get(),
                                   .domains = options.domains};
  Packer packer(shared);
  ConnectionTable connections(options.http_limits.max_connections);
  std::deque<Worker> workers;
  for (EventLoop& loop : loops) {
    workers.emplace_back(loop, shared, workers.size(), resources, https, connections);
  }
  Spawn(context.executor,
        ExpireUploadsForever(shared.meta, options.upload_expiry, context.config.gateways.size()));

  context.check_health = [&] {
    const Duration silence = Clock::now() - shared.group_monitor.answer_time();
    if (silence <= kMaxMetaSilence) return absl::OkStatus();
    return absl::UnavailableError("has had no answer from the metadata for " +
                                  FormatDuration(silence));
  };
  context.flush_reports = [&] {
    std::vector<Task<void>> flushes;
    flushes.push_back(shared.reporter.Close());
    flushes.push_back(traffic.Report());
    return WhenAll(std::move(flushes));
  };
  auto& dropped_lines = metrics.AddGauge("access_log_dropped_lines", "Since the gateway started");
  context.update_metrics = [&] {
    traffic.Collect();
    if (access_log) dropped_lines.Set(static_cast<double>(access_log->GetDroppedLineCount()));
    shared.metrics.connections.Set(static_cast<double>(connections.GetConnectionCount()));
  };
  spdlog::info("serving S3: endpoint={}://{} threads={}", https ? "https" : "http",
               context.process.address.ToString(), options.thread_count);
  // Ties go round-robin.
  size_t next_index = 0;
  const auto adopt_connection = [&](Socket socket) -> Task<void> {
    Worker& next = workers[next_index++ % workers.size()];
    Worker& least_loaded = *std::ranges::min_element(workers, {}, &Worker::connection_count);
    (least_loaded.connection_count() < next.connection_count() ? least_loaded : next)
        .Adopt(std::move(socket));
    co_return;
  };
  for (size_t index = 1; index < acceptors.size(); ++index) {
    Spawn(context.executor, AcceptConnections(acceptors[index], adopt_connection));
  }
  co_await AcceptConnections(acceptors.front(), adopt_connection);
  AbortOnFailedCheck("the S3 listener stays open", __FILE__, __LINE__);
}

}  // namespace stripeline::gateway
