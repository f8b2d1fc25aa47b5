#pragma once

// The states and the accounting of a job's record.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "proto/archiver.pb.h"
#include "proto/records.pb.h"
#include "scheduling/batch_types.h"

namespace stripeline {

// Returns a name such as "running".
std::string GetJobStateName(proto::JobState state);

// Returns whether `state` is done, cancelled or failed.
bool HasEnded(proto::JobState state);

// Returns the state after `action`; a resumed job returns to `phase`. Repeating an action changes
// nothing. Returns FailedPrecondition if the job has ended in another way.
absl::StatusOr<proto::JobState> GetStateAfter(proto::ControlJobRequest::Action action,
                                              proto::JobState state, proto::JobState phase);

// Adds the plan shapes, failed attempts and peak concurrency of one batch to `record`.
void AddAttemptCounts(const BatchProgress& progress, proto::JobRecord& record);

// Returns whether blocks skipped for `reason` may be archived once a fault has passed.
bool IsTransientSkipReason(const std::string& reason);

// Adds `addition` to the summary with its reason.
void AddSkipSummary(const SkipSummary& addition, std::vector<SkipSummary>& summaries);

void SetSkippedBlocks(const std::vector<SkipSummary>& summaries,
                      google::protobuf::RepeatedPtrField<proto::SkippedBlocks>& messages);

// Returns the counters of all metadata groups.
proto::JobCounters SumJobCounters(const proto::JobRecord& record, proto::JobCounters root_counters);

// Returns the selected bytes that are neither archived nor skipped.
uint64_t GetUnaccountedBytes(const proto::JobRecord& record, const proto::JobCounters& counters);

// For a job that has ended, returns why the blocks that are neither archived nor in `skipped` stay
// as they are, or nothing if there are none. `was_stopped` is true if it ended before its batch.
std::optional<SkipSummary> ExplainRemainingBlocks(const proto::JobRecord& record,
                                                  const proto::JobCounters& counters,
                                                  const std::vector<SkipSummary>& skipped,
                                                  bool was_stopped);

// Returns the fields of a status that follow from the durable state.
proto::JobStatus MakeJobStatus(proto::JobRecord record, const proto::JobCounters& counters,
                               int64_t now_unix_ms);

absl::StatusOr<proto::JobRecord> ParseJobRecord(const proto::StoredJob& stored);

}  // namespace stripeline
