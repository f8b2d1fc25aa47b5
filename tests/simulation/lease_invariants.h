#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "proto/records.pb.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Checks the link caps, and the conditions on leases from which they follow. A broken condition
// exceeds a cap only if a sender is paused on a full link, which is too rare to rely on.
class LeaseInvariants {
 public:
  explicit LeaseInvariants(World& world) : world_(world) {}

  // A standby's call to the lease port of another archiver has failed with Unavailable. It may then
  // claim the lease before it expires.
  void RecordFailedProbe(uint16_t standby_port) { probe_failure_ports_.insert(standby_port); }
  void RecordAbandonment(NodeId node, uint64_t task_id);
  // Returns the true time since the leadership was last acquired or renewed.
  Duration GetLeadershipAge() const;

  // Without a failed probe, an election comes after the end of every earlier lease.
  void CheckLeaseChange(const proto::LeaseRecord& before, const proto::LeaseRecord& after);
  // A node lease that lasts for `remaining` must end with the leadership of `epoch`, so a deposed
  // leader cannot keep its nodes.
  void CheckNodeLease(NodeId node, uint64_t epoch, Duration remaining);
  // The leader of `epoch` takes every link to be free, so no earlier epoch may still send.
  void CheckEarlierEpochs(uint64_t epoch);
  void CheckCapacityRelease(NodeId node, uint64_t task_id);
  void CheckLinkCaps();

 private:
  World& world_;
  std::map<uint64_t, TimePoint> renewal_times_;  // By epoch: the latest, in true time.
  std::set<uint16_t> probe_failure_ports_;       // Since the last election.
  std::set<std::pair<NodeId, uint64_t>> abandoned_tasks_;
};

}  // namespace stripeline::simulation
