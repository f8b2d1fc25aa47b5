#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>

#include "archival/stripe_attempt.h"
#include "archiver/leader_services.h"
#include "archiver/selection.h"
#include "dispatch/plan_execution.h"
#include "monitoring/job_recorder.h"
#include "scheduling/admission_limit.h"
#include "scheduling/batch_engine.h"

namespace stripeline {

// Archives one segment: carries out the decisions of a batch engine and reports events back to it.
//
// A flow's capacity goes back to the engine when its sender has finished. Syncing, verifying and
// committing the stripe overlap with the next stripe's transfer. The blocks of a metadata group
// that goes down are skipped, whatever became of their attempts. Used from one event loop.
class BatchRun {
 public:
  // Groups and prices the segment off the event loop. Returns the errors of BatchEngine::Create().
  static Task<absl::StatusOr<std::unique_ptr<BatchRun>>> Create(
      LeaderServices& services, JobId job_id, const proto::ArchiveSelection& selection,
      Segment segment, std::optional<Duration> window);

  BatchRun(LeaderServices& services, JobId job_id, Segment segment);

  // Returns when every block is archived or skipped, or after Stop, once every attempt has ended.
  Task<void> Run(JobRecorder& recorder);

  // While paused no stripe starts; those in flight finish.
  void SetPaused(bool is_paused);
  // Aborts the stripes in flight.
  void Stop();

  // Logs the ID and the reason of each block that the engine has skipped.
  Task<void> LogSkippedBlocks() const;

  const BatchEngine& engine() const { return *engine_; }
  // Without its `blocks`, which the engine holds.
  const Segment& segment() const { return segment_; }
  // The plan of the stripe that started last.
  const std::optional<Plan>& latest_plan() const { return latest_plan_; }

 private:
  struct Attempt {
    AttemptId id;
    StripeGroup stripe;
    GroupId group;
    StripeAttempt protocol;
    bool is_reserved;
    std::shared_ptr<PlanExecution> execution;
  };

  void ReserveAttempts(size_t waiting_stripe_count);
  Task<void> UpdateAdmissionLimit();
  proto::JobStage GetStage(TimePoint now) const;
  void SynchronizeEngine();
  // Once the rates for the current shares are sent, moves `lease_limits_` to the senders that have
  // yet to confirm them.
  void NarrowLeaseLimits();
  // Applies `avoided_disks_` to a bounded number of blocks.
  void UpdateHolders();
  void StartAttempt(Admission admission);
  Task<void> RunAttempt(Attempt attempt);
  Task<void> OpenAttempt(Attempt& attempt);
  Task<void> OpenAndExecute(Attempt& attempt);
  Task<void> ResolveAttempt(Attempt& attempt);
  // The blocks must be of one group. Returns nothing if that is down.
  Task<std::optional<proto::LookupBlocksResponse>> LookUpBlocks(
      std::span<const BlockIndex> indexes);
  GroupId GetGroup(BlockIndex index) const { return engine_->blocks()[index].group; }
  void SkipGroup(GroupId group) { engine_->SkipGroup(static_cast<uint8_t>(group)); }
  Task<void> HandleFailure(const Attempt& attempt);
  void RefreshBlock(BlockIndex index, const proto::LookupBlocksResponse& records);
  // A tombstone is the earliest sign that a block was deleted or that repair replaced a replica.
  // Acting on it saves an attempt that would fail.
  void NoteTombstone(const proto::CopyRecord& tombstone);
  Task<void> RefreshChangedBlocks();

  LeaderServices& services_;
  JobId job_id_;
  Segment segment_;
  std::unique_ptr<BatchEngine> engine_;
  JobRecorder* recorder_ = nullptr;  // Set by Run.
  absl::flat_hash_map<AttemptId, std::shared_ptr<PlanExecution>> executions_;
  absl::btree_multiset<BlockIndex> blocks_in_flight_;
  absl::btree_set<std::pair<GroupId, BlockIndex>> changed_blocks_;
  bool is_refreshing_blocks_ = false;
  std::optional<Plan> latest_plan_;
  std::vector<LeaseLimitHandle> lease_limits_;  // Of share changes; each applies to all nodes.
  uint64_t topology_revision_ = 0;
  uint64_t state_revision_ = 0;
  // The unavailable and the slow disks by NodeId.
  std::vector<std::pair<DiskMask, DiskMask>> avoided_disks_;
  // The cyclic range of blocks whose holders predate the last change of `avoided_disks_`.
  BlockIndex next_stale_block_ = 0;
  size_t stale_block_count_ = 0;
  AdmissionLimit admission_limit_;
  TimePoint next_limit_update_;
  bool is_paused_ = false;
  bool is_stopping_ = false;
  Event has_events_;
};

}  // namespace stripeline
