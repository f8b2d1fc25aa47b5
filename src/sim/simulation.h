#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "base/status.h"
#include "planning/strategy.h"
#include "sim/scenario.h"

namespace stripeline {

// Runs `scenario` in the flow-level model and returns the report of docs/scheduling.md.
// Deterministic. Returns the cause if the cluster cannot hold a stripe or the batch stalls.
// `shard_count` must be above zero, and replaces ChooseShardCount() of sim/shards.h.
absl::StatusOr<nlohmann::json> SimulateScenario(const Scenario& scenario, Strategy strategy,
                                                std::optional<size_t> shard_count = {});

}  // namespace stripeline
