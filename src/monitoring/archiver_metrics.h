#pragma once

#include <prometheus/registry.h>

#include <optional>

#include "monitoring/status_snapshot.h"

namespace stripeline {

// Sets the stripeline_archiver_* metrics. A standby, which has no snapshot, exports only `leader`.
void ExportArchiverMetrics(const std::optional<StatusSnapshot>& snapshot,
                           prometheus::Registry& registry);

}  // namespace stripeline
