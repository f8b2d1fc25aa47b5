#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "monitoring/space_report.h"
#include "planning/plan.h"
#include "proto/archiver.pb.h"
#include "topology/topology.h"

namespace stripeline {

// One direction of one uplink. Rates are in bytes per second.
struct UplinkLoad {
  std::string rack;
  std::string direction;  // "out" or "in"
  double rate = 0;
  double cap = 0;
  double customer_rate = 0;
  double archival_rate = 0;  // As granted, with acknowledgements and reserves.
};

// What the status page and the metrics show of a leader at one moment.
struct StatusSnapshot {
  proto::JobStatus job;
  proto::RedundancyReport redundancy;
  SpaceReport space;
  int64_t now_unix_ms = 0;
  std::vector<UplinkLoad> uplinks;
  std::optional<double> read_p99_s;
  size_t node_count = 0;  // Both without the retired nodes.
  size_t live_node_count = 0;
  size_t queued_delete_count = 0;
  uint64_t deleted_copy_count = 0;
  uint64_t control_request_count = 0;
  double control_wait_s = 0;
  std::optional<Plan> latest_plan;
  const Topology* topology = nullptr;  // Borrowed until the event loop runs again.
};

}  // namespace stripeline
