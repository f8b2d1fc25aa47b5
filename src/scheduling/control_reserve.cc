#include "scheduling/control_reserve.h"

#include <algorithm>

namespace stripeline {
namespace {

constexpr double kBaseRate = 6'000;
constexpr double kMaxCapFraction = 0.15;
// In a larger rack a stripe involves more nodes, and messages to one node are batched less.
constexpr double kBaseRackNodeCount = 5;

// For each block length of payload that fits in the cap.
constexpr double kBytesPerBlock = 4'700;
constexpr double kMaxBatchRackFactor = 1.5;
// This part of those bytes verifies and deletes replicas, of which a slow rack holds as many as a
// fast one.
constexpr double kReplicaMessageFraction = 0.4;

// Whatever the batch, there is room to repair, scrub and delete.
constexpr double kSlowCapFraction = 0.009;
constexpr double kFastBaseRate = 40'000;
// A larger rack runs more tasks at once, also behind a slow uplink. See journal/full-size-job.md.
constexpr double kFastBaseRackFactor = 4;
constexpr double kFastCapFraction = 0.001;

constexpr double kMaxArchiverCapFraction = 0.5;
// Repair and deletes have no batch. On the archiver's links they get room for blocks of this size.
constexpr double kMaxArchiverMeanBlockBytes = 64e6;

constexpr double kMinArchivalCap = 5000;
constexpr double kMinArchivalReserveRate = 4000;
constexpr double kMaxArchivalReserveFraction = 0.9;

// Returns the cluster's uplink rate per node over that of `link`, or 1 for a node link. It ignores
// shares, so that a change of one link's share never enlarges the reserve of another.
double GetUplinkSlowdown(const Topology& topology, LinkId link) {
  if (!IsUplink(link)) return 1;
  const double total_rate = topology.total_rate(LinkKind::kUplinkOut);
  const auto rack_node_count = topology.nodes_in_rack(GetLinkOwner(link)).size();
  return total_rate / topology.link_rate(link) * static_cast<double>(rack_node_count) /
         static_cast<double>(topology.node_count());
}

double GetRackFactor(const Topology& topology, LinkId link) {
  const size_t node_count = IsUplink(link) ? topology.nodes_in_rack(GetLinkOwner(link)).size() : 1;
  return std::max(1.0, static_cast<double>(node_count) / kBaseRackNodeCount);
}

}  // namespace

double GetControlReserve(const Topology& topology, LinkId link, double cap,
                         double mean_block_bytes) {
  if (GetLinkKind(link) == LinkKind::kDisk) return 0;
  const double rack_factor = GetRackFactor(topology, link);
  const double min_rate =
      std::min(rack_factor * (kBaseRate + (kSlowCapFraction * cap)),
               (std::max(1.0, rack_factor / kFastBaseRackFactor) * kFastBaseRate) +
                   (kFastCapFraction * cap));
  const double payload_rate =
      cap * std::max(1.0, kReplicaMessageFraction * GetUplinkSlowdown(topology, link));
  const double batch_rate = std::min(rack_factor, kMaxBatchRackFactor) *
                            (kBaseRate + (kBytesPerBlock * payload_rate / mean_block_bytes));
  return std::min(kMaxCapFraction * cap, std::max(min_rate, batch_rate));
}

double GetArchiverControlReserve(const Topology& topology, LinkId link, double cap,
                                 double mean_block_bytes) {
  // Uses only the share of `link`, for the reason given at GetUplinkSlowdown.
  const double payload_rate =
      topology.total_rate(LinkKind::kUplinkOut) * cap / topology.link_rate(link);
  const double block_rate = payload_rate / std::min(mean_block_bytes, kMaxArchiverMeanBlockBytes);
  const double cluster_rate =
      kMaxBatchRackFactor *
      ((kBaseRate * static_cast<double>(topology.rack_count())) + (kBytesPerBlock * block_rate));
  return std::min(kMaxArchiverCapFraction * cap,
                  GetControlReserve(topology, link, cap, mean_block_bytes) + cluster_rate);
}

double GetMinArchivalCap(const Topology& topology, LinkId link) {
  return kMinArchivalCap * GetRackFactor(topology, link);
}

double GetMinArchivalReserve(double cap) {
  return std::min(kMinArchivalReserveRate, kMaxArchivalReserveFraction * cap);
}

}  // namespace stripeline
