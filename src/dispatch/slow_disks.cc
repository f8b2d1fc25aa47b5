#include "dispatch/slow_disks.h"

#include <algorithm>

#include "coding/reed_solomon.h"
#include "placement/slow_replicas.h"

namespace stripeline {
namespace {

constexpr size_t kReferenceRankDivisor = 10;

bool HasRate(const proto::DiskLoad& disk) {
  return disk.state() == proto::DISK_SERVING && disk.bytes_per_second() > 0;
}

double GetReferenceRate(const proto::ClusterView& view) {
  std::vector<float> rates;
  for (const proto::NodeStatus& status : view.statuses()) {
    for (const proto::DiskLoad& disk : status.load().disks()) {
      if (HasRate(disk)) rates.push_back(disk.bytes_per_second());
    }
  }
  if (rates.empty()) return 0;
  const auto reference =
      rates.begin() + static_cast<ptrdiff_t>(rates.size() / kReferenceRankDivisor);
  std::ranges::nth_element(rates, reference);
  return *reference;
}

// Returns whether, for some max_pieces_per_rack, a stripe fits only with the slow nodes.
bool AreSlowNodesNeeded(const Topology& topology, const std::vector<SlowDisks>& slow) {
  std::vector<int> counts(topology.rack_count());
  std::vector<int> fast_counts(topology.rack_count());
  for (NodeId node = 0; node < slow.size(); ++node) {
    if (!topology.CanStore(node, 1)) continue;
    ++counts[topology.rack_of(node)];
    if (!slow[node].is_whole_node) ++fast_counts[topology.rack_of(node)];
  }
  for (int rack_limit = 1; rack_limit <= kParityPieceCount; ++rack_limit) {
    const auto fits_stripe = [&](const std::vector<int>& node_counts) {
      int slot_count = 0;
      for (const int count : node_counts) slot_count += std::min(count, rack_limit);
      return slot_count >= kStripePieceCount;
    };
    if (fits_stripe(counts) && !fits_stripe(fast_counts)) return true;
  }
  return false;
}

}  // namespace

std::vector<SlowDisks> FindSlowDisks(const proto::ClusterView& view, const Topology& topology) {
  const double outlier_rate = GetReferenceRate(view) / kMinAvoidedDiskSlowdown;
  std::vector<SlowDisks> slow(topology.node_count());
  for (NodeId node = 0; node < std::min<size_t>(slow.size(), view.statuses_size()); ++node) {
    const auto& disks = view.statuses(static_cast<int>(node)).load().disks();
    // A disk that can fill its node's link delays no flow, however fast the others are.
    const double min_rate = std::min(outlier_rate, topology.link_rate(GetNodeOutLink(node)));
    DiskMask& mask = slow[node].disks;
    size_t serving_count = 0;
    for (int index = 0; index < std::min<int>(disks.size(), kAnyDisk); ++index) {
      mask[index] = HasRate(disks[index]) && disks[index].bytes_per_second() < min_rate;
      if (disks[index].state() == proto::DISK_SERVING) ++serving_count;
    }
    slow[node].is_whole_node = mask.any() && mask.count() == serving_count;
  }
  return AreSlowNodesNeeded(topology, slow) ? std::vector<SlowDisks>(slow.size()) : slow;
}

}  // namespace stripeline
