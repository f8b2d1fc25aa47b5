#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "client/cluster_view.h"
#include "client/meta_groups.h"
#include "dispatch/node_directory.h"
#include "maintenance/damage_scanner.h"

namespace stripeline {

// Keeps the damage tables of all metadata groups in step with the state of the nodes. Repair,
// `status` and the alerts all read these tables. Used from one event loop; it and its arguments
// live until the process ends.
class DamageMonitor {
 public:
  DamageMonitor(Executor executor, MetaGroups& meta, ClusterViewWatcher& cluster,
                const NodeDirectory& directory, std::vector<Duration> repair_delays);

  void Start();
  // Takes over the current view and directory.
  void UpdateNodes();
  void ObserveDamagedCopies(std::function<void(NodeId)> observer) {
    on_new_damaged_copy_ = std::move(observer);
  }

  const OutageTable& outages() const { return assessor_.outages(); }
  GroupId meta_group_count() const { return static_cast<GroupId>(scanners_.size()); }
  DamageTable& table(GroupId meta_group) { return scanners_[meta_group].table(); }
  bool IsReachable(GroupId meta_group) const { return scanners_[meta_group].IsReachable(); }
  // Of the latest change of any node or disk.
  TimePoint change_time() const { return change_time_; }
  // Notified when a table has changed or a scan has ended. Others may notify it too.
  Condition& has_progressed() { return has_progressed_; }

  // Starts to look for whatever has failed by now.
  void RequestCheck();
  DamageCounts SumCounts() const;
  // Returns the time up to which the view and the damaged blocks of every group are known.
  std::optional<TimePoint> GetCheckTime() const;
  // Returns why the counts may lack a failure from before `time`, or an empty string.
  std::string FindIncompleteCause(TimePoint time) const;

 private:
  Task<void> RunUpdates();
  Task<void> RunReassessments();
  Task<void> RunRequestedChecks();
  bool IsMemoryExhausted() const;

  Executor executor_;
  ClusterViewWatcher& cluster_;
  const NodeDirectory& directory_;
  DamageAssessor assessor_;
  std::deque<DamageScanner> scanners_;  // By GroupId.
  std::function<void(NodeId)> on_new_damaged_copy_ = [](NodeId) {};
  TimePoint view_time_;  // Of the view that `assessor_` has.
  TimePoint change_time_;
  std::string lagging_node_cause_;   // Names a node that some group has yet to compare.
  std::vector<bool> changed_nodes_;  // Since the latest reassessment began.
  std::optional<uint32_t> recovery_number_;
  Event has_changed_nodes_;
  bool is_reassessing_ = false;
  Event is_check_requested_;
  Condition has_progressed_;
};

}  // namespace stripeline
