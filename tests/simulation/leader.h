#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "dispatch/node_directory.h"
#include "protocol/archival/reclaim_queue.h"
#include "protocol/archival/stripe_attempt.h"
#include "protocol/repair/repair_queue.h"
#include "protocol/repair/repair_step.h"
#include "scheduling/batch_engine.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/plan_run.h"

namespace stripeline::simulation {

// One term of an archiver's leadership. It archives every replicated block, reclaims and repairs,
// all at once, until its process crashes.
class Leader {
 public:
  Leader(World& world, Process& process, uint64_t epoch, TimePoint links_idle_at);

  NodeLeases& leases() { return *leases_; }

 private:
  template <typename Request>
  auto CallMeta(Request request) {
    return world_.meta->Call(process_, std::move(request));
  }
  template <typename Request>
  auto CallMetaUntilAnswered(Request request) {
    return world_.meta->CallUntilAnswered(process_, std::move(request));
  }
  bool CanStartWork() const { return directory_.is_settled() && process_.now() >= links_idle_at_; }
  bool MayReclaimSpares() const {
    return !world_.defers_reclaim || world_.timeline.now() >= world_.fault_end_time;
  }

  // leader.cc
  Coroutine<> PollClusterView();
  Coroutine<> RefreshDirectory();
  Coroutine<> Reclaim();
  Coroutine<> DeleteAndPurge(DeleteBatch batch);
  void AddTombstones(const google::protobuf::RepeatedPtrField<proto::CopyRecord>& tombstones);
  Coroutine<> ReportBadCopies(std::vector<proto::CopyLocation> copies);
  Coroutine<absl::StatusOr<proto::AttemptResult>> AbortAttempt(std::string attempt_id);

  // leader_archival.cc
  Coroutine<> ArchiveForever();
  Coroutine<> RunBatch();
  void StartAttempt(Admission admission);
  Coroutine<> RunAttempt(StripeAttempt attempt, AttemptIds ids, AttemptId id, StripeGroup stripe);
  void RefreshBlock(BlockIndex index, const proto::LookupBlocksResponse& found);
  Coroutine<> OpenAndRun(StripeAttempt& attempt, AttemptIds ids, AttemptId id);
  Coroutine<> CommitStripe(StripeAttempt& attempt, proto::LookupBlocksRequest lookup);
  Coroutine<> ChangeRates(RateChange change, std::shared_ptr<PlanRun> run);

  // leader_repair.cc
  Coroutine<> RepairForever();
  Coroutine<> ScrubForever();
  Coroutine<> FindRepairs();
  Coroutine<absl::StatusOr<std::optional<ProtectionGroup>>> LookUpGroup(RepairQueue::Entry entry);
  void StartRepairs();
  Coroutine<> RepairGroup(RepairQueue::Entry entry);
  Coroutine<absl::Status> RunNextStep(RepairQueue::Entry entry, bool& is_done);
  Coroutine<absl::Status> RunStep(std::string id, const RepairStep& step);
  Coroutine<absl::StatusOr<std::vector<proto::VerifiedCopy>>> RunRepairPlan(const RepairStep& step);
  Coroutine<absl::StatusOr<std::vector<proto::VerifiedCopy>>> VerifyCopies(
      NodeId node, proto::VerifyCopiesRequest request);

  World& world_;
  Process& process_;
  const TimePoint links_idle_at_;
  std::shared_ptr<NodeLeases> leases_;
  NodeDirectory directory_;
  proto::ClusterView view_;
  Topology view_topology_;
  ReclaimQueue reclaim_queue_;

  std::vector<proto::BlockRecord> batch_blocks_;
  std::unique_ptr<BatchEngine> engine_;
  std::map<AttemptId, std::shared_ptr<PlanRun>> runs_;
  int rate_change_count_ = 0;
  Signal engine_changed_;

  RepairQueue repair_queue_{1000};
  std::set<NodeId> lost_nodes_;
  LinkLedger repair_ledger_;
};

}  // namespace stripeline::simulation
