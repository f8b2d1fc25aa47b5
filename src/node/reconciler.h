#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "client/meta_groups.h"
#include "node/disk_manager.h"
#include "node/reconcile_pass.h"

namespace stripeline {

// Lists the node's files periodically and on request, and reconciles them with each metadata group
// independently, so a group that is down delays no other. Used from the customer loop; it and its
// arguments live until the process ends.
class Reconciler {
 public:
  // These concern the root group, whose pass makes the node usable.
  struct Callbacks {
    std::function<Task<void>()> on_disks_serving;
    std::function<void()> on_reconciled;
  };

  Reconciler(NodeContext& context, MetaGroups& meta, DiskManager& disks, Callbacks callbacks);

  Task<void> RunForever();
  // Lists the files after a random time around `delay`, unless that is due sooner.
  void Schedule(Duration delay);
  // Returns whether the root group counts the current incarnation as reconciled.
  bool IsReconciled() const;
  // While another group may list files that the node has lost, states that as the cause of the
  // serving disks of `load`. The root's record of the node cannot show it.
  void ReportLaggingGroup(proto::NodeLoad& load) const;

 private:
  struct Group {
    GroupId id = kRootGroup;
    MetaClient* meta = nullptr;
    std::shared_ptr<const FileInventory>
        next_inventory;  // Not for the root. Null once it is in use.
    // The disks whose file lengths the group has compared since they were opened.
    std::map<DiskIndex, std::weak_ptr<Disk>> compared_disks;
    proto::NodeRecord compared_record;  // As of its latest pass.

    bool HasCompared(const IndexedDisk& disk) const;
  };

  bool NeedsLengths() const;
  Task<void> ReconcileGroupForever(Group& group);
  Task<absl::Status> RunPass(Group& group, std::shared_ptr<const FileInventory> inventory);
  void HandleFailure(const absl::Status& status, Duration retry_delay);

  NodeContext& context_;
  DiskManager& disks_;
  const Callbacks callbacks_;
  std::deque<Group> groups_;
  uint64_t reconciled_incarnation_ = 0;
  TimePoint next_listing_time_ = TimePoint::max();
  Condition scheduled_;
  Condition listed_;
};

}  // namespace stripeline
