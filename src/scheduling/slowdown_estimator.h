#pragma once

#include <boost/circular_buffer.hpp>
#include <cstddef>
#include <span>
#include <vector>

#include "base/clock.h"
#include "planning/plan_flows.h"
#include "scheduling/transfer_scheduler.h"
#include "topology/topology.h"

namespace stripeline {

// Finds the racks and nodes whose flows take longer than their grants imply. A *slowdown* is that
// time over the granted one, relative to the cluster's median; it is 1 unless clearly higher.
//
// A late flow delays its whole chain, so one sample blames every node of it. Only the cause is
// late in most of its chains. See journal/slow-machines.md.
class SlowdownEstimator {
 public:
  // `topology` must outlive the estimator.
  explicit SlowdownEstimator(const Topology& topology) : topology_(&topology) {}

  // Call before the flow is released. `progress` is that of `transfer`; the flow counts as having
  // ended at the next Update().
  void RecordFlowEnd(const Transfer& transfer, size_t flow_index, const TransferProgress& progress);
  // Returns whether an estimate has changed, which happens at most a few times a second.
  bool Update(TimePoint now);
  void ApplyTo(TransferScheduler& scheduler) const;

  // The median itself, if it is clearly above 1: then the machines, not the links, limit the batch.
  double GetClusterSlowdown() const { return cluster_slowdown_; }
  double GetRackSlowdown(RackId rack) const {
    return rack < racks_.size() ? racks_[rack].slowdown : 1;
  }
  // At least that of the node's rack.
  double GetNodeSlowdown(NodeId node) const {
    return node < node_slowdowns_.size() ? node_slowdowns_[node] : 1;
  }
  // By NodeId, for PlanningContext. Empty while no node is slow.
  std::span<const float> node_slowdowns() const { return node_slowdowns_; }
  // Returns the largest slowdown among the senders of `flows` in the racks that send to others.
  double GetSenderSlowdown(std::span<const Flow> flows) const;

 private:
  struct History {
    boost::circular_buffer<float> samples;
    TimePoint last_sample_time;
    bool has_new_samples = false;
    float slowdown = 1;
  };

  struct FlowEnd {
    TransferProgress progress;
    bool is_rack = false;
    uint32_t owner = 0;  // A RackId or NodeId.
  };

  void AddSample(const FlowEnd& end, TimePoint now);
  // Takes the sample of index `rank` in ascending order. Returns whether the estimate has changed.
  static bool Estimate(History& history, size_t rank, Duration max_age, TimePoint now);

  const Topology* topology_;
  std::vector<FlowEnd> flow_ends_;  // Since the last Update().
  std::vector<History> racks_;      // By RackId.
  std::vector<History> nodes_;      // By NodeId.
  std::vector<float> node_slowdowns_;
  double median_ratio_ = 1;  // Of real to granted time, over all racks.
  double median_step_ = 0.04;
  double cluster_slowdown_ = 1;
  TimePoint next_estimate_time_;
};

}  // namespace stripeline
