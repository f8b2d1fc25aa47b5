#pragma once

#include "archiver/archiver.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// The product's archiver role.
class Archiver final : public Process {
 public:
  Archiver(World& world, size_t index) : Process(world.timeline), world_(world), index_(index) {}

 private:
  void OnStart() override { Spawn(World::FailOnReturn(Run())); }

  Task<absl::Status> Run() {
    RoleContext context{.config = world_.config,
                        .process = world_.config.archivers[index_],
                        .executor = executor(),
                        .metrics = prometheus::Registry()};
    co_return co_await RunArchiver(context);
  }

  World& world_;
  const size_t index_;
};

}  // namespace stripeline::simulation
