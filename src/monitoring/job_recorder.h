#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "archival/plan_result.h"
#include "base/clock.h"
#include "monitoring/attempt_timer.h"
#include "proto/job_profile.pb.h"
#include "scheduling/batch_engine.h"

namespace stripeline {

// Builds a JobProfile from the events of a job. The archiver and the model make the same calls. An
// event costs time in proportion to the flows of its attempt.
//
// Does no I/O and reads no clock. Not thread-safe. Events for an unknown attempt are ignored.
class JobRecorder {
 public:
  // Continues `stored`. The time from its end until `now` counts as `gap_stage`.
  JobRecorder(proto::JobProfile stored, TimePoint started_at, TimePoint now,
              proto::JobStage gap_stage);

  void SetStage(proto::JobStage stage, TimePoint now);

  // `engine` must live until EndBatch(). Attempts are recorded only between the two.
  void BeginBatch(const BatchEngine& engine, TimePoint now);
  void EndBatch();
  // Call after BatchEngine::UpdateTopology().
  void RecordTopologyChange(TimePoint now);
  // Call after BatchEngine::SetNodeState(). Visits every attempt if a stall has begun or ended.
  void RecordNodeStates(TimePoint now);

  void RecordAdmission(const Admission& admission, TimePoint now);
  void RecordRateChange(const RateChange& change, TimePoint now);
  void RecordFlowEnd(AttemptId id, size_t flow_index, TimePoint now);
  // Every task has ended.
  void RecordRun(AttemptId id, const PlanResult& result, TimePoint now);
  void RecordCommit(AttemptId id, TimePoint now);
  void RecordAbort(AttemptId id, const AttemptFailure& failure, TimePoint now);
  // A spare replica in `rack` was deleted.
  void RecordDelete(RackId rack, TimePoint now);

  // Returns what has ended by `now`.
  proto::JobProfile GetProfile(TimePoint now) const;
  // The same, with the waits and bytes of the attempts in flight.
  proto::JobProfile GetLiveProfile(TimePoint now) const;

  // For the bounds and the forecast.
  proto::JobProfile& mutable_profile() { return profile_; }

 private:
  struct Attempt {
    AttemptTimer timer;
    uint64_t block_bytes = 0;
    std::vector<NodeId> piece_nodes;  // They sync or verify after the last flow.
    std::vector<LinkBytes> disk_loads;
    std::vector<double> charged_bytes;  // By flow: the part of `sent_bytes` in `link_times_`.
    LinkId limiting_link = kNoLink;     // The link on which one of its flows needs longest.
    double limiting_s = 0;
  };

  struct LinkTime {
    // These three are as of the last topology change.
    double cap = 0;
    double cap_budget = 0;
    double share = 0;
    double busy_s = 0;
    double customer_s = 0;
    double share_weighted_s = 0;
    double payload_s = 0;
  };

  double GetJobSeconds(TimePoint time) const { return ToSeconds(time - started_at_); }
  const Topology& topology() const { return engine_->topology(); }

  void ReadTopology(TimePoint now);
  // A committed attempt has sent all its bytes, even if that is more than its grants imply.
  void ChargeFlows(Attempt& attempt, bool is_committed);
  void UpdateStall(Attempt& attempt, TimePoint now) const;
  double ChargeLink(LinkId link, double bytes);
  proto::NodeProfile& AddNodeWait(const WaitSpan& span);
  void UpdateRacks(const Attempt& attempt, const WaitSpan& longest, TimePoint now);
  // Copies the links and nodes into `profile`.
  void ExportBatch(proto::JobProfile& profile) const;

  proto::JobProfile profile_;  // Its stages end at `stage_started_at_`.
  TimePoint started_at_;
  proto::JobStage stage_ = proto::STAGE_PLANNING;
  TimePoint stage_started_at_;
  const BatchEngine* engine_ = nullptr;
  absl::flat_hash_map<AttemptId, Attempt> attempts_;
  std::vector<NodeId> stalled_nodes_;
  std::vector<LinkTime> link_times_;  // By LinkId.
  absl::flat_hash_map<NodeId, proto::NodeProfile> nodes_;
  // Highest first.
  std::vector<std::pair<double, LinkId>> busiest_node_links_;
  std::vector<std::pair<double, NodeId>> slowest_nodes_;
};

}  // namespace stripeline
