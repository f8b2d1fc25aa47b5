#include "node/node_metrics.h"

#include "base/address.h"
#include "net/metric_factory.h"

namespace stripeline {

static_assert(static_cast<int>(TaskClass::kArchival) == kArchivalPortOffset);
static_assert(static_cast<int>(TaskClass::kRepair) == kRepairPortOffset);

NodeMetrics NodeMetrics::Register(prometheus::Registry& registry) {
  const MetricFactory factory(registry, "stripeline_node_");
  auto& transferred =
      factory.AddCounterFamily("transferred_bytes_total", "Bytes moved, without TCP headers.");
  const auto add_traffic = [&](const char* traffic_class) {
    return Traffic{
        .received_bytes = transferred.Add({{"class", traffic_class}, {"direction", "in"}}),
        .sent_bytes = transferred.Add({{"class", traffic_class}, {"direction", "out"}})};
  };
  auto& tasks =
      factory.AddCounterFamily("tasks_total", "Archival and repair tasks that have ended.");
  return {
      .customer = add_traffic("customer"),
      .archival = add_traffic("archival"),
      .repair = add_traffic("repair"),
      .succeeded_tasks = tasks.Add({{"result", "succeeded"}}),
      .failed_tasks = tasks.Add({{"result", "failed"}}),
      .flow_reconnections = factory.AddCounter(
          "flow_reconnections_total", "Connections that flows opened again after a failure."),
      .bad_copies = factory.AddCounter("bad_copies_total", "Copies found corrupt."),
      .deleted_copies = factory.AddCounter("deleted_copies_total", "Tombstones applied."),
      .running_tasks = factory.AddGauge("running_tasks", "Archival and repair tasks in progress."),
      .lease_held =
          factory.AddGauge("lease_held", "1 if the node holds a lease from the archiver."),
      .used_bytes = factory.AddGauge("used_bytes", "Space taken by finished copies."),
      .free_bytes = factory.AddGauge("free_bytes", "Space left for new copies."),
      .piece_count = factory.AddGauge("pieces", "Finished copies."),
      .disk_problems = factory.AddGaugeFamily("disk_out_of_service",
                                              "1 for a disk that should serve and does not."),
  };
}

}  // namespace stripeline
