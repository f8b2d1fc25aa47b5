#pragma once

#include <map>
#include <string>

#include "gateway/storage/backend.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

inline constexpr const char* kBucket = "bucket";

// The storage side of the product's gateway. Its customers write, overwrite, read and delete keys
// of their own, one call at a time, until the faults end. An object's etag names the write that
// made it.
class Gateway final : public Process {
 public:
  Gateway(World& world, int index) : Process(world.timeline), world_(world), index_(index) {}

  // Reads every key, and counts the event "final_read_pass" when all have succeeded.
  void StartFinalReads();

 private:
  void OnStart() override { Spawn(Run()); }
  Task<void> Run();
  Task<void> RunCustomer(int customer);
  int GetCustomerCount() const;
  size_t GetKeyCount() const;
  std::string MakeKey(int customer, size_t number) const;
  Task<void> PutObject(std::string key);
  Task<absl::Status> CompleteUpload(proto::CommitWriteRequest part, std::string etag);
  Task<void> DeleteObject(std::string key);
  Task<absl::Status> ReadObject(std::string key);
  Task<void> ReadAllObjects();

  World& world_;
  const int index_;
  gateway::Backend* backend_ = nullptr;
  std::map<int, size_t> next_key_numbers_;       // By customer.
  std::map<std::string, std::string> contents_;  // By etag.
};

}  // namespace stripeline::simulation
