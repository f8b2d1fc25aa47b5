#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>

#include <cstdint>

namespace stripeline {

// Whose share a task uses. The value is the offset of the class's port.
enum class TaskClass : uint8_t { kArchival = 1, kRepair = 2 };

// A node's Prometheus metrics. The registry must outlive them.
struct NodeMetrics {
  struct Traffic {
    prometheus::Counter& received_bytes;
    prometheus::Counter& sent_bytes;
  };

  static NodeMetrics Register(prometheus::Registry& registry);

  const Traffic& GetTraffic(TaskClass task_class) const {
    return task_class == TaskClass::kArchival ? archival : repair;
  }

  Traffic customer;
  Traffic archival;
  Traffic repair;
  prometheus::Counter& succeeded_tasks;
  prometheus::Counter& failed_tasks;
  prometheus::Counter& flow_reconnections;
  prometheus::Counter& bad_copies;
  prometheus::Counter& deleted_copies;
  prometheus::Gauge& running_tasks;
  prometheus::Gauge& lease_held;
  prometheus::Gauge& used_bytes;
  prometheus::Gauge& free_bytes;
  prometheus::Gauge& piece_count;
  prometheus::Family<prometheus::Gauge>& disk_problems;  // By "disk".
};

}  // namespace stripeline
