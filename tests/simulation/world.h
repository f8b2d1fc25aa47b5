#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "placement/placement.h"
#include "tests/simulation/network.h"
#include "tests/simulation/simulation.h"
#include "topology/topology.h"

namespace stripeline::simulation {

class Archiver;
class Gateway;
class Invariants;
class MetaServer;
class Node;

inline constexpr double kRepairShare = 0.2;

// The processes of one schedule, and what they share.
struct World {
  World(uint64_t seed, PlantedBug planted_bug);
  ~World();

  // Records that something worth covering has happened.
  void Count(const std::string& event) { ++outcome.event_counts[event]; }
  // Records the first violation, which ends the schedule.
  void Fail(const std::string& violation);

  const PlantedBug bug;
  Timeline timeline;
  Network network;
  Outcome outcome;
  absl::Status last_repair_error;  // Explains a failure to converge.

  // The true topology, in which every node is alive, and the settings drawn from the seed.
  Topology topology;
  PlacementOptions placement;
  std::unique_ptr<ReplicaPlacer> placer;
  // Until this time the customers write and faults happen.
  TimePoint fault_end_time;
  // The probability that a node computes a wrong row.
  double bit_flip_probability = 0;
  // Spares stay until the faults end, so that repair gets to adopt them.
  bool defers_reclaim = false;

  std::unique_ptr<Invariants> invariants;
  std::unique_ptr<MetaServer> meta;
  std::vector<std::unique_ptr<Node>> nodes;  // By NodeId.
  std::vector<std::unique_ptr<Archiver>> archivers;
  std::vector<std::unique_ptr<Gateway>> gateways;
};

}  // namespace stripeline::simulation
