#include "maintenance/metrics.h"

namespace stripeline {
namespace {

prometheus::Family<prometheus::Counter>& AddCounters(prometheus::Registry& registry,
                                                     const char* name, const char* help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry);
}

prometheus::Gauge& AddGauge(prometheus::Registry& registry, const char* name, const char* help) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add({});
}

}  // namespace

MaintenanceMetrics::MaintenanceMetrics(prometheus::Registry& registry)
    : steps(AddCounters(registry, "stripeline_repair_steps_total",
                        "Steps of repair, drain and compaction, by kind and result")),
      written_bytes(AddCounters(registry, "stripeline_repair_written_bytes_total",
                                "Payload of the copies that those steps have committed")
                        .Add({})),
      scrubbed_bytes(
          AddCounters(registry, "stripeline_scrub_bytes_total", "Payload that the scrub has read")
              .Add({})),
      scrub_bad_copies(AddCounters(registry, "stripeline_scrub_bad_copies_total",
                                   "Absent or corrupt copies that the scrub has found")
                           .Add({})),
      queued_groups(AddGauge(registry, "stripeline_repair_queue_length",
                             "Blocks and stripes that wait for repair, drain or compaction")),
      lost_nodes(AddGauge(registry, "stripeline_repair_lost_nodes",
                          "Nodes that have been down for longer than repair_delay")) {}

}  // namespace stripeline
