#pragma once

#include <string>
#include <vector>

#include "maintenance/maintenance.h"
#include "maintenance/metrics.h"
#include "maintenance/repairer.h"
#include "repair/compaction_attempt.h"

namespace stripeline {

// Runs the compaction attempts of one metadata group, a bounded number at a time. Used from one
// event loop; it and its arguments live until the process ends.
class CompactionRunner {
 public:
  CompactionRunner(const MaintenanceServices& services, MaintenanceMetrics& metrics,
                   Repairer& repairer, GroupId meta_group)
      : services_(services), metrics_(metrics), repairer_(repairer), meta_group_(meta_group) {}

  // Adapts the bound to the cluster's size. No attempt may be running.
  void UpdateConcurrency() { attempt_slots_ = Semaphore(GetConcurrency()); }
  bool HasFreeSlot() { return attempt_slots_.TryAcquire().has_value(); }

  // Returns how many of the attempts were committed. Notifies `has_progressed` after each.
  Task<size_t> RunAttempts(std::vector<CompactionInputs> attempts, Condition& has_progressed);

 private:
  const Topology& topology() const { return *repairer_.GetPlanningContext().topology; }
  uint64_t epoch() const { return services_.runner.directory().epoch(); }
  size_t GetConcurrency() const;

  Task<absl::Status> CompactBlocks(const CompactionInputs& inputs);
  Task<absl::Status> RunAttempt(CompactionAttempt& attempt);
  Task<absl::StatusOr<PlanResult>> RunPlan(const Plan& plan, PlanBindings bindings);
  Task<absl::Status> ShortenCopy(CompactionAttempt& attempt,
                                 const CompactionAttempt::Shortening& shortening);

  const MaintenanceServices& services_;
  MaintenanceMetrics& metrics_;
  Repairer& repairer_;
  GroupId meta_group_;
  MetaClient& meta_ = services_.groups.group(meta_group_);
  Semaphore attempt_slots_{1};
};

}  // namespace stripeline
