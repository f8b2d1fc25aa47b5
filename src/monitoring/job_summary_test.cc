#include "monitoring/job_summary.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

constexpr int64_t kDeadlineMs = 60'000;

proto::JobStatus MakeNightlyJob(proto::JobState state, double eta_s) {
  proto::JobStatus job;
  job.mutable_record()->set_state(state);
  job.mutable_record()->set_deadline_ms(kDeadlineMs);
  job.set_eta_s(eta_s);
  return job;
}

TEST(JobSummaryTest, OnlyAJobThatProgressesInTimeIsOnSchedule) {
  const auto describe = [](const proto::JobStatus& job) {
    return GetWindowOutlook(job, 30'000).text;
  };
  EXPECT_EQ(describe(MakeNightlyJob(proto::JOB_STATE_RUNNING, 20)), "30.0s left, on schedule");
  EXPECT_EQ(describe(MakeNightlyJob(proto::JOB_STATE_RUNNING, 40)),
            "30.0s left, too little at this rate");
  EXPECT_EQ(describe(MakeNightlyJob(proto::JOB_STATE_SELECTING, -1)),
            "30.0s left, no estimate yet");
  EXPECT_EQ(describe(MakeNightlyJob(proto::JOB_STATE_PAUSED, -1)),
            "30.0s left, but the job is paused");
  proto::JobStatus stalled = MakeNightlyJob(proto::JOB_STATE_RUNNING, -1);
  stalled.set_stall_cause("no stripe was committed for 45s");
  EXPECT_EQ(describe(stalled), "30.0s left, but the job is stalled");
}

TEST(JobSummaryTest, BlocksLeftByFailuresMakeAJobIncomplete) {
  proto::JobStatus job = MakeNightlyJob(proto::JOB_STATE_DONE, 0);
  job.mutable_record()->set_selected_bytes(100);
  job.set_archived_bytes(70);
  proto::SkippedBlocks& skipped = *job.mutable_record()->add_skipped();
  skipped.set_bytes(30);
  skipped.set_reason("remainder");
  EXPECT_EQ(GetJobResult(job), "met");
  EXPECT_EQ(GetBytesLeft(job), 0);
  skipped.set_reason("failed");
  EXPECT_EQ(GetJobResult(job), "incomplete");
  EXPECT_EQ(GetBytesLeft(job), 30);
}

}  // namespace
}  // namespace stripeline
