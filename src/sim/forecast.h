#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <stop_token>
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
  // If this is more than `blocks` hold, they are a uniform sample of a batch of this size.
  uint64_t batch_bytes = 0;
  EngineOptions engine;
  std::vector<double> customer_rates;  // Bytes per second by LinkId; may be empty.
  std::optional<Duration> window;      // The time that is left of the window.
  bool refines_shares = true;  // Checks the required shares of a small batch by further runs.
  std::stop_token stop_token;
  std::function<void(const Admission&)> commit_observer;  // See FlowModel. May be empty.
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

// Returns the size of a sample that groups into stripes about as well as any larger batch.
size_t GetSampleBlockCount(const Topology& topology);

// Sets the blocks of `request` to `blocks`, or to a sample if they are more than that.
void SampleBlocks(std::span<const Block> blocks, ForecastRequest& request);

// Runs the blocks through the model, and extrapolates from a sample. Takes about 0.1 ms of CPU time
// for each of them, so call it off the event loop. Returns the errors of BatchEngine::Create() and
// FlowModel::Run().
absl::StatusOr<Forecast> ComputeForecast(ForecastRequest request);

// Returns the forecast for a finished run of the model on `topology`.
Forecast SummarizeRun(const ModelResult& result, const Topology& topology,
                      std::optional<Duration> window);

}  // namespace stripeline
