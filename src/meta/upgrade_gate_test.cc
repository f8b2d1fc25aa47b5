#include "meta/upgrade_gate.h"

#include <gtest/gtest.h>

#include "metadata/keys.h"

namespace stripeline {
namespace {

using absl::StatusCode;

constexpr TimePoint kStartTime(1h);

TEST(ProcessVersionTableTest, WaitsForEveryExpectedProcess) {
  ProcessVersionTable table;
  table.RecordProcess("a", /*runs_initial_release=*/false, kStartTime);
  EXPECT_TRUE(table.MayHaveInitialRelease({"a", "b"}, kStartTime, kStartTime + 599s));
  EXPECT_FALSE(table.MayHaveInitialRelease({"a", "b"}, kStartTime, kStartTime + 601s));
  EXPECT_FALSE(table.MayHaveInitialRelease({"a"}, kStartTime, kStartTime));
}

TEST(ProcessVersionTableTest, CountsSilentProcessUntilItsUpgradeOrTimeout) {
  ProcessVersionTable table;
  table.RecordProcess("unconfigured", /*runs_initial_release=*/true, kStartTime);
  EXPECT_TRUE(table.MayHaveInitialRelease({}, kStartTime, kStartTime + 9min));
  EXPECT_FALSE(table.MayHaveInitialRelease({}, kStartTime, kStartTime + 11min));
  table.RecordProcess("unconfigured", /*runs_initial_release=*/false, kStartTime + 1s);
  EXPECT_FALSE(table.MayHaveInitialRelease({}, kStartTime, kStartTime + 1s));
}

template <typename Request>
StatusCode CheckRequest(const Request& request, uint32_t format_version = 1) {
  MemoryKeyValueStore store;
  proto::ClusterRecord cluster;
  cluster.set_format_version(format_version);
  store.Put(std::string(metadata::kClusterKey), cluster.SerializeAsString());
  store.Put(metadata::MakeKey(metadata::Table::kJob, std::string("running")), "");
  proto::MetaRequest envelope;
  envelope.set_method(Request::descriptor()->name());
  envelope.set_body(request.SerializeAsString());
  return CheckInitialReleaseArchiver(store, envelope).code();
}

TEST(InitialReleaseArchiverTest, RepairsButDoesNotArchive) {
  proto::OpenAttemptsRequest request;
  request.add_attempts()->add_copies();
  EXPECT_EQ(CheckRequest(request), StatusCode::kOk);
  request.add_attempts()->add_input_block_ids("block");
  EXPECT_EQ(CheckRequest(request), StatusCode::kUnavailable);

  proto::PutJobRequest job;
  job.set_job_id("running");
  EXPECT_EQ(CheckRequest(job), StatusCode::kOk);
  job.set_job_id("new");
  EXPECT_EQ(CheckRequest(job), StatusCode::kFailedPrecondition);
}

TEST(InitialReleaseArchiverTest, IsRefusedOnceBlocksMayBeOpen) {
  EXPECT_EQ(CheckRequest(proto::AcquireLeaseRequest()), StatusCode::kOk);
  EXPECT_EQ(CheckRequest(proto::AcquireLeaseRequest(), 2), StatusCode::kFailedPrecondition);
  EXPECT_EQ(CheckRequest(proto::ReportBadCopiesRequest(), 2), StatusCode::kFailedPrecondition);
}

}  // namespace
}  // namespace stripeline
