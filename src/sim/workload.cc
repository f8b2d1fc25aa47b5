#include "sim/workload.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "base/wire_cost.h"
#include "packing/block_sizes.h"
#include "placement/placement.h"
#include "placement/random.h"
#include "sim/flow_model.h"

namespace stripeline {
namespace {

constexpr size_t kBlockLengthSampleSize = 1000;
// Bounds the time of sampling tiny objects.
constexpr uint64_t kMaxSampledObjectsPerBlock = 4096;
constexpr double kMinDiskUsedFraction = 1e-3;

// Returns the kind of each rack, in file order.
std::vector<const RackKind*> ListRacks(const Scenario& scenario) {
  std::vector<const RackKind*> racks;
  for (const RackKind& kind : scenario.racks) racks.insert(racks.end(), kind.count, &kind);
  return racks;
}

std::vector<size_t> DrawPermutation(size_t count, SeededRandom& random) {
  std::vector<size_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  random.Shuffle(order);
  return order;
}

// Returns the Zipf weight of each index, given the indexes by rank.
std::vector<double> ComputeZipfWeights(const std::vector<size_t>& order, double exponent) {
  std::vector<double> weights(order.size());
  for (size_t rank = 0; rank < order.size(); ++rank) {
    weights[order[rank]] = std::pow(static_cast<double>(rank + 1), -exponent);
  }
  return weights;
}

std::vector<double> DrawRackWeights(const ScenarioData& data,
                                    const std::vector<const RackKind*>& racks,
                                    SeededRandom& random) {
  std::vector<size_t> order = DrawPermutation(racks.size(), random);
  if (data.rack_skew_order != "random") {
    const double sign = data.rack_skew_order == "slow-first" ? 1 : -1;
    std::vector<size_t> ranks(order.size());
    for (size_t rank = 0; rank < order.size(); ++rank) ranks[order[rank]] = rank;
    std::ranges::sort(order, {}, [&](size_t rack) {
      return std::pair(sign * racks[rack]->uplink_rate, ranks[rack]);
    });
  }
  return ComputeZipfWeights(order, data.rack_skew);
}

uint64_t DrawSize(const std::vector<SizeRange>& ranges, SeededRandom& random) {
  double total_weight = 0;
  for (const SizeRange& range : ranges) total_weight += range.weight;
  double position = random.DrawFraction() * total_weight;
  size_t index = 0;
  for (; index + 1 < ranges.size() && position >= ranges[index].weight; ++index) {
    position -= ranges[index].weight;
  }
  const SizeRange& range = ranges[index];
  if (range.min_bytes == range.max_bytes) return range.min_bytes;
  const auto min_bytes = static_cast<double>(range.min_bytes);
  const double ratio = static_cast<double>(range.max_bytes) / min_bytes;
  return static_cast<uint64_t>(min_bytes * std::pow(ratio, random.DrawFraction()));
}

absl::StatusOr<std::vector<Block>> PlaceColdBlocks(const Scenario& scenario,
                                                   const Topology& topology) {
  const ScenarioData& data = scenario.data;
  SeededRandom random(MixBits(scenario.seed));
  std::vector<uint32_t> lengths;
  if (data.block_sizes.empty()) {
    for (const BlockContents& block :
         SampleBlockContents(data, kBlockLengthSampleSize, 0, data.cold_bytes, random)) {
      lengths.push_back(block.length);
    }
  }
  const uint64_t max_size =
      lengths.empty() ? std::ranges::max(data.block_sizes, {}, &SizeRange::max_bytes).max_bytes
                      : std::ranges::max(lengths);
  RETURN_IF_ERROR(CheckModelBlockCount(data.cold_bytes / max_size));
  ASSIGN_OR_RETURN(const PlacementOptions placement, GetPlacementOptions(scenario));
  const ReplicaPlacer placer(topology, placement);
  std::vector<Block> blocks;
  blocks.reserve((data.cold_bytes / max_size) + 1);
  for (uint64_t bytes = 0; bytes < data.cold_bytes;) {
    RETURN_IF_ERROR(CheckModelBlockCount(blocks.size() + 1));
    const uint64_t length = lengths.empty() ? DrawSize(data.block_sizes, random)
                                            : lengths[random.DrawIndex(lengths.size())];
    ASSIGN_OR_RETURN(const ReplicaNodes holders, placer.ChooseReplicas(random.DrawBits(), length));
    blocks.push_back({.length = static_cast<uint32_t>(length), .holders = holders});
    bytes += length;
  }
  return blocks;
}

// Placement does not depend on the index, so the index serves as the popularity rank.
void AssignReadRates(const ScenarioReads& reads, std::vector<Block>& blocks) {
  double total_weight = 0;
  for (size_t rank = 0; rank < blocks.size(); ++rank) {
    blocks[rank].read_rate =
        std::pow(static_cast<float>(rank + 1), static_cast<float>(-reads.zipf));
    total_weight += blocks[rank].read_rate;
  }
  const auto scale = static_cast<float>(reads.rate * reads.cold_fraction / total_weight);
  for (Block& block : blocks) block.read_rate *= scale;
}

// Gateways prefer the replicas behind fast links. Each replica gets a part of the block's reads in
// proportion to the square of its path's rate.
void AddReadLoad(const Topology& topology, const Block& block, double rate,
                 std::vector<double>& link_rates) {
  const auto get_weight = [&](NodeId node) {
    const double path_rate = topology.GetReadRate(node);
    return path_rate * path_rate;
  };
  double total_weight = 0;
  for (const NodeId node : block.holders) total_weight += get_weight(node);
  for (const NodeId node : block.holders) {
    const double part = rate * get_weight(node) / total_weight;
    link_rates[GetNodeOutLink(node)] += part;
    link_rates[GetUplinkOut(topology.rack_of(node))] += part;
  }
}

void AssignDiskSpace(const Scenario& scenario, Workload& workload) {
  Topology& topology = workload.topology;
  std::vector<double> cold_bytes(topology.node_count());
  for (const Block& block : workload.cold_blocks) {
    for (const NodeId node : block.holders) cold_bytes[node] += block.length;
  }
  const double scale = 1 + (static_cast<double>(scenario.data.hot_bytes) /
                            static_cast<double>(std::max<uint64_t>(scenario.data.cold_bytes, 1)));
  const double mean_bytes =
      std::reduce(cold_bytes.begin(), cold_bytes.end()) / static_cast<double>(cold_bytes.size());
  const std::vector<const RackKind*> racks = ListRacks(scenario);
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    const double used_fraction =
        std::max(racks[topology.rack_of(node)]->disk_used_fraction, kMinDiskUsedFraction);
    // A disk is large enough for the node's own data, for the mean and for a few parities.
    const double min_bytes =
        workload.cold_blocks.empty() ? 0.0 : 4.0 * workload.cold_blocks[0].length;
    const double capacity =
        scale * std::max({cold_bytes[node], mean_bytes, min_bytes}) / used_fraction;
    topology.SetNodeState(node,
                          {.capacity_bytes = static_cast<uint64_t>(capacity),
                           .free_bytes = static_cast<uint64_t>(capacity * (1 - used_fraction))});
  }
}

// The sums over the objects of an open packed block.
struct PackedObjects {
  uint64_t bytes = 0;
  double squared_bytes = 0;
};

}  // namespace

std::vector<double> Workload::SumCustomerRates() const {
  std::vector<double> rates(read_rates.size());
  std::ranges::transform(read_rates, write_rates, rates.begin(), std::plus());
  return rates;
}

std::vector<BlockContents> SampleBlockContents(const ScenarioData& data, size_t block_count,
                                               uint64_t min_stored_bytes, uint64_t max_stored_bytes,
                                               SeededRandom& random) {
  std::vector<BlockContents> blocks;
  const auto add_blocks = [&](size_t count, uint64_t length, size_t object_index,
                              double object_count = 1) {
    blocks.insert(blocks.end(), count,
                  {.length = static_cast<uint32_t>(length),
                   .object_count = static_cast<uint32_t>(std::max(1.0, std::round(object_count))),
                   .object_index = static_cast<uint32_t>(object_index)});
  };
  std::map<uint64_t, PackedObjects> open_blocks;  // By the size of the packed block.
  while (blocks.size() < block_count) {
    const size_t object_index = blocks.size();
    if (data.object_sizes.empty()) {
      add_blocks(1, DrawSize(data.block_sizes, random), object_index);
      continue;
    }
    const uint64_t stored_bytes =
        min_stored_bytes +
        static_cast<uint64_t>(random.DrawFraction() *
                              static_cast<double>(max_stored_bytes - min_stored_bytes));
    const BlockSizes sizes = ChooseBlockSizes(stored_bytes, data.max_block_bytes, true);
    const uint64_t object_bytes = DrawSize(data.object_sizes, random);
    add_blocks(object_bytes / sizes.dedicated_bytes, sizes.dedicated_bytes, object_index);
    const uint64_t remainder = object_bytes % sizes.dedicated_bytes;
    if (remainder >= sizes.packing_threshold_bytes) {
      add_blocks(1, remainder, object_index);
      continue;
    }
    PackedObjects& open = open_blocks[sizes.packed_bytes];
    const uint64_t bytes = std::max(remainder, sizes.packed_bytes / kMaxSampledObjectsPerBlock);
    open.bytes += bytes;
    open.squared_bytes += std::pow(static_cast<double>(bytes), 2);
    if (open.bytes < sizes.packed_bytes) continue;
    add_blocks(1, sizes.packed_bytes, blocks.size(),
               std::pow(static_cast<double>(open.bytes), 2) / open.squared_bytes);
    blocks.back().is_packed = true;
    open.bytes -= sizes.packed_bytes;
    open.squared_bytes = std::pow(static_cast<double>(open.bytes), 2);
  }
  return blocks;
}

absl::StatusOr<Topology> BuildScenarioTopology(const Scenario& scenario) {
  const std::vector<const RackKind*> racks = ListRacks(scenario);
  size_t node_count = 0;
  for (const RackKind* kind : racks) node_count += kind->nodes_per_rack;
  SeededRandom random(scenario.seed);
  const std::vector<double> rack_weights = DrawRackWeights(scenario.data, racks, random);
  const std::vector<double> node_weights =
      ComputeZipfWeights(DrawPermutation(node_count, random), scenario.data.node_skew);

  Topology topology = scenario.topology.value_or(Topology());
  for (const RackKind* kind : racks) {
    const std::string name = absl::StrCat("r", topology.rack_count());
    ASSIGN_OR_RETURN(
        const RackId rack,
        topology.AddRack({.name = name,
                          .uplink_rate = kind->uplink_rate,
                          .link_share = kind->link_share.value_or(scenario.archive.link_share)}));
    NodeDisks disks;
    if (kind->disk_rate != kUnlimitedRate) {
      disks = NodeDisks::FromEqualDisks(kind->disks_per_node, kind->disk_access_s, kind->disk_rate);
    }
    for (uint32_t index = 0; index < kind->nodes_per_rack; ++index) {
      const double weight = rack_weights[rack] * node_weights[topology.node_count()];
      RETURN_IF_ERROR(topology
                          .AddNode({.name = absl::StrCat(name, "n", index),
                                    .rack = rack,
                                    .link_rate = kind->node_rate,
                                    .disks = disks,
                                    .placement_weight = weight})
                          .status());
    }
  }
  RETURN_IF_ERROR(topology.SetDiskShare(scenario.archive.disk_share));
  return topology;
}

void EstimateCustomerLoad(const Scenario& scenario, Workload& workload) {
  AssignReadRates(scenario.reads, workload.cold_blocks);
  const Topology& topology = workload.topology;
  workload.read_rates.resize(topology.link_id_limit());
  workload.write_rates.resize(topology.link_id_limit());
  const double scale =
      kSegmentWireBytes / kSegmentPayloadBytes / static_cast<double>(workload.cold_blocks.size());
  for (const Block& block : workload.cold_blocks) {
    AddReadLoad(topology, block, scenario.reads.rate * scale, workload.read_rates);
    for (const NodeId node : block.holders) {
      workload.write_rates[GetNodeInLink(node)] += scenario.writes.rate * scale;
      workload.write_rates[GetUplinkIn(topology.rack_of(node))] += scenario.writes.rate * scale;
    }
  }
}

absl::StatusOr<EngineOptions> GetEngineOptions(const Scenario& scenario, Strategy strategy) {
  EngineOptions options;
  options.batch.strategy = strategy;
  options.window = scenario.archive.window;
  StripingOptions& striping = options.batch.striping;
  ASSIGN_OR_RETURN(striping.policy, ParseStripePolicy(scenario.archive.stripe_policy));
  striping.seed = scenario.seed;
  striping.max_pieces_per_rack = static_cast<int>(scenario.archive.max_pieces_per_rack);
  return options;
}

absl::StatusOr<PlacementOptions> GetPlacementOptions(const Scenario& scenario) {
  ASSIGN_OR_RETURN(const PlacementPolicy policy, ParsePlacementPolicy(scenario.data.placement));
  return PlacementOptions{.policy = policy,
                          .copysets_per_node = static_cast<int>(scenario.data.copysets_per_node),
                          .copyset_seed = scenario.seed,
                          .is_link_aware = scenario.data.is_link_aware};
}

absl::StatusOr<Workload> GenerateWorkload(const Scenario& scenario) {
  Workload workload;
  ASSIGN_OR_RETURN(workload.topology, BuildScenarioTopology(scenario));
  ASSIGN_OR_RETURN(workload.cold_blocks, PlaceColdBlocks(scenario, workload.topology));
  EstimateCustomerLoad(scenario, workload);
  if (!scenario.topology) AssignDiskSpace(scenario, workload);
  return workload;
}

}  // namespace stripeline
