#pragma once

#include <string>
#include <vector>

#include "maintenance/maintenance.h"
#include "maintenance/metrics.h"
#include "maintenance/repairer.h"
#include "repair/compaction_attempt.h"

namespace stripeline {

// Finds the replicated blocks and the stripes that are due, and replaces their blocks by shortened
// ones. Used from one event loop; it and its arguments live until the process ends.
class Compactor {
 public:
  Compactor(const MaintenanceServices& services, MaintenanceMetrics& metrics, Repairer& repairer)
      : services_(services), metrics_(metrics), repairer_(repairer) {}

  Task<void> RunForever();

 private:
  // The block IDs of each attempt.
  using Groups = std::vector<std::vector<std::string>>;

  const Topology& topology() const { return services_.runner.directory().topology(); }
  uint64_t epoch() const { return services_.runner.directory().epoch(); }
  const CompactionPolicy& policy() const { return services_.options.compaction; }
  size_t GetConcurrency() const;

  // One pass over everything that holds deleted bytes.
  Task<absl::Status> RunPass();
  Task<absl::Status> CompactBlocks(const proto::ListBlocksResponse& page);
  Task<absl::Status> AddDueStripes(const proto::ListStripesResponse& page);
  // Compacts `due_stripe_ids_`, and leaves in it the few that could not be emptied.
  Task<absl::Status> CompactDueStripes();
  Task<absl::Status> ReplicateDueStripes();
  // Returns how many of the attempts were committed.
  Task<size_t> CompactGroups(Groups groups);
  Task<absl::Status> CompactGroup(const std::vector<std::string>& block_ids);
  Task<absl::Status> RunAttempt(CompactionAttempt& attempt);
  Task<absl::StatusOr<PlanResult>> EncodeStripe(const StripeAttempt& stripe);
  Task<absl::Status> ShortenCopy(CompactionAttempt& attempt,
                                 const CompactionAttempt::Shortening& shortening);

  const MaintenanceServices& services_;
  MaintenanceMetrics& metrics_;
  Repairer& repairer_;
  // Of the current pass.
  std::vector<std::string> due_stripe_ids_;
  int64_t window_stripe_count_ = 0;
  size_t new_stripe_count_ = 0;
  Duration attempt_time_{};
};

}  // namespace stripeline
