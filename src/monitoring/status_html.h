#pragma once

#include <string>

#include "monitoring/cluster_report.h"
#include "monitoring/status_snapshot.h"

namespace stripeline {

// Each returns a whole HTML document without scripts, which reloads itself.
std::string RenderLeaderPage(const StatusSnapshot& snapshot, const ClusterReport& report);
// `leader` is null if it is unknown.
std::string RenderStandbyPage(const ProcessConfig& self, const ProcessConfig* leader,
                              const ClusterReport& report);

// `job_id` is as the client sent it.
std::string RenderJobPage(const std::string& job_id, const ClusterReport& report);

}  // namespace stripeline
