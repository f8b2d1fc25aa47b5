#include "archival/job_state.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <utility>

#include "base/saturating.h"

namespace stripeline {

std::string GetJobStateName(proto::JobState state) {
  return absl::AsciiStrToLower(absl::StripPrefix(proto::JobState_Name(state), "JOB_STATE_"));
}

bool HasEnded(proto::JobState state) {
  return state == proto::JOB_STATE_DONE || state == proto::JOB_STATE_CANCELLED ||
         state == proto::JOB_STATE_FAILED;
}

absl::StatusOr<proto::JobState> GetStateAfter(proto::ControlJobRequest::Action action,
                                              proto::JobState state, proto::JobState phase) {
  proto::JobState next = state;
  switch (action) {
    case proto::ControlJobRequest::ACTION_PAUSE:
      next = proto::JOB_STATE_PAUSED;
      break;
    case proto::ControlJobRequest::ACTION_RESUME:
      next = phase;
      break;
    case proto::ControlJobRequest::ACTION_CANCEL:
      next = proto::JOB_STATE_CANCELLED;
      break;
    default:
      return absl::InvalidArgumentError(
          absl::StrCat("ControlJob: unknown action: action=", action));
  }
  if (HasEnded(state) && next != state) {
    return absl::FailedPreconditionError("the job has ended: state=" + GetJobStateName(state));
  }
  return next;
}

void AddAttemptCounts(const BatchProgress& progress, proto::JobRecord& record) {
  record.set_failed_attempts(record.failed_attempts() + progress.failed_attempts);
  record.set_max_stripes_in_flight(
      std::max(record.max_stripes_in_flight(), progress.max_stripes_in_flight));
  std::map<PlanShape, uint64_t> shapes = progress.plan_shapes;
  for (const proto::PlanShapeCount& count : record.plan_shapes()) {
    shapes[{.chain_count = static_cast<int>(count.chains()),
            .hop_count = static_cast<int>(count.hops()),
            .feed_count = static_cast<int>(count.feeds()),
            .is_recombined = count.recombined()}] += count.stripes();
  }
  record.clear_plan_shapes();
  for (const auto& [shape, stripe_count] : shapes) {
    proto::PlanShapeCount& count = *record.add_plan_shapes();
    count.set_chains(shape.chain_count);
    count.set_hops(shape.hop_count);
    count.set_feeds(shape.feed_count);
    count.set_recombined(shape.is_recombined);
    count.set_stripes(stripe_count);
  }
}

bool IsTransientSkipReason(const std::string& reason) {
  return reason == "failed" || reason == kGroupDownReason ||
         reason == GetSkipReasonName(SkipReason::kNoLiveReplica);
}

void AddSkipSummary(const SkipSummary& addition, std::vector<SkipSummary>& summaries) {
  const auto summary = std::ranges::find(summaries, addition.reason, &SkipSummary::reason);
  if (summary == summaries.end()) {
    summaries.push_back(addition);
    return;
  }
  summary->block_count += addition.block_count;
  summary->bytes += addition.bytes;
}

void SetSkippedBlocks(const std::vector<SkipSummary>& summaries,
                      google::protobuf::RepeatedPtrField<proto::SkippedBlocks>& messages) {
  messages.Clear();
  for (const SkipSummary& summary : summaries) {
    proto::SkippedBlocks& message = *messages.Add();
    message.set_reason(summary.reason);
    message.set_detail(summary.detail);
    message.set_blocks(summary.block_count);
    message.set_bytes(summary.bytes);
  }
}

proto::JobCounters SumJobCounters(const proto::JobRecord& record,
                                  proto::JobCounters root_counters) {
  proto::JobCounters sum = std::move(root_counters);
  for (const proto::JobRecord::Group& group : record.other_groups()) {
    const proto::JobCounters& part = group.counters();
    sum.set_stripe_count(sum.stripe_count() + part.stripe_count());
    sum.set_archived_bytes(sum.archived_bytes() + part.archived_bytes());
    sum.set_parity_bytes(sum.parity_bytes() + part.parity_bytes());
    sum.set_unreclaimed_copy_count(sum.unreclaimed_copy_count() + part.unreclaimed_copy_count());
    sum.set_reclaimed_bytes(sum.reclaimed_bytes() + part.reclaimed_bytes());
    sum.set_freed_bytes(sum.freed_bytes() + part.freed_bytes());
  }
  return sum;
}

uint64_t GetUnaccountedBytes(const proto::JobRecord& record, const proto::JobCounters& counters) {
  uint64_t bytes = SubtractSaturating(record.selected_bytes(), counters.archived_bytes());
  for (const proto::SkippedBlocks& skipped : record.skipped()) {
    bytes = SubtractSaturating(bytes, skipped.bytes());
  }
  return bytes;
}

std::optional<SkipSummary> ExplainRemainingBlocks(const proto::JobRecord& record,
                                                  const proto::JobCounters& counters,
                                                  const std::vector<SkipSummary>& skipped,
                                                  bool was_stopped) {
  SkipSummary rest{.block_count = SubtractSaturating(record.selected_blocks(),
                                                     counters.stripe_count() * kStripeBlockCount),
                   .bytes = SubtractSaturating(record.selected_bytes(), counters.archived_bytes())};
  for (const SkipSummary& summary : skipped) {
    rest.block_count = SubtractSaturating(rest.block_count, summary.block_count);
    rest.bytes = SubtractSaturating(rest.bytes, summary.bytes);
  }
  if (rest.block_count == 0) return std::nullopt;
  if (record.state() == proto::JOB_STATE_CANCELLED) {
    rest.reason = "cancelled";
    rest.detail = "the job was cancelled";
  } else if (record.state() == proto::JOB_STATE_FAILED) {
    rest.reason = "job-failed";
    rest.detail = record.error();
  } else if (was_stopped) {
    rest.reason = "window-ended";
    rest.detail = "the nightly window ended; the next night's job selects the block again";
  } else {
    rest.reason = "deleted";
    rest.detail = "the block was deleted or overwritten after it was selected";
  }
  return rest;
}

proto::JobStatus MakeJobStatus(proto::JobRecord record, const proto::JobCounters& counters,
                               int64_t now_unix_ms) {
  proto::JobStatus status;
  status.set_stripes_committed(counters.stripe_count());
  status.set_archived_blocks(counters.stripe_count() * kStripeBlockCount);
  status.set_archived_bytes(counters.archived_bytes());
  status.set_freed_bytes(std::max<int64_t>(0, counters.freed_bytes()));
  status.set_pending_deletes(counters.unreclaimed_copy_count());
  const int64_t end_ms = HasEnded(record.state()) ? record.finished_ms() : now_unix_ms;
  status.set_elapsed_s(ToSeconds(std::chrono::milliseconds(end_ms - record.started_ms())));
  status.set_eta_s(HasEnded(record.state()) ? 0 : -1);
  *status.mutable_record() = std::move(record);
  return status;
}

absl::StatusOr<proto::JobRecord> ParseJobRecord(const proto::StoredJob& stored) {
  proto::JobRecord record;
  if (record.ParseFromString(stored.description())) return record;
  return absl::DataLossError("a job record is unreadable: job_id=" + EncodeHex(stored.job_id()));
}

}  // namespace stripeline
