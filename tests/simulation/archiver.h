#pragma once

#include <memory>
#include <optional>

#include "dispatch/node_directory.h"
#include "protocol/archival/leader_election.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

class Leader;

// An archiver process: a standby until it wins the lease, and restarted once it is deposed.
class Archiver final : public Process {
 public:
  Archiver(World& world, size_t index);
  ~Archiver() override;

  // Returns the epoch in which this archiver would issue a node lease right now, if any.
  std::optional<uint64_t> GetLeadingEpoch() const;

  Coroutine<absl::StatusOr<proto::RenewLeaseResponse>> RenewLease(proto::RenewLeaseRequest request);

 private:
  void OnStart() override { Spawn(RunElection()); }
  void OnCrash() override;
  Coroutine<> RunElection();

  World& world_;
  const size_t index_;
  std::unique_ptr<Leader> leader_;
};

}  // namespace stripeline::simulation
