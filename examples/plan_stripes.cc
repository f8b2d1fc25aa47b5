// Another storage system gets archival plans for its own blocks: it describes its cluster and where
// its replicas are, and runs the resulting transfers itself.

#include <iostream>
#include <string>
#include <vector>

#include "base/units.h"
#include "planning/batch.h"
#include "planning/plan_flows.h"
#include "planning/plan_validator.h"
#include "planning/planner.h"

namespace {

constexpr int kRackCount = 8;
constexpr int kServersPerRack = 6;
constexpr int kChunkCount = 2000;
constexpr double kGigabit = 1e9 / 8;

// A record of the other system's own catalog.
struct Chunk {
  std::string name;
  uint32_t length = 0;
  std::vector<std::string> servers;
};

std::string GetServerName(int rack, int server) {
  return absl::StrCat("server", rack, "-", server);
}

std::vector<Chunk> ListColdChunks() {
  std::vector<Chunk> chunks;
  for (int index = 0; index < kChunkCount; ++index) {
    Chunk& chunk = chunks.emplace_back(
        Chunk{.name = absl::StrCat("chunk", index), .length = 64 * stripeline::kMiB});
    for (const int rack_offset : {0, 1 + (index % 3), 4 + (index % 5 % 4)}) {
      chunk.servers.push_back(GetServerName((index + rack_offset) % kRackCount,
                                            ((index / 7) + rack_offset) % kServersPerRack));
    }
  }
  return chunks;
}

// Rack 0 has a slow uplink.
absl::StatusOr<stripeline::Topology> DescribeCluster() {
  stripeline::Topology topology;
  for (int rack_index = 0; rack_index < kRackCount; ++rack_index) {
    ASSIGN_OR_RETURN(const stripeline::RackId rack,
                     topology.AddRack({.name = absl::StrCat("rack", rack_index),
                                       .uplink_rate = (rack_index == 0 ? 1 : 10) * kGigabit,
                                       .link_share = 0.3}));
    for (int server = 0; server < kServersPerRack; ++server) {
      const stripeline::NodeSpec node{
          .name = GetServerName(rack_index, server), .rack = rack, .link_rate = 25 * kGigabit};
      RETURN_IF_ERROR(topology.AddNode(node).status());
    }
  }
  return topology;
}

std::vector<stripeline::Block> DescribeBlocks(const stripeline::Topology& topology,
                                              const std::vector<Chunk>& chunks) {
  std::vector<stripeline::Block> blocks;
  for (const Chunk& chunk : chunks) {
    stripeline::Block& block = blocks.emplace_back(stripeline::Block{.length = chunk.length});
    for (size_t replica = 0; replica < chunk.servers.size(); ++replica) {
      block.holders.at(replica) =
          topology.FindNode(chunk.servers[replica]).value_or(stripeline::kNoNode);
    }
  }
  return blocks;
}

absl::Status PrintFirstPlan() {
  const std::vector<Chunk> chunks = ListColdChunks();
  ASSIGN_OR_RETURN(const stripeline::Topology topology, DescribeCluster());
  const std::vector<stripeline::Block> blocks = DescribeBlocks(topology, chunks);

  // Once per batch: the stripes, and the link prices at which the bottlenecks finish together.
  ASSIGN_OR_RETURN(const stripeline::Batch batch,
                   stripeline::PrepareBatch(topology, topology.GetLinkCaps(), blocks, {}));
  std::cout << absl::StrFormat("%d stripes in %.0f s at the link caps\nfirst stripe:",
                               batch.stripes.size(), batch.solution.makespan_s);
  const stripeline::StripeGroup& stripe = batch.stripes.front();
  for (const stripeline::BlockIndex index : stripe.blocks) std::cout << " " << chunks[index].name;

  // Once per stripe, when it is about to start.
  const stripeline::PlanningContext context{.topology = &topology,
                                            .prices = batch.solution.prices,
                                            .peak_weight = batch.solution.peak_weight,
                                            .makespan_s = batch.solution.makespan_s};
  ASSIGN_OR_RETURN(const stripeline::Plan plan,
                   stripeline::PlanStripe(stripeline::Strategy::kAuto,
                                          stripeline::GatherBlocks(stripe, blocks), context, 1));
  RETURN_IF_ERROR(stripeline::ValidatePlan(plan, topology));
  std::cout << "\n" << stripeline::FormatPlan(plan, topology);
  for (const stripeline::Flow& flow : stripeline::ListFlows(plan)) {
    std::cout << absl::StrFormat("%s -> %s: %s\n", topology.node(flow.source).name,
                                 topology.node(flow.destination).name,
                                 stripeline::FormatByteSize(static_cast<double>(flow.bytes)));
  }
  return absl::OkStatus();
}

}  // namespace

int main() {
  const absl::Status status = PrintFirstPlan();
  if (!status.ok()) std::cerr << status << "\n";
  return status.ok() ? 0 : 1;
}
