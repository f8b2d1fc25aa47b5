#pragma once

#include <string>

#include "proto/meta.pb.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

inline constexpr const char* kBucket = "bucket";

// A gateway with one customer, who writes, overwrites and deletes keys of its own, one call at a
// time, until the faults end. An object's etag names the write that made it.
class Gateway final : public Process {
 public:
  Gateway(World& world, int index) : Process(world.timeline), world_(world), index_(index) {}

 private:
  void OnStart() override { Spawn(RunCustomer()); }
  Coroutine<> RunCustomer();
  Coroutine<> PutObject(std::string key);
  Coroutine<absl::Status> WriteBlock(proto::CommitWriteRequest& commit);
  Coroutine<> DeleteObject(std::string key);

  World& world_;
  const int index_;
  int next_key_number_ = 0;
};

}  // namespace stripeline::simulation
