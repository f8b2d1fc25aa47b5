#pragma once

#include "client/cluster_view.h"
#include "maintenance/maintenance.h"
#include "monitoring/progress_meter.h"
#include "placement/placement.h"
#include "proto/archiver.pb.h"

namespace stripeline {

// Reports the counts of the damage tables, with the rates of repair, drains and rebalancing. Used
// from one event loop; it and its arguments live until the process ends.
class RedundancyMonitor {
 public:
  RedundancyMonitor(DamageMonitor& damage, const RebalanceProgress& rebalancing,
                    const ClusterViewWatcher& cluster, const PlacementOptions& placement)
      : damage_(damage), rebalancing_(rebalancing), cluster_(cluster), placement_(placement) {}

  // Samples the progress.
  Task<void> RunForever();

  // Returns a report that covers every failure before the call or, after a few seconds, one that
  // says why it may not.
  Task<proto::RedundancyReport> FetchReport();
  // Returns at once. A report that is some seconds old counts as complete.
  proto::RedundancyReport GetReport() const;

 private:
  // The rate of one kind of work, since its backlog was last empty.
  class BacklogMeter {
   public:
    void AddSample(TimePoint time, uint64_t remaining_bytes, uint64_t finished_bytes);
    proto::RedundancyReport::Progress GetProgress(uint64_t remaining_bytes) const;

   private:
    ProgressMeter meter_;
    uint64_t initial_bytes_ = 0;
  };

  proto::RedundancyReport MakeReport(TimePoint min_check_time) const;

  DamageMonitor& damage_;
  const RebalanceProgress& rebalancing_;
  const ClusterViewWatcher& cluster_;
  PlacementOptions placement_;
  BacklogMeter repair_meter_;
  BacklogMeter drain_meter_;
  BacklogMeter rebalance_meter_;
};

}  // namespace stripeline
