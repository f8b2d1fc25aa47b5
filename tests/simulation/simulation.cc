#include "tests/simulation/simulation.h"

#include "base/units.h"
#include "tests/simulation/archiver.h"
#include "tests/simulation/faults.h"
#include "tests/simulation/gateway.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/node.h"
#include "tests/support/metadata_checker.h"

namespace stripeline::simulation {
namespace {

constexpr int kArchiverCount = 2;
constexpr int kGatewayCount = 4;
constexpr Duration kMinFaultPhase = 4s;
constexpr Duration kMaxFaultPhase = 16s;
// No message is delayed for longer.
constexpr Duration kMaxMessageDelay = 4s;
constexpr Duration kConvergenceTimeout = 180s;

// Six or seven racks of three nodes, one of them behind a slow uplink.
Topology DrawTopology(SeededRandom& random) {
  const RackGroup fast{.count = 5 + static_cast<int>(random.DrawIndex(2)),
                       .nodes_per_rack = 3,
                       .node_rate = 1000 * kBytesPerMegabit,
                       .uplink_rate = 100 * kBytesPerMegabit};
  RackGroup slow = fast;
  slow.count = 1;
  slow.uplink_rate /= 4;
  return *BuildTopology({fast, slow});
}

std::vector<Process*> ListProcesses(const World& world) {
  std::vector<Process*> processes = {world.meta.get()};
  for (const auto& node : world.nodes) processes.push_back(node.get());
  for (const auto& archiver : world.archivers) processes.push_back(archiver.get());
  for (const auto& gateway : world.gateways) processes.push_back(gateway.get());
  return processes;
}

void StartCluster(World& world) {
  // Registering in order gives each node its index as its ID.
  for (const auto& node : world.nodes) world.meta->Execute(node->MakeRegistration()).IgnoreError();
  proto::CreateBucketRequest bucket;
  bucket.set_bucket(kBucket);
  world.meta->Execute(bucket).IgnoreError();
  for (Process* process : ListProcesses(world)) process->Restart();
}

void RunUntilConverged(World& world) {
  const TimePoint deadline = world.fault_end_time + kConvergenceTimeout;
  while (world.outcome.violation.empty()) {
    world.timeline.RunUntil(world.timeline.now() + 1s);
    if (world.timeline.now() < world.fault_end_time + kMaxMessageDelay) continue;
    const std::string unfinished_work = world.invariants->FindUnfinishedWork();
    if (unfinished_work.empty()) return;
    if (world.timeline.now() < deadline) continue;
    world.Fail(absl::StrCat("no convergence: ", unfinished_work,
                            "; last repair error: ", world.last_repair_error.ToString()));
  }
}

}  // namespace

World::World(uint64_t seed, PlantedBug planted_bug)
    : bug(planted_bug),
      timeline(seed),
      network(timeline),
      topology(DrawTopology(timeline.random())),
      placement{.policy = static_cast<PlacementPolicy>(timeline.random().DrawIndex(4))},
      placer(std::make_unique<ReplicaPlacer>(topology, placement)),
      fault_end_time(timeline.now() + timeline.DrawDuration(kMinFaultPhase, kMaxFaultPhase)),
      invariants(std::make_unique<Invariants>(*this)),
      meta(std::make_unique<MetaServer>(*this)) {
  for (NodeId node = 0; node < topology.node_count(); ++node) {
    nodes.push_back(std::make_unique<Node>(*this, node));
  }
  for (int index = 0; index < kArchiverCount; ++index) {
    archivers.push_back(std::make_unique<Archiver>(*this, index));
  }
  for (int index = 0; index < kGatewayCount; ++index) {
    gateways.push_back(std::make_unique<Gateway>(*this, index));
  }
}

World::~World() {
  for (Process* process : ListProcesses(*this)) process->Crash();
}

void World::Fail(const std::string& violation) {
  if (!outcome.violation.empty()) return;
  outcome.violation =
      absl::StrFormat("%s (at %.3f s)", violation, ToSeconds(timeline.now().time_since_epoch()));
}

Outcome RunSchedule(uint64_t seed, PlantedBug bug) {
  World world(seed, bug);
  StartCluster(world);
  ScheduleFaults(world);
  RunUntilConverged(world);
  const std::string inconsistency =
      metadata::ConsistencyChecker(world.meta->store()).FindInconsistency();
  if (!inconsistency.empty()) world.Fail("inconsistent metadata: " + inconsistency);
  world.outcome.trace_hash = world.timeline.trace_hash();
  world.outcome.event_counts["simulated_s"] =
      static_cast<uint64_t>(ToSeconds(world.timeline.now().time_since_epoch()));
  return world.outcome;
}

}  // namespace stripeline::simulation
