#pragma once

#include "client/archiver_client.h"
#include "proto/archiver.pb.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Starts a job for all blocks whenever none is running.
class Operator final : public Process {
 public:
  explicit Operator(World& world) : Process(world.timeline), world_(world) {}

 private:
  void OnStart() override { Spawn(StartJobsForever()); }

  Task<void> StartJobsForever() {
    ArchiverClient client(executor(), nullptr, world_.config);
    while (true) {
      co_await SleepBetween(200ms, 2s);
      proto::StartJobRequest request;
      request.set_job_id(RawId::Generate().ToBytes());
      (co_await client.Call<proto::StartJobResponse>(request)).IgnoreError();
    }
  }

  World& world_;
};

}  // namespace stripeline::simulation
