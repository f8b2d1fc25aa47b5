#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "base/units.h"
#include "config/cluster_config.h"
#include "gateway/http/limits.h"

namespace stripeline::gateway {

// Simpler read paths, kept for comparison. journal/read-path.md has the measurements.
struct ReadOptions {
  // Turning this off saves the duplicate requests, but a read from a stalled node then waits for
  // its timeout. Turn it off only to measure that.
  bool hedging = true;
  // Lets a busy hard disk decline a read, which then goes to another replica. Turn it off only to
  // measure that. See journal/disk-queue.md.
  bool redirect_reads = true;
  // Ignores link speed and load, and so needs no declared rates. Off because it sends reads to slow
  // and busy links. Turn it on only to measure that.
  bool random_replica_choice = false;
};

struct CertificateFiles {
  std::filesystem::path certificate_path;
  std::filesystem::path private_key_path;
};

// The [gateway] table of the configuration. docs/s3.md describes each key.
struct GatewayOptions {
  int thread_count = 1;
  HttpLimits http_limits;  // max_connections is for the whole process.
  uint64_t buffer_memory_bytes = kGiB;
  uint64_t cache_memory_bytes = 256 * kMiB;
  ReadOptions reads;
  Duration upload_expiry = std::chrono::days(7);
  // The length of a day in the lifecycle rules that are stored from now on. Shorten it only to try
  // rules out. See journal/lifecycle-rules.md.
  Duration lifecycle_day = std::chrono::days(1);
  // A request to BUCKET.DOMAIN names its bucket in the Host header. Lower-case.
  std::vector<std::string> domains = {"localhost"};
  // Off because it names every key that is read, and fills 2 GiB. Turn it on to bill or audit by
  // key or client. See journal/bucket-usage.md.
  std::optional<std::filesystem::path> access_log_directory;
  // Saves the cost of TLS. By default it is on only for a loopback address, because anyone on the
  // path could read objects and replay requests. Turn it on behind a load balancer that terminates
  // TLS. See journal/safe-defaults.md.
  std::optional<bool> plain_http;
  // Replaces each gateway's cluster certificate for HTTPS.
  std::optional<CertificateFiles> certificate;
};

// Returns what `gateway` presents to S3 clients, or nullopt for plain HTTP.
std::optional<CertificateFiles> GetHttpsCertificate(const ClusterConfig& config,
                                                    const GatewayOptions& options,
                                                    const ProcessConfig& gateway);

absl::StatusOr<GatewayOptions> ParseGatewayOptions(const ClusterConfig& config);

}  // namespace stripeline::gateway
