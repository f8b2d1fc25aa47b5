#include "maintenance/metrics.h"

namespace stripeline {

MaintenanceMetrics::MaintenanceMetrics(prometheus::Registry& registry)
    : MaintenanceMetrics(MetricFactory(registry, "stripeline_")) {}

MaintenanceMetrics::MaintenanceMetrics(const MetricFactory& factory)
    : steps(factory.AddCounterFamily("repair_steps_total",
                                     "Steps of repair, drain and compaction, by kind and result")),
      written_bytes(factory.AddCounter("repair_written_bytes_total",
                                       "Payload of the copies that those steps have committed")),
      cross_rack_bytes(factory.AddCounter("repair_cross_rack_bytes_total",
                                          "Payload between racks in those committed steps")),
      compacted_bytes(factory.AddCounter("compaction_rewritten_bytes_total",
                                         "Length of the shortened blocks that were committed")),
      compaction_cross_rack_bytes(
          factory.AddCounter("compaction_cross_rack_bytes_total",
                             "Payload between racks in the plans that compaction has started")),
      compaction_passes(factory.AddCounter(
          "compaction_passes_total", "Finished passes over everything that holds deleted bytes")),
      scrubbed_bytes(factory.AddCounter("scrub_bytes_total", "Payload that the scrub has read")),
      scrub_bad_copies(factory.AddCounter("scrub_bad_copies_total",
                                          "Absent or corrupt copies that the scrub has found")),
      queued_groups(factory.AddGauge(
          "repair_queue_length", "Blocks and stripes that wait for repair, drain or compaction")),
      lost_nodes(factory.AddGauge("repair_lost_nodes",
                                  "Nodes that have been down for the shortest repair delay")),
      rebalance_bytes(factory.AddGauge("rebalance_backlog_bytes",
                                       "Bytes that underfull nodes have yet to receive")) {}

}  // namespace stripeline
