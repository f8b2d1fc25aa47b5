#include "cli/prometheus_targets.h"

#include <nlohmann/json.hpp>
#include <string>

#include "config/files.h"

namespace stripeline {

absl::Status WritePrometheusTargets(const ClusterConfig& config) {
  nlohmann::json targets = nlohmann::json::array();
  for (const ProcessConfig* process : config.ListProcesses()) {
    nlohmann::json labels = {{"instance", process->name}, {"role", GetRoleName(process->role)}};
    // Not on an archiver, whose uplink metrics have a `rack` label of their own.
    if (process->role == Role::kNode) labels["rack"] = process->rack;
    if (process->role == Role::kMeta) labels["group"] = std::to_string(process->group);
    const std::string address = process->address.WithPortOffset(kMetricsPortOffset).ToString();
    targets.push_back({{"targets", {address}}, {"labels", labels}});
  }
  return WriteFileAtomically(config.directory / "prometheus-targets.json", targets.dump(1) + "\n");
}

}  // namespace stripeline
