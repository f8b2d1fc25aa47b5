#pragma once

#include <list>
#include <string>
#include <vector>

#include "maintenance/maintenance.h"
#include "maintenance/metrics.h"
#include "maintenance/repairer.h"
#include "repair/compaction_attempt.h"

namespace stripeline {

// Finds the replicated blocks and the stripes of one metadata group that are due, and replaces
// their blocks by shortened ones. Used from one event loop; it and its arguments live until the
// process ends.
class Compactor {
 public:
  Compactor(const MaintenanceServices& services, MaintenanceMetrics& metrics, Repairer& repairer,
            GroupId meta_group)
      : services_(services), metrics_(metrics), repairer_(repairer), meta_group_(meta_group) {}

  Task<void> RunForever();

 private:
  // The block IDs of each attempt.
  using Groups = std::vector<std::vector<std::string>>;
  // Stripes whose blocks are regrouped together.
  using Window = std::vector<ProtectionGroup>;

  const Topology& topology() const { return *repairer_.GetPlanningContext().topology; }
  uint64_t epoch() const { return services_.runner.directory().epoch(); }
  const CompactionPolicy& policy() const { return services_.options.compaction; }
  // Assumes that the metadata groups are even.
  int64_t stripe_count() const {
    return services_.cluster.view().space().stripe_count() / services_.groups.group_count();
  }
  size_t GetConcurrency() const;
  int64_t GetWindowSize() const;

  // One pass over everything that holds deleted bytes.
  Task<absl::Status> RunPass();
  Task<absl::Status> CompactBlocks(const proto::ListBlocksResponse& page);
  Task<absl::Status> AddDueStripes(const proto::ListStripesResponse& page);
  // Compacts `due_stripe_ids_` in the background, once the running windows leave room for it.
  Task<absl::Status> StartWindow(size_t max_leftover_count);
  bool CanStartWindow(const Window& window);
  // Returns up to `max_leftover_count` stripes that it could not empty to `due_stripe_ids_`.
  Task<absl::Status> CompactWindow(Window& window, size_t max_leftover_count);
  Task<void> WaitForWindows(std::function<bool()> is_ready);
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
  GroupId meta_group_;
  MetaClient& meta_ = services_.groups.group(meta_group_);
  std::list<Window> running_windows_;
  Condition has_progressed_;  // An attempt or a window has ended.
  // Of the current pass.
  Semaphore attempt_slots_{1};
  std::vector<std::string> due_stripe_ids_;
  absl::Status window_status_;
  int64_t window_stripe_count_ = 0;
  size_t new_stripe_count_ = 0;
  Duration wait_time_{};  // For attempts, and not for listings.
};

}  // namespace stripeline
