#include "monitoring/attempt_timer.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <string>
#include <tuple>

#include "monitoring/job_report.h"
#include "monitoring/profile_timeline.h"

namespace stripeline {
namespace {

constexpr uint64_t kFlowBytes = 1'000'000;
constexpr NodeId kSender = 1;
constexpr NodeId kReceiver = 2;
constexpr NodeId kVerifier = 3;
constexpr TimePoint kStart{};

// The rate at which the flow takes one second.
double GetRate() { return GetFlowCost(kFlowBytes, 1).wire_bytes; }

AttemptTimer CreateTimer(double rate) {
  const std::array flows = {GrantedFlow{
      .flow = {.source = kSender, .destination = kReceiver, .bytes = kFlowBytes}, .rate = rate}};
  return {flows, kStart};
}

void SetRate(double rate, Duration time, AttemptTimer& timer) {
  timer.ChangeRates(std::array{FlowRate{.rate = rate}}, kStart + time);
}

TaskTiming MakeTiming(NodeId node, Duration sent_time, Duration end_time) {
  return {.node = node, .sent_at = kStart + sent_time, .ended_at = kStart + end_time};
}

// The wait, its milliseconds and its node.
using Spans = std::vector<std::tuple<proto::AttemptWait, int64_t, NodeId>>;

Spans ListSpans(const AttemptTimer& timer, Duration time) {
  Spans spans;
  for (const WaitSpan& span : timer.ListSpans(kStart + time)) {
    const int64_t duration_ms = ToMilliseconds(span.duration + 500us);
    if (duration_ms > 0) spans.emplace_back(span.wait, duration_ms, span.node);
  }
  return spans;
}

TEST(AttemptTimerTest, DividesTheDelayBeyondTheGrantsAmongTheReportedWaits) {
  AttemptTimer timer = CreateTimer(0);
  SetRate(GetRate(), 500ms, timer);
  timer.EndFlow(0, kStart + 3500ms);
  PlanResult result{
      .task_timings = {MakeTiming(kSender, 0s, 3500ms), MakeTiming(kReceiver, 0s, 4s)}};
  result.task_timings[0].waits.set_cpu_ms(1000);
  result.task_timings[1].waits.set_disk_ms(3000);
  timer.EndRun(result, kStart + 4s);
  EXPECT_EQ(ListSpans(timer, 4100ms), (Spans{{proto::WAIT_GRANT, 500, kNoNode},
                                             {proto::WAIT_SENDING, 1000, kNoNode},
                                             {proto::WAIT_DISK, 1500, kReceiver},
                                             {proto::WAIT_CPU, 500, kSender},
                                             {proto::WAIT_VERIFY, 500, kReceiver},
                                             {proto::WAIT_COMMIT, 100, kNoNode}}));
}

TEST(AttemptTimerTest, WaitsThatDelayedNothingDoNotCount) {
  AttemptTimer timer = CreateTimer(GetRate());
  PlanResult result{.task_timings = {MakeTiming(kSender, 0s, 1s)}};
  result.task_timings[0].waits.set_disk_ms(700);
  timer.EndRun(result, kStart + 1s);
  EXPECT_EQ(ListSpans(timer, 1s), (Spans{{proto::WAIT_SENDING, 1000, kNoNode}}));
}

TEST(AttemptTimerTest, ADelayWithoutAReportIsNotAttributed) {
  AttemptTimer timer = CreateTimer(GetRate());
  timer.AdvanceTime(kStart + 3s);
  EXPECT_EQ(ListSpans(timer, 3s),
            (Spans{{proto::WAIT_SENDING, 1000, kNoNode}, {proto::WAIT_UNREPORTED, 2000, kNoNode}}));
}

TEST(AttemptTimerTest, FlowsThatAreHeldForAStalledNodeWaitForThatNode) {
  AttemptTimer timer = CreateTimer(GetRate());
  SetRate(0, 500ms, timer);
  timer.SetStalledNode(kReceiver, kStart + 500ms);
  SetRate(GetRate(), 2500ms, timer);
  timer.SetStalledNode(kNoNode, kStart + 2500ms);
  timer.EndRun({}, kStart + 3s);
  EXPECT_EQ(ListSpans(timer, 3s), (Spans{{proto::WAIT_SENDING, 500, kNoNode},
                                         {proto::WAIT_LEASE, 2000, kReceiver},
                                         {proto::WAIT_SENDING, 500, kNoNode}}));
}

TEST(AttemptTimerTest, EachStallKeepsItsTimeAndNodeAndIncludesTheReportedLapse) {
  AttemptTimer timer = CreateTimer(GetRate());
  timer.SetStalledNode(kSender, kStart + 100ms);
  timer.SetStalledNode(kNoNode, kStart + 3100ms);
  timer.SetStalledNode(kReceiver, kStart + 3400ms);
  timer.SetStalledNode(kNoNode, kStart + 4400ms);
  PlanResult result{.task_timings = {MakeTiming(kSender, 0s, 5500ms)}};
  result.task_timings[0].waits.set_lease_ms(1800);
  timer.EndRun(result, kStart + 5500ms);
  EXPECT_EQ(ListSpans(timer, 5500ms), (Spans{{proto::WAIT_SENDING, 100, kNoNode},
                                             {proto::WAIT_LEASE, 3000, kSender},
                                             {proto::WAIT_SENDING, 300, kNoNode},
                                             {proto::WAIT_LEASE, 1000, kReceiver},
                                             {proto::WAIT_SENDING, 600, kNoNode},
                                             {proto::WAIT_UNREPORTED, 500, kNoNode}}));
}

TEST(AttemptTimerTest, AStallCountsOnlyAsFarAsItDelayedTheTransfer) {
  AttemptTimer timer = CreateTimer(GetRate());
  timer.SetStalledNode(kSender, kStart + 100ms);
  timer.EndRun({}, kStart + 1200ms);
  EXPECT_EQ(ListSpans(timer, 1200ms), (Spans{{proto::WAIT_SENDING, 100, kNoNode},
                                             {proto::WAIT_LEASE, 200, kSender},
                                             {proto::WAIT_SENDING, 900, kNoNode}}));
}

TEST(AttemptTimerTest, AStallOfTheLastVerifierIsNoWaitForControlMessages) {
  AttemptTimer timer = CreateTimer(GetRate());
  timer.EndFlow(0, kStart + 1s);
  timer.SetStalledNode(kSender, kStart + 1s);
  timer.SetStalledNode(kVerifier, kStart + 1100ms);
  timer.SetStalledNode(kNoNode, kStart + 4100ms);
  PlanResult result{.task_timings = {MakeTiming(kVerifier, 1s, 4500ms)}};
  result.task_timings[0].waits.set_elapsed_ms(400);
  timer.EndRun(result, kStart + 4500ms);
  EXPECT_EQ(ListSpans(timer, 4500ms), (Spans{{proto::WAIT_SENDING, 1000, kNoNode},
                                             {proto::WAIT_CONTROL, 100, kVerifier},
                                             {proto::WAIT_LEASE, 3000, kVerifier},
                                             {proto::WAIT_VERIFY, 400, kVerifier}}));
}

TEST(JobReportTest, TransfersDuringAPauseDoNotHideAnEarlierStall) {
  proto::JobStatus job;
  proto::JobProfile& profile = *job.mutable_record()->mutable_profile();
  profile.set_recorded_s(16);
  profile.add_racks()->mutable_uplink_out()->set_busy_s(12);
  AddStageTime(proto::STAGE_RUNNING, 0, 6, profile);
  AddStageTime(proto::STAGE_PAUSED, 6, 16, profile);
  AddWaitTime(proto::WAIT_SENDING, 0, 2, profile);
  AddArchivedBytes(200, 0, 2, profile);
  AddWaitTime(proto::WAIT_LEASE, 2, 6, profile);
  AddWaitTime(proto::WAIT_SENDING, 6, 16, profile);
  AddArchivedBytes(1000, 6, 16, profile);
  std::map<std::string, double> seconds;
  for (const TimeCause& cause : MakeJobReport(job).limited_by) seconds[cause.cause] = cause.seconds;
  EXPECT_NEAR(seconds["link-share"], 2, 1e-6);
  EXPECT_NEAR(seconds["lease"], 4, 1e-6);
  EXPECT_NEAR(seconds["paused"], 10, 1e-6);
}

TEST(JobReportTest, DividesTheTimeAboveTheBoundIntoPayloadAndOverhead) {
  proto::JobStatus job;
  job.set_archived_bytes(1000);
  job.mutable_record()->set_state(proto::JOB_STATE_DONE);
  proto::JobProfile& profile = *job.mutable_record()->mutable_profile();
  profile.set_recorded_s(30);
  AddStageTime(proto::STAGE_RUNNING, 0, 30, profile);
  proto::LinkProfile& link = *profile.add_racks()->mutable_uplink_out();
  link.set_busy_s(27);
  link.set_payload_s(24);
  profile.mutable_bound()->set_bytes(1000);
  for (const auto& [bound_s, extra_payload_s, overhead_s] :
       {std::tuple(20, 4, 3), std::tuple(25, 0, 2), std::tuple(28, 0, 0)}) {
    profile.mutable_bound()->set_seconds(bound_s);
    const JobReport report = MakeJobReport(job);
    EXPECT_NEAR(report.extra_payload_s, extra_payload_s, 1e-6);
    EXPECT_NEAR(report.overhead_s, overhead_s, 1e-6);
  }
}

TEST(AttemptTimerTest, ALateVerificationTaskWaitsForControlMessages) {
  AttemptTimer timer = CreateTimer(GetRate());
  timer.EndFlow(0, kStart + 1s);
  PlanResult result{.task_timings = {MakeTiming(kVerifier, 2s, 3s)}};
  result.task_timings[0].waits.set_elapsed_ms(800);
  timer.EndRun(result, kStart + 3s);
  EXPECT_EQ(ListSpans(timer, 3s), (Spans{{proto::WAIT_SENDING, 1000, kNoNode},
                                         {proto::WAIT_CONTROL, 1200, kVerifier},
                                         {proto::WAIT_VERIFY, 800, kVerifier}}));
}

TEST(ProfileTimelineTest, ALongJobKeepsItsTotalsInABoundedSize) {
  proto::JobProfile profile;
  constexpr int kSecondCount = 6 * 3600;
  for (int second = 0; second < kSecondCount; ++second) {
    AddWaitTime(proto::WAIT_DISK, second, second + 1, profile);
    AddArchivedBytes(100, second, second + 1, profile);
  }
  profile.set_recorded_s(kSecondCount);
  EXPECT_LE(profile.intervals_size(), 64);
  EXPECT_NEAR(SumIntervals(profile, kSecondCount).wait_s(proto::WAIT_DISK), kSecondCount, 1e-3);
  EXPECT_NEAR(FindProgressTime(profile, 0.9), 0.9 * kSecondCount, 1e-3);
}

}  // namespace
}  // namespace stripeline
