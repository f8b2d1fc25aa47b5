#include "tests/simulation/lease_invariants.h"

#include <vector>

#include "leases/lease_timing.h"
#include "tests/simulation/node.h"

namespace stripeline::simulation {

void LeaseInvariants::RecordAbandonment(NodeId node, uint64_t task_id) {
  world_.Count("session_abandoned");
  abandoned_tasks_.emplace(node, task_id);
}

Duration LeaseInvariants::GetLeadershipAge() const {
  return renewal_times_.empty() ? Duration()
                                : world_.timeline.now() - renewal_times_.rbegin()->second;
}

void LeaseInvariants::CheckLeaseChange(const proto::LeaseRecord& before,
                                       const proto::LeaseRecord& after) {
  if (after.epoch() != before.epoch()) {
    world_.Count("leader_elected");
    const bool has_probe_failed = std::exchange(probe_failure_ports_, {}).contains(after.port());
    if (before.duration_ms() > 0 && GetLeadershipAge() < kLeadershipDuration) {
      world_.Count("early_takeover");
      if (!has_probe_failed)
        world_.Fail(absl::StrCat("earlier epoch still has a leader: epoch=", before.epoch()));
    }
  }
  renewal_times_[after.epoch()] = world_.timeline.now();
}

void LeaseInvariants::CheckNodeLease(NodeId node, uint64_t epoch, Duration remaining) {
  if (world_.timeline.now() + remaining >
      renewal_times_.at(epoch) + kLeadershipDuration + kClockDriftAllowance) {
    world_.Fail(
        absl::StrCat("node lease outlasts its leadership: epoch=", epoch, " node_id=", node));
  }
}

void LeaseInvariants::CheckEarlierEpochs(uint64_t epoch) {
  for (NodeId node = 0; node < world_.nodes.size(); ++node) {
    for (const Node::ActiveFlow& flow : world_.nodes[node]->ListActiveFlows()) {
      if (flow.epoch == epoch) continue;
      world_.Fail(absl::StrCat("an earlier epoch still sends: epochs=", epoch, ",", flow.epoch,
                               " node_id=", node));
    }
  }
}

void LeaseInvariants::CheckCapacityRelease(NodeId node, uint64_t task_id) {
  const Node& sender = *world_.nodes[node];
  const bool is_abandoned = abandoned_tasks_.erase({node, task_id}) > 0;
  if (is_abandoned) world_.Count("abandoned_capacity_released");
  if ((is_abandoned || sender.IsRunningTask(task_id)) && sender.IsWithinLeaseBound(task_id))
    world_.Fail(absl::StrCat("capacity was released before the lease bound: node_id=", node));
}

void LeaseInvariants::CheckLinkCaps() {
  const Topology& topology = world_.topology;
  std::vector<double> archival_rates(topology.link_id_limit());
  std::vector<double> repair_rates(topology.link_id_limit());
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    for (const Node::ActiveFlow& flow : world_.nodes[node]->ListActiveFlows()) {
      const bool is_archival = flow.traffic_class == TrafficClass::kArchival;
      topology.VisitPath(node, flow.destination, [&](LinkId link) {
        const double rate = (is_archival ? archival_rates : repair_rates)[link] += flow.rate;
        const double share =
            is_archival ? topology.link_share(link) : world_.config.urgent_repair_share;
        if (rate > share * topology.link_rate(link)) {
          world_.Fail("link cap exceeded: link=" + topology.GetLinkName(link));
        }
      });
    }
  }
}

}  // namespace stripeline::simulation
