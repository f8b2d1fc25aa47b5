#include "node/node_metrics.h"

#include <string>

#include "base/address.h"

namespace stripeline {

static_assert(static_cast<int>(TaskClass::kArchival) == kArchivalPortOffset);
static_assert(static_cast<int>(TaskClass::kRepair) == kRepairPortOffset);

NodeMetrics NodeMetrics::Register(prometheus::Registry& registry) {
  const std::string prefix = "stripeline_node_";
  const auto add_counters = [&](const char* name, const char* help) -> auto& {
    return prometheus::BuildCounter().Name(prefix + name).Help(help).Register(registry);
  };
  const auto add_gauge = [&](const char* name, const char* help) -> auto& {
    return prometheus::BuildGauge().Name(prefix + name).Help(help).Register(registry).Add({});
  };
  auto& transferred = add_counters("transferred_bytes_total", "Bytes moved, without TCP headers.");
  const auto add_traffic = [&](const char* traffic_class) {
    return Traffic{
        .received_bytes = transferred.Add({{"class", traffic_class}, {"direction", "in"}}),
        .sent_bytes = transferred.Add({{"class", traffic_class}, {"direction", "out"}})};
  };
  auto& tasks = add_counters("tasks_total", "Archival and repair tasks that have ended.");
  return {
      .customer = add_traffic("customer"),
      .archival = add_traffic("archival"),
      .repair = add_traffic("repair"),
      .succeeded_tasks = tasks.Add({{"result", "succeeded"}}),
      .failed_tasks = tasks.Add({{"result", "failed"}}),
      .bad_copies = add_counters("bad_copies_total", "Copies found absent or corrupt.").Add({}),
      .deleted_copies = add_counters("deleted_copies_total", "Tombstones applied.").Add({}),
      .running_tasks = add_gauge("running_tasks", "Archival and repair tasks in progress."),
      .lease_held = add_gauge("lease_held", "1 if the node holds a lease from the archiver."),
      .used_bytes = add_gauge("used_bytes", "Space taken by finished copies."),
      .free_bytes = add_gauge("free_bytes", "Space left for new copies."),
      .piece_count = add_gauge("pieces", "Finished copies."),
  };
}

}  // namespace stripeline
