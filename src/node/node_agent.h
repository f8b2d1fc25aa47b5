#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "client/meta_groups.h"
#include "net/role.h"
#include "net/rpc.h"
#include "node/disk_manager.h"
#include "node/history_file.h"
#include "node/node_context.h"
#include "node/reconciler.h"
#include "node/task_service.h"

namespace stripeline {

// A node's calls to the rest of the cluster: registration, heartbeats, reconcile and lease renewal.
// Used from the customer loop, so that a busy task loop costs no lease.
class NodeAgent {
 public:
  NodeAgent(RoleContext& role, NodeContext& context, TaskService& tasks);

  // Starts a new incarnation, retrying while `meta` is unreachable. Returns an error if `meta`
  // refuses the node, as it does for a disk of another node or cluster.
  Task<absl::Status> Register();

  // Runs after Register. Returns only when `meta` refuses the node.
  Task<absl::Status> Run();

  // Returns OK once the current incarnation is reconciled and its disks are open.
  absl::Status CheckHealth() const;

  // Fetches the current history mark, and returns OK once it is durable.
  Task<absl::Status> SyncHistoryMark();

  MetaGroups& groups() { return groups_; }
  const DiskManager& disks() const { return disks_; }

 private:
  // Cumulative customer bytes, in and out.
  struct TrafficSample {
    TimePoint time;
    std::array<double, 2> bytes{};
  };

  Task<absl::Status> TryToRegister();
  void MeasureTraffic();
  Task<absl::Status> SendHeartbeat();
  Task<void> RenewLeaseRepeatedly();
  // Returns whether the reply started a new session.
  Task<bool> RenewLease(Address archiver);

  RoleContext& role_;
  NodeContext& context_;
  TaskService& tasks_;
  MetaGroups groups_;
  MetaClient& meta_ = groups_.root();
  RpcClient archiver_client_;
  DiskManager disks_;
  Reconciler reconciler_;
  HistoryWriter history_{meta_, context_.disks};

  TimePoint last_heartbeat_at_;  // When the latest answered one was sent.
  double disk_share_ = 0;        // Of the latest lease.
  TrafficSample last_traffic_;
  proto::NodeLoad traffic_;  // Only the rates are set.
  Semaphore heartbeat_lock_{1};
  Event is_heartbeat_due_;
  std::optional<Address> archiver_address_;
  uint64_t archiver_epoch_ = 0;
  uint32_t reconcile_request_count_ = 0;
  Condition renewal_possible_;
};

}  // namespace stripeline
