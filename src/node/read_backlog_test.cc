#include "node/read_backlog.h"

#include <gtest/gtest.h>

#include "base/wire_cost.h"
#include "node/node_cluster_test_support.h"

namespace stripeline {
namespace {

// A response takes 100 ms on the uplink.
constexpr uint64_t kResponseBytes = 1000 * static_cast<uint64_t>(kSegmentPayloadBytes);
constexpr double kUplinkRate = 10'000 * kSegmentWireBytes;

class ReadBacklogTest : public testing::Test {
 protected:
  void StartNodes(double node_bytes_per_s) {
    const RackLinks::Node server{server_address_, node_bytes_per_s};
    const RackLinks::Node peer{peer_address_, node_bytes_per_s};
    ASSERT_TRUE(server_.Start({server, {peer}, kUplinkRate}).ok());
    ASSERT_TRUE(peer_.Start({peer, {server}, kUplinkRate}).ok());
    const RackChannel::Permit permit{
        .key = "key", .incarnation = 1, .bytes_per_s = 1'000'000, .expiry = TimePoint::max()};
    server_.RenewPermit(permit);
    peer_.RenewPermit(permit);
  }

  const Address server_address_{.host = ChooseLoopbackHost(), .port = 7000};
  const Address peer_address_ = server_address_.WithPortOffset(kPortsPerProcess);
  const Address other_rack_address_ = peer_address_.WithPortOffset(kPortsPerProcess);
  const TimePoint start_ = Clock::now();
  ReadBacklog server_;
  ReadBacklog peer_;
};

TEST_F(ReadBacklogTest, ResponsesQueueOnEachLinkAtItsRate) {
  StartNodes(10 * kUplinkRate);
  server_.RecordResponse(kResponseBytes, start_);
  server_.RecordResponse(kResponseBytes, start_ + 50ms);
  EXPECT_NEAR(ToSeconds(server_.GetDrainTime(other_rack_address_, start_) - start_), 0.2, 1e-6);
  EXPECT_NEAR(ToSeconds(server_.GetDrainTime(peer_address_, start_) - start_), 0.06, 1e-6);
}

TEST_F(ReadBacklogTest, ASlowNodeLinkDelaysFlowsToOtherRacks) {
  StartNodes(kUplinkRate / 2);
  server_.RecordResponse(kResponseBytes, start_);
  EXPECT_NEAR(ToSeconds(server_.GetDrainTime(other_rack_address_, start_) - start_), 0.2, 1e-6);
}

TEST_F(ReadBacklogTest, APeerLearnsOfResponsesOnceItHasAFlowOnTheUplink) {
  StartNodes(10 * kUplinkRate);
  server_.RecordResponse(kResponseBytes, start_);
  EXPECT_LT(peer_.GetDrainTime(other_rack_address_, start_), start_);
  while (peer_.GetDrainTime(other_rack_address_, Clock::now()) < start_ + 90ms) {
    ASSERT_LT(Clock::now(), start_ + 60s);
    server_.RecordResponse(kResponseBytes, Clock::now());
  }
  EXPECT_LT(peer_.GetDrainTime(server_address_, Clock::now()), start_);
}

}  // namespace
}  // namespace stripeline
