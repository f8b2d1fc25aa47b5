#include "meta/root_link.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/version.h"
#include "meta/liveness_publisher.h"
#include "metadata/groups.h"
#include "metadata/state_machine.h"
#include "metalog/identity.h"
#include "net/rpc.h"

namespace stripeline {
namespace {

using testing::ElementsAre;

// Node 0 is healthy, node 1 has a failed disk, and node 2 is silent.
constexpr NodeId kNodeCount = 3;

class MemoryStore final : public ReplicatedStore {
 public:
  Task<absl::Status> Run() override { co_return absl::OkStatus(); }
  Task<absl::Status> Execute(TransactionFunction function,
                             TransactionOptions /*options*/) override {
    co_return function(*state_);
  }
  Task<absl::StatusOr<ReadSnapshot>> GetLinearizableSnapshot() override { co_return state_; }
  ReadSnapshot GetLocalSnapshot() override { return state_; }
  proto::HistoryMark GetHistoryMark() override {
    proto::HistoryMark mark;
    mark.set_cluster_id("store");
    return mark;
  }
  Task<absl::StatusOr<bool>> FreezeIfLost(const proto::HistoryMark& /*mark*/) override {
    co_return false;
  }
  void NoteWitnessedMark(const proto::HistoryMark& /*mark*/) override {}
  std::optional<WriterInfo> GetWriter() const override {
    return WriterInfo{.term = term, .is_local = true};
  }
  bool IsReady() const override { return true; }

  uint64_t term = 1;

 private:
  std::shared_ptr<MemoryKeyValueStore> state_ = std::make_shared<MemoryKeyValueStore>();
};

class RootLinkTest : public testing::Test {
 protected:
  RootLinkTest() {
    metalog::EnsureClusterId(root_state_);
    metadata::InitializeGroups(root_state_, 2);
    for (TimePoint time; time < TimePoint() + 2 * kNodeSilenceTimeout; time += 1s)
      health_.AdvanceTime(1, time);
    proto::NodeLoad load;
    load.add_disks();
    health_.RecordHeartbeat(0, load);
    load.add_disks()->set_state(proto::DISK_FAILED);
    health_.RecordHeartbeat(1, load);

    server_.Register<proto::MetaRequest>(
        [this](proto::MetaRequest request) { return Handle(std::move(request)); });
    Address address{.host = "127.0.0.1"};
    address.port = server_.Listen(address).value();
    root_.emplace(loop_.executor(), tls_,
                  ClusterConfig{.metas = {{.name = "root", .address = address}}});
    link_.emplace(store_, /*group=*/1, /*group_count=*/2, *root_);
    link_->ProvideHealth(environment_);
  }

  Task<absl::StatusOr<proto::MetaResponse>> Handle(proto::MetaRequest envelope) {
    proto::MetaResponse response;
    response.set_cluster_unix_ms(GetUnixMilliseconds());
    response.set_protocol_version(kProtocolVersion);
    if (!metadata::IsMethod<proto::SyncGroupRequest>(envelope)) co_return response;
    const auto request = metadata::ParseRequestBody<proto::SyncGroupRequest>(envelope).value();
    CO_ASSIGN_OR_RETURN(
        const std::string body,
        metadata::RunTransaction(root_state_, {.now_unix_ms = GetUnixMilliseconds()}, envelope));
    const std::string liveness =
        publisher_.Publish(health_, kNodeCount, request.liveness_version(), Clock::now());
    response.set_body(body + liveness);
    co_return response;
  }

  // Returns, for each node, whether it counts as alive, its disk 1 as serving, and its writes.
  std::vector<std::string> DescribeHealth() const {
    std::vector<std::string> nodes;
    nodes.reserve(kNodeCount);
    for (NodeId node = 0; node < kNodeCount; ++node) {
      nodes.push_back(absl::StrCat(environment_.is_node_alive(node) ? "alive " : "",
                                   environment_.is_disk_serving(node, 1) ? "serving " : "",
                                   environment_.get_node_status(node).alive() ? "writes" : ""));
    }
    return nodes;
  }

  // A stall of this process can outlast the health that a sync has brought.
  std::vector<std::string> SyncAndDescribeHealth() {
    std::vector<std::string> nodes;
    for (int attempt = 0; attempt < 20; ++attempt) {
      ++store_.term;
      loop_.Run(link_->CatchUp()).IgnoreError();
      nodes = DescribeHealth();
      if (link_->IsCurrent()) break;
    }
    return nodes;
  }

  EventLoop loop_;
  TlsContext tls_ = CreateEphemeralTls();
  RpcServer server_{loop_.executor(), tls_};
  MemoryKeyValueStore root_state_;
  NodeHealthTable health_;
  LivenessPublisher publisher_;
  MemoryStore store_;
  std::optional<MetaClient> root_;
  std::optional<RootLink> link_;
  metadata::Environment environment_;
};

TEST_F(RootLinkTest, FollowsTheRootsFailureDetector) {
  EXPECT_THAT(SyncAndDescribeHealth(), ElementsAre("alive serving writes", "alive writes", ""));
  health_.RecordHeartbeat(2, {});
  EXPECT_EQ(SyncAndDescribeHealth().at(2), "alive serving writes");
  health_.AdvanceTime(/*term=*/2, {});
  EXPECT_THAT(SyncAndDescribeHealth(), ElementsAre("writes", "writes", "writes"));
}

TEST_F(RootLinkTest, StaleHealthAllowsWritesButNoReclaim) {
  const auto is_stale = ElementsAre("writes", "writes", "writes");
  EXPECT_THAT(DescribeHealth(), is_stale);
  ASSERT_EQ(SyncAndDescribeHealth().at(0), "alive serving writes");
  ++store_.term;
  EXPECT_THAT(DescribeHealth(), is_stale);
  ASSERT_EQ(SyncAndDescribeHealth().at(0), "alive serving writes");
  loop_.Run(Sleep(2s));
  EXPECT_THAT(DescribeHealth(), is_stale);
}

}  // namespace
}  // namespace stripeline
