#pragma once

#include <list>
#include <string>
#include <vector>

#include "maintenance/compaction_runner.h"

namespace stripeline {

// Finds the replicated blocks and the stripes of one metadata group that are due, and replaces
// their blocks by shortened ones. Used from one event loop; it and its arguments live until the
// process ends.
class Compactor {
 public:
  Compactor(const MaintenanceServices& services, MaintenanceMetrics& metrics, Repairer& repairer,
            GroupId meta_group)
      : services_(services),
        metrics_(metrics),
        repairer_(repairer),
        meta_(services.groups.group(meta_group)),
        runner_(services, metrics, repairer, meta_group) {}

  Task<void> RunForever();

 private:
  // Stripes whose blocks are regrouped together.
  using Window = std::vector<ProtectionGroup>;

  const Topology& topology() const { return *repairer_.GetPlanningContext().topology; }
  uint64_t epoch() const { return services_.runner.directory().epoch(); }
  const CompactionPolicy& policy() const { return services_.options.compaction; }
  // Assumes that the metadata groups are even.
  int64_t stripe_count() const {
    return services_.cluster.view().space().stripe_count() / services_.groups.group_count();
  }
  // Version 0.2.1 knows neither updates of stripes nor merged blocks.
  bool IsClusterUpgraded() const;
  uint64_t GetMaxMergedBytes() const;
  int64_t GetWindowSize() const;

  // Compacts what is overdue, and then what is due, the highest gain first.
  Task<absl::Status> RunPass();
  Task<absl::Status> CompactRange(proto::CompactionFilter filter);
  Task<absl::Status> CompactBlocks(const proto::ListBlocksResponse& page);
  Task<absl::Status> CompactStripePages(proto::CompactionFilter filter);
  // Leaves the current records of the remaining stripes in `records`.
  Task<absl::Status> ReuseSlots(std::vector<proto::StripeRecord>& records);
  // Returns how many of the attempts were committed.
  Task<size_t> WaitForAttempts(std::vector<CompactionInputs> attempts);
  Task<absl::Status> AddDueStripes(std::vector<proto::StripeRecord> stripes);
  // Compacts `due_stripe_ids_` in the background, once the running windows leave room for it.
  Task<absl::Status> StartWindow(size_t max_leftover_count);
  bool CanStartWindow(const Window& window);
  // Returns up to `max_leftover_count` stripes that it could not empty to `due_stripe_ids_`.
  Task<absl::Status> CompactWindow(Window& window, size_t max_leftover_count);
  Task<void> WaitForWindows(std::function<bool()> is_ready);
  Task<absl::Status> ReplicateDueStripes();

  const MaintenanceServices& services_;
  MaintenanceMetrics& metrics_;
  Repairer& repairer_;
  MetaClient& meta_;
  CompactionRunner runner_;
  std::list<Window> running_windows_;
  Condition has_progressed_;  // An attempt or a window has ended.
  // Of the current pass.
  bool is_pass_interrupted_ = false;  // For stripes whose gain has risen meanwhile.
  std::vector<std::string> due_stripe_ids_;
  absl::Status window_status_;
  int64_t window_stripe_count_ = 0;
  size_t new_stripe_count_ = 0;
  Duration wait_time_{};  // For attempts, and not for listings.
};

}  // namespace stripeline
