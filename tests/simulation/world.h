#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "tests/simulation/network.h"
#include "tests/simulation/simulation.h"
#include "topology/topology.h"

namespace stripeline::simulation {

class Archiver;
class Gateway;
class Invariants;
class LeaseInvariants;
class LifecycleInvariants;
class LossInvariant;
class MetaServer;
class MoveInvariants;
class NamespaceInvariants;
class Node;
class Operator;

// The processes of one schedule, and what they share.
struct World {
  World(uint64_t seed, const ScheduleOptions& options);
  ~World();
  // A program has one world.
  static World& GetInstance();

  // Records that something worth covering has happened.
  void Count(const std::string& event) { ++outcome.event_counts[event]; }
  // Records the first violation, which ends the schedule.
  void Fail(const std::string& violation);
  // For the main task of a process.
  static Task<void> FailOnReturn(Task<absl::Status> task);

  MetaServer& root() const { return *metas[kRootGroup]; }
  MetaServer& GetIdOwner(std::string_view id) const { return *metas.at(GetOwnerGroup(id)); }
  // During a handover, its source.
  MetaServer& GetKeyOwner(std::string_view bucket, std::string_view key) const;

  const GroupId group_count;
  const PlantedBug bug;
  const bool has_rollbacks;
  const bool has_moves;
  const Duration quarantine_duration;
  Timeline timeline;
  Outcome outcome;

  // The true topology, in which every node is alive, and the settings drawn from the seed.
  Topology topology;
  ClusterConfig config;
  // Until this time the customers write and faults happen.
  TimePoint fault_end_time;
  std::optional<TimePoint> first_rollback_time;
  // Runs before and after each transaction that starts or ends a move, or changes an owner.
  std::function<void()> on_move_step;
  // The probability that a node computes a wrong row.
  double bit_flip_probability = 0;

  std::unique_ptr<Invariants> invariants;
  std::unique_ptr<LeaseInvariants> lease_invariants;
  std::unique_ptr<LifecycleInvariants> lifecycle_invariants;  // Null without lifecycle rules.
  std::unique_ptr<LossInvariant> loss_invariant;
  std::unique_ptr<MoveInvariants> move_invariants;
  std::unique_ptr<NamespaceInvariants> namespace_invariants;
  std::vector<std::unique_ptr<MetaServer>> metas;  // By GroupId.
  std::vector<std::unique_ptr<Node>> nodes;        // By NodeId.
  std::vector<std::unique_ptr<Archiver>> archivers;
  std::vector<std::unique_ptr<Gateway>> gateways;
  std::unique_ptr<Operator> cluster_operator;
};

}  // namespace stripeline::simulation
