#include "gateway/options.h"

#include <sched.h>

#include <algorithm>

#include "gateway/s3/target.h"

namespace stripeline::gateway {
namespace {

constexpr int kMaxThreadCount = 256;
constexpr int kMaxDefaultThreadCount = 8;
constexpr int64_t kMaxConnectionCount = 1'000'000;

// Unlike std::thread::hardware_concurrency, this obeys taskset and cpusets.
int CountUsableCores() {
  cpu_set_t cores;
  // The call fails only on a machine with more cores than the set can hold.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

}  // namespace

absl::StatusOr<GatewayOptions> ParseGatewayOptions(const ClusterConfig& config) {
  const TomlTable table = config.GetSection("gateway");
  GatewayOptions options{.thread_count =
                             std::clamp(CountUsableCores() / 2, 1, kMaxDefaultThreadCount)};
  if (auto value = table.Find("threads")) {
    options.thread_count = static_cast<int>(value->AsInteger(1, kMaxThreadCount));
  }
  HttpLimits& limits = options.http_limits;
  if (auto value = table.Find("max_connections")) {
    limits.max_connections = value->AsInteger(1, kMaxConnectionCount);
  }
  if (auto value = table.Find("idle_timeout")) {
    limits.idle_timeout = value->AsPositiveDuration();
  }
  if (auto value = table.Find("transfer_timeout")) {
    limits.transfer_timeout = value->AsPositiveDuration();
  }
  if (auto value = table.Find("min_transfer_rate")) limits.min_bytes_per_s = value->AsRate();
  if (auto value = table.Find("upload_expiry")) {
    options.upload_expiry = value->AsPositiveDuration();
  }
  if (auto value = table.Find("buffer_memory")) options.buffer_memory_bytes = value->AsByteSize();
  if (auto value = table.Find("cache_memory")) options.cache_memory_bytes = value->AsByteSize();
  if (auto value = table.Find("hedging")) options.reads.hedging = value->AsBool();
  if (auto value = table.Find("redirect_reads")) options.reads.redirect_reads = value->AsBool();
  if (auto value = table.Find("random_replica_choice")) {
    options.reads.random_replica_choice = value->AsBool();
  }
  if (auto value = table.Find("lifecycle_day")) {
    options.lifecycle_day = value->AsDuration();
    if (options.lifecycle_day < 1s || options.lifecycle_day > 24h) value->Fail("expected 1s to 1d");
  }
  if (auto value = table.Find("domains")) {
    options.domains.clear();
    for (const TomlValue& domain : value->AsArray()) {
      options.domains.push_back(absl::AsciiStrToLower(domain.AsString()));
      if (!IsDnsName(options.domains.back())) domain.Fail("expected a DNS name without a port");
    }
  }
  if (auto value = table.Find("access_log_directory")) {
    options.access_log_directory = config.directory / value->AsString();
  }
  if (table.Find("tls_certificate") || table.Find("tls_private_key")) {
    options.certificate = {
        .certificate_path = config.directory / table.Get("tls_certificate").AsString(),
        .private_key_path = config.directory / table.Get("tls_private_key").AsString()};
  }
  if (auto value = table.Find("plain_http")) {
    options.plain_http = value->AsBool();
    if (*options.plain_http && options.certificate) value->Fail("conflicts with tls_certificate");
  }
  RETURN_IF_ERROR(table.Finish());
  return options;
}

std::optional<CertificateFiles> GetHttpsCertificate(const ClusterConfig& config,
                                                    const GatewayOptions& options,
                                                    const ProcessConfig& gateway) {
  if (options.certificate) return options.certificate;
  if (options.plain_http.value_or(IsLoopbackHost(gateway.address.host))) return std::nullopt;
  return CertificateFiles{.certificate_path = config.GetCertificatePath(gateway.name),
                          .private_key_path = config.GetPrivateKeyPath(gateway.name)};
}

}  // namespace stripeline::gateway
