#pragma once

#include <prometheus/registry.h>

#include <functional>
#include <string>

#include "base/status.h"
#include "config/cluster_config.h"
#include "net/task.h"
#include "net/tls.h"

namespace stripeline {

// Carries kVersion in each response to /health.
inline constexpr const char* kVersionHeader = "Stripeline-Version";

// What a server role gets from its process. It lives until the process exits.
//
// Roles are crash-only: on SIGTERM or SIGINT the process exits without running destructors, so
// stopping takes the same recovery path as a crash.
struct RoleContext {
  ClusterConfig config;
  ProcessConfig process;
  Executor executor;
  TlsContext tls;
  // Served at /metrics on the metrics port.
  prometheus::Registry metrics;
  // Answers /health, on `executor`. The role replaces it once it can serve.
  std::function<absl::Status()> check_health = [] { return absl::UnavailableError("starting"); };
  // Returns further lines for /health: problems that do not keep the role from serving.
  std::function<std::string()> describe_problems = [] { return ""; };
  // Runs on `executor` before each scrape, so that a role can refresh its gauges.
  std::function<void()> update_metrics = [] {};
  // If set, runs on `executor` after SIGTERM or SIGINT, and delays the exit by at most 2 s.
  std::function<Task<void>()> flush_reports;
};

// A role's entry point. It returns only on a fatal error.
using RoleFunction = Task<absl::Status> (*)(RoleContext&);

// Locks the data directory of the process `name`, serves its metrics and runs `function`. Never
// returns after the role has started: exits with 0 on a signal, or with 1 and a one-line cause.
absl::Status RunRole(ClusterConfig config, Role role, const std::string& name,
                     RoleFunction function);

// Raises the soft limit of open files to the hard one.
absl::Status RaiseOpenFileLimit();

}  // namespace stripeline
