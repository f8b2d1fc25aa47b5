#include "node/task_service.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <filesystem>
#include <fstream>

#include "node/disk_monitor.h"
#include "node/node_cluster_test_support.h"

namespace stripeline {
namespace {

constexpr NodeId kSender = 0;
constexpr NodeId kReceiver = 1;
constexpr uint64_t kFastRate = 1'000'000'000;
// The copy would take minutes.
constexpr uint64_t kSlowRate = 20'000;
constexpr uint64_t kCapacityBytes = 40 * kMiB;
constexpr uint64_t kTaskMemoryBytes = 16 * kMiB;

// Every test copies one block from kSender to kReceiver.
class TaskServiceTest : public testing::Test {
 protected:
  TaskServiceTest() {
    plan_ = {.kind = PlanKind::kCopy,
             .inputs = {{.length = contents_.size(), .holders = {kSender, kNoNode, kNoNode}}},
             .outputs = {{.length = contents_.size(), .node = kReceiver}},
             .steps = {{.node = kSender,
                        .rows = 1,
                        .delivered_rows = 1,
                        .local_inputs = 1,
                        .end = contents_.size(),
                        .coefficients = {{{1}}}}}};
    bindings_ = cluster_.StoreInputs(plan_, {contents_});
    SetInitialRate(kFastRate);
  }

  void SetInitialRate(uint64_t rate) {
    requests_ = NodeCluster::CompileRequests(plan_, bindings_, rate);
  }

  // Starts the task of `node`. The response appears in `responses_`.
  void StartTask(NodeId node) {
    Spawn(cluster_.context(node).executors.task,
          [this, node, request = requests_[node]]() -> Task<void> {
            proto::RunTaskResponse response = co_await cluster_.RunTask(node, request);
            responses_[node] = std::move(response);
          });
  }

  void StartAndWaitForPayload() {
    StartTask(kSender);
    StartTask(kReceiver);
    WaitUntil(
        [&] { return cluster_.context(kReceiver).metrics.archival.received_bytes.Value() > 0; });
  }

  void WaitUntil(const std::function<bool()>& is_met) {
    ASSERT_TRUE(cluster_.Run(NodeCluster::WaitUntil(is_met)));
  }

  const proto::TaskFailure& WaitForFailure(NodeId node) {
    WaitUntil([&] { return responses_.contains(node); });
    return responses_[node].failure();
  }

  absl::StatusCode WaitForCode(NodeId node) {
    return static_cast<absl::StatusCode>(WaitForFailure(node).code());
  }

  void CancelReceiver() {
    cluster_.Run(cluster_.Cancel(kReceiver, requests_[kReceiver].task_id()));
  }

  void SetRate(uint64_t rate, uint32_t repetition = 0) {
    proto::SetRatesRequest request;
    request.add_tasks()->set_task_id(requests_[kSender].task_id());
    request.mutable_tasks(0)->set_repetition(repetition);
    proto::FlowGrant& grant = *request.mutable_tasks(0)->add_grants();
    grant.set_wire_bytes_per_s(rate);
    grant.set_frame_segments(kMaxFrameSegments);
    ASSERT_TRUE(cluster_.Run(cluster_.Call<proto::SetRatesResponse>(kSender, request)).ok());
  }

  void ExpectCopied() {
    EXPECT_EQ(WaitForCode(kSender), absl::StatusCode::kOk) << responses_[kSender].DebugString();
    ASSERT_EQ(WaitForCode(kReceiver), absl::StatusCode::kOk) << responses_[kReceiver].DebugString();
    EXPECT_EQ(responses_[kReceiver].reports(0).fingerprint(), ComputeFingerprint(contents_));
  }

  void ExpectNothingLeft() {
    WaitUntil([&] { return cluster_.context(kReceiver).metrics.running_tasks.Value() == 0; });
    EXPECT_TRUE(std::filesystem::is_empty(cluster_.GetDirectory(kReceiver) / "incoming"));
    EXPECT_EQ(
        cluster_.disk(kReceiver).store().GetUsage().GetAvailableBytes(SpaceClass::kMaintenance),
        kCapacityBytes);
  }

  double GetSentBytes() { return cluster_.context(kSender).metrics.archival.sent_bytes.Value(); }
  CopyId source_id() const { return bindings_.inputs[0].copy_ids[0]; }
  std::filesystem::path GetSourcePath() {
    return cluster_.disk(kSender).store().GetPiecePath(source_id());
  }

  NodeCluster cluster_{2, {.task_memory_bytes = kTaskMemoryBytes}, kCapacityBytes};
  const std::string contents_ = MakeRandomBytes(16 * kMiB, 1);
  Plan plan_;
  PlanBindings bindings_;
  TaskRequests requests_;
  TaskResponses responses_;
};

TEST_F(TaskServiceTest, AFlowIsAcceptedOnlyFromItsSender) {
  proto::TaskStep& step = *requests_[kReceiver].mutable_task()->mutable_steps(0);
  step.mutable_inputs(0)->mutable_flow()->set_peer_name("other-node");
  StartTask(kSender);
  StartTask(kReceiver);
  EXPECT_NE(WaitForCode(kSender), absl::StatusCode::kOk);
  EXPECT_EQ(cluster_.context(kReceiver).metrics.archival.received_bytes.Value(), 0);
}

TEST_F(TaskServiceTest, AHeldFlowSendsNothingUntilItGetsARate) {
  SetInitialRate(0);
  StartTask(kSender);
  StartTask(kReceiver);
  WaitUntil([&] { return cluster_.context(kSender).metrics.running_tasks.Value() == 1; });
  cluster_.Run(Sleep(100ms));
  EXPECT_EQ(GetSentBytes(), 0);
  SetRate(kFastRate);
  ExpectCopied();
}

TEST_F(TaskServiceTest, AFlowStaysUnderItsRateAndStopsAtZero) {
  SetInitialRate(kSlowRate);
  const TimePoint started_at = Clock::now();
  StartAndWaitForPayload();
  EXPECT_LE(GetSentBytes(), kSlowRate * ToSeconds(Clock::now() - started_at));
  SetRate(0);
  const double sent_bytes = GetSentBytes();
  cluster_.Run(Sleep(300ms));
  EXPECT_EQ(GetSentBytes(), sent_bytes);
  SetRate(kFastRate);
  ExpectCopied();
}

TEST_F(TaskServiceTest, AFlowSurvivesAClosedWindowLongerThanItsUserTimeout) {
  StartTask(kSender);
  cluster_.Run(Sleep(kFlowUserTimeout + 2s));
  StartTask(kReceiver);
  ExpectCopied();
}

TEST_F(TaskServiceTest, AFlowResumesAfterBytesThatOnlyTheReceiversKernelHas) {
  StartTask(kSender);
  double earlier_bytes = 0;
  for (const Duration delay : {Duration(100ms), kMaxRefusalTime}) {
    WaitUntil([&] { return GetSentBytes() > earlier_bytes + 2 * kMaxTlsRecordBytes; });
    cluster_.Run(Sleep(delay));
    earlier_bytes = GetSentBytes();
    NodeCluster::BreakFlowConnections();
  }
  WaitUntil([&] { return GetSentBytes() > earlier_bytes + 2 * kMaxTlsRecordBytes; });
  StartTask(kReceiver);
  ExpectCopied();
  EXPECT_LT(GetSentBytes(), 1.1 * static_cast<double>(contents_.size()));
}

TEST_F(TaskServiceTest, ASecondFlowReusesTheConnection) {
  std::vector<double> sent_bytes;
  for (int round = 0; round < 2; ++round) {
    bindings_.outputs[0].copy_id = CopyId::Generate();
    SetInitialRate(kFastRate);
    responses_ = cluster_.Run(cluster_.RunTasks(requests_));
    ExpectCopied();
    sent_bytes.push_back(GetSentBytes());
  }
  constexpr double kMinHandshakeBytes = 500;
  EXPECT_LT(sent_bytes[1] - sent_bytes[0], sent_bytes[0] - kMinHandshakeBytes);
}

TEST_F(TaskServiceTest, AFinishedFlowLeavesItsConnectionSensitiveToEveryByte) {
  responses_ = cluster_.Run(cluster_.RunTasks(requests_));
  ExpectCopied();
  int socket_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int min_bytes = 0;
    socklen_t size = sizeof(min_bytes);
    const int descriptor = std::stoi(entry.path().filename());
    if (getsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &min_bytes, &size) != 0) continue;
    ++socket_count;
    EXPECT_EQ(min_bytes, 1);
  }
  EXPECT_GT(socket_count, 0);
}

TEST_F(TaskServiceTest, AFlowNeverQueuesBehindOneThatIsStillUnread) {
  // A short flow fits the socket buffer of a receiver whose task never arrives.
  const std::string short_contents = contents_.substr(0, 1000);
  Plan short_plan = plan_;
  short_plan.inputs[0].length = short_plan.outputs[0].length = short_plan.steps[0].end = 1000;
  const TaskRequests unread = NodeCluster::CompileRequests(
      short_plan, cluster_.StoreInputs(short_plan, {short_contents}), kFastRate);
  ASSERT_FALSE(cluster_.Run(cluster_.RunTask(kSender, unread.at(kSender))).has_failure());
  responses_ = cluster_.Run(cluster_.RunTasks(requests_));
  ExpectCopied();
}

TEST_F(TaskServiceTest, CancelResetsTheFlowAndTheFailureNamesThePeer) {
  SetInitialRate(kSlowRate);
  StartAndWaitForPayload();
  CancelReceiver();
  EXPECT_EQ(WaitForCode(kReceiver), absl::StatusCode::kCancelled);
  EXPECT_EQ(WaitForFailure(kSender).peer_node_id(), kReceiver);
  ExpectNothingLeft();
}

TEST_F(TaskServiceTest, ATaskThatArrivesAfterItsCancelIsRefused) {
  cluster_.Run(cluster_.Cancel(kSender, requests_[kSender].task_id()));
  StartTask(kSender);
  EXPECT_EQ(WaitForCode(kSender), absl::StatusCode::kAborted);
}

TEST_F(TaskServiceTest, AFlowSendsNothingDuringALapseAndContinuesAfterIt) {
  SetInitialRate(kSlowRate);
  StartAndWaitForPayload();
  cluster_.tasks(kSender).ApplyRenewal(NodeCluster::kLease, Clock::now(), 0s);
  const double sent_bytes = GetSentBytes();
  SetRate(kFastRate);
  cluster_.Run(Sleep(300ms));
  EXPECT_EQ(GetSentBytes(), sent_bytes);
  cluster_.tasks(kSender).ApplyRenewal(NodeCluster::kLease, Clock::now(), 1h);
  ExpectCopied();
  EXPECT_GE(responses_[kSender].waits().lease_ms(), 300);
}

TEST_F(TaskServiceTest, ARepeatedRequestJoinsTheTaskAndOutdatesEarlierGrants) {
  SetInitialRate(kSlowRate);
  StartAndWaitForPayload();
  proto::RunTaskRequest& request = requests_[kSender];
  request.set_repetition(1);
  request.mutable_grants(0)->set_wire_bytes_per_s(0);
  StartTask(kSender);
  cluster_.Run(Sleep(0s));
  SetRate(kFastRate);
  const double sent_bytes = GetSentBytes();
  cluster_.Run(Sleep(300ms));
  EXPECT_EQ(GetSentBytes(), sent_bytes);
  SetRate(kFastRate, /*repetition=*/1);
  ExpectCopied();

  requests_[kReceiver].set_repetition(1);
  responses_[kReceiver] = cluster_.Run(cluster_.RunTask(kReceiver, requests_[kReceiver]));
  ExpectCopied();
}

TEST_F(TaskServiceTest, ALongLapseEndsTasksAndRefusesNewOnes) {
  SetInitialRate(kSlowRate);
  StartAndWaitForPayload();
  cluster_.tasks(kSender).ApplyRenewal(NodeCluster::kLease, Clock::now(), 10ms - kMaxLeaseLapse);
  EXPECT_EQ(WaitForCode(kSender), absl::StatusCode::kFailedPrecondition);
  CancelReceiver();
  ExpectNothingLeft();

  SetInitialRate(kFastRate);
  responses_.clear();
  StartTask(kSender);
  EXPECT_EQ(WaitForCode(kSender), absl::StatusCode::kFailedPrecondition);
}

TEST_F(TaskServiceTest, ANewSessionEndsTheTasksOfTheOldOne) {
  SetInitialRate(kSlowRate);
  StartAndWaitForPayload();
  cluster_.tasks(kSender).ApplyRenewal({.epoch = 1, .session = 2}, Clock::now(), 1h);
  EXPECT_EQ(WaitForCode(kSender), absl::StatusCode::kFailedPrecondition);
  CancelReceiver();
  ExpectNothingLeft();
}

TEST_F(TaskServiceTest, ACorruptSourceIsNamed) {
  std::fstream(GetSourcePath()).seekp(3 * kMiB) << "corrupt";
  responses_ = cluster_.Run(cluster_.RunTasks(requests_));
  EXPECT_EQ(WaitForFailure(kSender).bad_copy_id(), source_id().ToBytes());
  ExpectNothingLeft();
}

TEST_F(TaskServiceTest, AnAbsentSourceIsNamedByTasksAndByVerification) {
  proto::VerifyCopiesRequest request;
  *request.add_copies() = requests_[kSender].task().sources(0);
  const auto verify = [&] {
    return cluster_.Run(cluster_.Call<proto::VerifyCopiesResponse>(kSender, request))->results(0);
  };
  EXPECT_EQ(verify().report().fingerprint(), ComputeFingerprint(contents_));
  std::filesystem::remove(GetSourcePath());
  EXPECT_EQ(verify().failure().bad_copy_id(), source_id().ToBytes());
  responses_ = cluster_.Run(cluster_.RunTasks(requests_));
  EXPECT_EQ(WaitForFailure(kSender).bad_copy_id(), source_id().ToBytes());
}

TEST_F(TaskServiceTest, AFullDiskIsNamed) {
  const auto reservation =
      cluster_.disk(kReceiver)
          .store()
          .CreatePiece({1, 1}, {1, 1}, kCapacityBytes - 8 * kMiB, SpaceClass::kMaintenance)
          .value();
  responses_ = cluster_.Run(cluster_.RunTasks(requests_));
  EXPECT_TRUE(WaitForFailure(kReceiver).disk_full());
}

TEST_F(TaskServiceTest, AnOutputThatIsDeletedMeanwhileNeverAppears) {
  SetInitialRate(kSlowRate);
  StartAndWaitForPayload();
  proto::DeleteCopiesRequest request;
  request.add_copy_ids(bindings_.outputs[0].copy_id.ToBytes());
  ASSERT_TRUE(cluster_.Run(cluster_.Call<proto::DeleteCopiesResponse>(kReceiver, request)).ok());
  SetRate(kFastRate);
  EXPECT_EQ(WaitForCode(kReceiver), absl::StatusCode::kFailedPrecondition);
  ExpectNothingLeft();
}

TEST_F(TaskServiceTest, ADeleteOfAnotherEpochIsRefused) {
  cluster_.context(kReceiver).latest_epoch = 7;
  proto::DeleteCopiesRequest request;
  request.add_copy_ids(bindings_.outputs[0].copy_id.ToBytes());
  for (const uint64_t epoch : {6, 7, 8}) {
    request.set_epoch(epoch);
    EXPECT_EQ(cluster_.Run(cluster_.Call<proto::DeleteCopiesResponse>(kReceiver, request)).ok(),
              epoch == 7);
  }
}

TEST_F(TaskServiceTest, ADeleteThatNamesNoDiskIsDeferredForADiskThatIsStillOpening) {
  DiskSet& disks = cluster_.context(kReceiver).disks;
  DiskMonitor monitor(disks, 1, proto::FoundDisk(), [] {});
  proto::DeleteCopiesRequest request;
  request.add_copy_ids(bindings_.outputs[0].copy_id.ToBytes());
  ASSERT_TRUE(cluster_.Run(cluster_.Call<proto::DeleteCopiesResponse>(kReceiver, request)).ok());
  EXPECT_TRUE(disks.IsDeleteDeferred(1, bindings_.outputs[0].copy_id));
  monitor.Close();
  EXPECT_EQ(disks.ListIndexes(), std::set<DiskIndex>{0});
}

TEST_F(TaskServiceTest, AConditionalDeleteKeepsOnlyALongerFile) {
  proto::DeleteCopiesRequest request;
  request.add_copy_ids(source_id().ToBytes());
  for (const uint64_t max_length : {contents_.size() - 1, contents_.size()}) {
    (*request.mutable_conditions())[0].set_max_length(max_length);
    const auto response =
        cluster_.Run(cluster_.Call<proto::DeleteCopiesResponse>(kSender, request));
    const bool is_longer = contents_.size() > max_length;
    EXPECT_EQ(response.value().kept_copy_ids_size(), is_longer ? 1 : 0);
    EXPECT_EQ(std::filesystem::exists(GetSourcePath()), is_longer);
  }
}

TEST_F(TaskServiceTest, AConditionalDeleteIsNotDeferred) {
  DiskSet& disks = cluster_.context(kReceiver).disks;
  DiskMonitor monitor(disks, 1, proto::FoundDisk(), [] {});
  proto::DeleteCopiesRequest request;
  request.add_copy_ids(source_id().ToBytes());
  (*request.mutable_conditions())[0].set_since_unix_ms(0);
  const auto response =
      cluster_.Run(cluster_.Call<proto::DeleteCopiesResponse>(kReceiver, request));
  EXPECT_EQ(response.value().unconfirmed_copy_ids_size(), 1);
  EXPECT_FALSE(disks.IsDeleteDeferred(1, source_id()));
  monitor.Close();
}

TEST_F(TaskServiceTest, ABacklogIsRefusedAtTheMemoryLimit) {
  for (int count = 0; count < 200; ++count) {
    SetInitialRate(0);
    StartTask(kSender);
  }
  EXPECT_EQ(WaitForCode(kSender), absl::StatusCode::kResourceExhausted);
}

}  // namespace
}  // namespace stripeline
