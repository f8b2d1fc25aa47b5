#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/clock.h"
#include "config/cluster_config.h"
#include "net/task.h"

namespace stripeline {

// Cumulative request counts by upper bound in seconds, as in a Prometheus histogram.
using LatencyHistogram = std::map<double, double>;

// Returns the GetObject histogram in a gateway's /metrics page.
LatencyHistogram ParseReadLatencies(std::string_view metrics);

// Interpolates within the bucket, as Prometheus does. Returns nothing for an empty histogram.
std::optional<double> ComputeQuantile(const LatencyHistogram& histogram, double quantile);

// Scrapes the gateways every few seconds for the latency of customer reads.
class ReadLatencyMonitor {
 public:
  static constexpr Duration kWindow = 1min;

  explicit ReadLatencyMonitor(const ClusterConfig& config);

  // Never returns.
  Task<void> Run();

  // Over all gateways and the last kWindow. Returns nothing if there was no read.
  std::optional<double> GetP99Seconds() const;

 private:
  struct Gateway {
    Address metrics_address;
    std::optional<LatencyHistogram> previous;
  };

  static Task<void> AddNewReads(Gateway& gateway, LatencyHistogram& interval);

  std::vector<Gateway> gateways_;
  std::deque<LatencyHistogram> intervals_;
};

}  // namespace stripeline
