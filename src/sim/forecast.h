#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"
#include "base/status.h"
#include "scheduling/batch_engine.h"
#include "sim/flow_model.h"

namespace stripeline {

struct ForecastRequest {
  Topology topology;
  std::vector<Block> blocks;
  EngineOptions engine;
  std::vector<double> customer_rates;  // Bytes per second by LinkId; may be empty.
  std::optional<Duration> window;      // The time that is left of the window.
};

// A link whose share must rise for the batch to meet the window.
struct RequiredShare {
  std::string link_name;
  double current_share = 0;
  double required_share = 0;  // Above 1 if no share is enough.
};

struct Forecast {
  uint64_t selected_bytes = 0;
  uint64_t archived_bytes = 0;
  uint64_t freed_bytes = 0;
  uint64_t stripe_count = 0;
  Duration elapsed{};
  std::vector<std::string> bottleneck_links;  // Most loaded first.
  std::vector<SkipSummary> skipped;

  // The rest is set only with a window.
  bool is_window_met = true;
  uint64_t bytes_left_at_window_end = 0;
  // Highest first. Empty if the window is met, or if the stripe rate alone would miss it.
  std::vector<RequiredShare> required_shares;
};

// Runs the batch through the model. Takes CPU time linear in the block count, so call it off the
// event loop. Returns the errors of BatchEngine::Create().
absl::StatusOr<Forecast> ComputeForecast(ForecastRequest request);

// Returns the forecast for a finished run of the model on `topology`.
Forecast SummarizeRun(const ModelResult& result, const Topology& topology,
                      std::optional<Duration> window);

}  // namespace stripeline
