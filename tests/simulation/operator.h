#pragma once

#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Starts a job for all blocks whenever none is running. In a schedule with rollbacks, it also
// expires uploads and follows docs/recovery.md.
class Operator final : public Process {
 public:
  explicit Operator(World& world) : Process(world.timeline), world_(world) {}

  // Returns whether the steps of a recovery have yet to succeed.
  bool has_recovery_work() const;

 private:
  void OnStart() override;
  Task<void> StartJobsForever();
  Task<void> ReportPopularBlocks();
  Task<void> ExpireUploadsForever(MetaServer& meta);
  Task<void> RecoverForever();
  void DeleteRevivedObjects(MetaServer& meta);
  void AdoptUnownedSlots();
  // Returns whether the check found no unreadable object and left deletes unfrozen.
  Task<bool> RunFsck();

  World& world_;
  bool has_checked_after_faults_ = false;
};

}  // namespace stripeline::simulation
