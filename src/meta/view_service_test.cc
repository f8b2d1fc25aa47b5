#include "meta/view_service.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/units.h"
#include "base/version.h"
#include "client/cluster_view.h"
#include "client/meta_listings.h"
#include "metadata/recovery.h"
#include "metadata/state_machine.h"
#include "net/rpc.h"

namespace stripeline {
namespace {

using metadata::IsMethod;
using metadata::ParseRequestBody;

constexpr size_t kMemberCount = 3;
constexpr uint64_t kFreeBytes = 1000 * kGiB;

// What the members of a test share in place of the replicated log.
struct SharedState {
  std::shared_ptr<MemoryKeyValueStore> store = std::make_shared<MemoryKeyValueStore>();
  size_t writer_index = 0;
  uint64_t term = 1;
};

class FakeStore final : public ReplicatedStore {
 public:
  FakeStore(const SharedState& state, size_t index) : state_(state), index_(index) {}

  Task<absl::Status> Run() override { co_return absl::OkStatus(); }
  Task<absl::Status> Execute(TransactionFunction /*function*/,
                             TransactionOptions /*options*/) override {
    co_return absl::UnimplementedError("read-only");
  }
  Task<absl::StatusOr<ReadSnapshot>> GetLinearizableSnapshot() override { co_return state_.store; }
  ReadSnapshot GetLocalSnapshot() override { return state_.store; }
  proto::HistoryMark GetHistoryMark() override { return {}; }
  Task<absl::StatusOr<bool>> FreezeIfLost(const proto::HistoryMark& /*mark*/) override {
    co_return false;
  }
  void NoteWitnessedMark(const proto::HistoryMark& /*mark*/) override {}
  std::optional<WriterInfo> GetWriter() const override {
    return WriterInfo{.name = std::to_string(state_.writer_index),
                      .term = state_.term,
                      .is_local = state_.writer_index == index_};
  }
  bool IsReady() const override { return true; }

 private:
  const SharedState& state_;
  size_t index_;
};

// Real watchers poll three ViewServices over RPC.
class ViewServiceTest : public testing::Test {
 protected:
  struct Member {
    Member(ViewServiceTest& test, size_t index)
        : store(test.state_, index),
          views(
              store,
              [&test, index] {
                return test.state_.writer_index == index ? &test.health_ : nullptr;
              },
              [&test](proto::MetaRequest request) {
                return test.Handle(test.state_.writer_index, std::move(request));
              }),
          server(test.loop_.executor(), test.tls_) {}

    FakeStore store;
    ViewService views;
    RpcServer server;
    bool is_previous_release = false;
    size_t sent_bytes = 0;
  };

  ViewServiceTest() {
    for (size_t index = 0; index < kMemberCount; ++index) {
      RpcServer& server = members_.emplace_back(*this, index).server;
      server.Register<proto::MetaRequest>(
          [this, index](proto::MetaRequest request) { return Handle(index, std::move(request)); });
      Address address{.host = "127.0.0.1"};
      address.port = server.Listen(address).value();
      config_.metas.push_back({.name = std::to_string(index), .address = address});
    }
    meta_.emplace(loop_.executor(), tls_, config_);
    health_.AdvanceTime(state_.term, now_);
  }

  Task<absl::StatusOr<proto::MetaResponse>> Handle(size_t index, proto::MetaRequest request) {
    Member& member = members_[index];
    proto::MetaResponse response;
    response.set_cluster_unix_ms(GetUnixMilliseconds());
    response.set_protocol_version(kProtocolVersion);
    if (IsMethod<proto::GetNodeTableRequest>(request)) {
      if (member.is_previous_release) co_return absl::UnimplementedError("unknown method");
      const auto body = ParseRequestBody<proto::GetNodeTableRequest>(request).value();
      CO_ASSIGN_OR_RETURN(*response.mutable_body(), co_await member.views.GetNodeTable(body));
    } else if (index != state_.writer_index) {
      response.set_redirect(true);
      response.set_writer_name(std::to_string(state_.writer_index));
    } else if (IsMethod<proto::GetClusterViewRequest>(request)) {
      auto body = ParseRequestBody<proto::GetClusterViewRequest>(request).value();
      if (member.is_previous_release) body.clear_node_table();
      CO_ASSIGN_OR_RETURN(*response.mutable_body(), co_await member.views.GetClusterView(body));
    }
    member.sent_bytes += response.body().size();
    co_return response;
  }

  void ChangeStore(const std::function<void(KeyValueTransaction&)>& change) {
    auto next = std::make_shared<MemoryKeyValueStore>(*state_.store);
    BufferedTransaction transaction(*state_.store);
    change(transaction);
    transaction.CommitTo(*next);
    state_.store = next;
  }

  static void RunRequest(KeyValueTransaction& store, const google::protobuf::Message& request) {
    proto::MetaRequest envelope;
    envelope.set_method(request.GetDescriptor()->name());
    envelope.set_body(request.SerializeAsString());
    envelope.set_request_id(RawId::Generate().ToBytes());
    envelope.set_issued_at_unix_ms(GetUnixMilliseconds());
    const auto result =
        metadata::RunTransaction(store, {.now_unix_ms = GetUnixMilliseconds()}, envelope);
    EXPECT_TRUE(result.ok()) << result.status();
  }

  void AddNodes(int count) {
    ChangeStore([&](KeyValueTransaction& store) {
      for (int added = 0; added < count; ++added) {
        proto::RegisterNodeRequest request;
        proto::NodeDeclaration& declaration = *request.mutable_declaration();
        declaration.set_name(absl::StrCat("n", node_count_));
        declaration.set_rack_name(absl::StrCat("r", node_count_ / 10));
        declaration.set_host("localhost");
        declaration.set_link_bytes_per_second(1e8);
        declaration.set_uplink_bytes_per_second(1e8);
        declaration.set_link_share(0.3);
        request.add_disks()->set_path("/disk");
        request.mutable_disks(0)->set_disk_id(RawId::Generate().ToBytes());
        RunRequest(store, request);
        SendHeartbeat(node_count_++);
      }
    });
  }

  void SetDraining(NodeId node_id, bool is_draining) {
    proto::SetNodeModeRequest request;
    request.set_node_id(node_id);
    request.set_mode(is_draining ? proto::NODE_DRAINING : proto::NODE_ACTIVE);
    ChangeStore([&](KeyValueTransaction& store) { RunRequest(store, request); });
  }

  void SendHeartbeat(NodeId node_id, uint64_t free_bytes = kFreeBytes,
                     proto::DiskState state = proto::DISK_SERVING, size_t cause_bytes = 0) {
    proto::NodeLoad load;
    load.set_free_bytes(free_bytes);
    load.set_customer_out_bytes_per_second(static_cast<double>(free_bytes));
    proto::DiskLoad& disk = *load.add_disks();
    disk.set_state(state);
    disk.set_free_bytes(free_bytes);
    disk.set_cause(std::string(cause_bytes, 'x'));
    health_.RecordHeartbeat(node_id, load);
  }

  void AdvanceOneSecond() { health_.AdvanceTime(state_.term, now_ += 1s); }

  void ChangeWriter(size_t index) {
    state_.writer_index = index;
    health_.AdvanceTime(++state_.term, now_);
  }

  ClusterViewWatcher MakeWatcher(proto::ViewPrecision precision) {
    return {loop_.executor(), *meta_, precision};
  }

  // Returns the bytes that all members have sent for it.
  size_t Refresh(ClusterViewWatcher& watcher) {
    for (Member& member : members_) member.sent_bytes = 0;
    const absl::Status status = loop_.Run(watcher.Refresh(2min));
    EXPECT_TRUE(status.ok()) << status;
    size_t bytes = 0;
    for (const Member& member : members_) bytes += member.sent_bytes;
    return bytes;
  }

  // Compares with the view that a client of the previous release gets.
  void ExpectCurrentView(ClusterViewWatcher& watcher, bool is_exact) {
    const proto::ClusterView expected = loop_.Run(FetchClusterView(*meta_, {}, 2min)).value();
    const std::shared_ptr<const ClusterSnapshot> snapshot = watcher.GetSnapshot();
    ASSERT_EQ(snapshot->topology().node_count(), expected.nodes_size());
    EXPECT_EQ(snapshot->topology().rack_count(), expected.racks_size());
    EXPECT_EQ(snapshot->cluster().DebugString(), expected.cluster().DebugString());
    const Topology topology = BuildTopology(expected).value();
    for (int node = 0; node < expected.nodes_size(); ++node) {
      SCOPED_TRACE(node);
      proto::NodeStatus status = expected.statuses(node);
      if (status.alive()) status.clear_silent_ms();
      ASSERT_EQ(snapshot->node(node).SerializeAsString(), expected.nodes(node).SerializeAsString());
      ASSERT_EQ(snapshot->status(node).alive(), status.alive());
      if (is_exact) ASSERT_EQ(snapshot->status(node).DebugString(), status.DebugString());
      const NodeState& state = snapshot->topology().node_state(node);
      ASSERT_EQ(state.draining, topology.node_state(node).draining);
      ASSERT_EQ(state.unavailable_disks, topology.node_state(node).unavailable_disks);
      const auto free_bytes = static_cast<double>(topology.node_state(node).free_bytes);
      ASSERT_NEAR(static_cast<double>(state.free_bytes), free_bytes, free_bytes / 16);
    }
  }

  EventLoop loop_;
  TlsContext tls_ = CreateEphemeralTls();
  SharedState state_;
  NodeHealthTable health_;
  TimePoint now_;
  NodeId node_count_ = 0;
  ClusterConfig config_;
  std::deque<Member> members_;
  std::optional<MetaClient> meta_;
};

TEST_F(ViewServiceTest, WatchersFollowRandomChangesAndFailovers) {
  std::mt19937_64 random(1);
  ClusterViewWatcher exact = MakeWatcher(proto::VIEW_EXACT);
  ClusterViewWatcher summary = MakeWatcher(proto::VIEW_SUMMARY);
  ClusterViewWatcher infrequent = MakeWatcher(proto::VIEW_SUMMARY);
  Refresh(summary);
  AddNodes(60);
  for (int step = 0; step < 100 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    const bool is_failover = random() % 10 == 0;
    if (is_failover) ChangeWriter(random() % kMemberCount);
    if (random() % 4 == 0) AddNodes(1);
    if (random() % 2 == 0) SetDraining(random() % node_count_, random() % 2 == 0);
    AdvanceOneSecond();
    for (NodeId node = 0; node < node_count_; ++node) {
      if (!is_failover && random() % 2 == 0) continue;
      SendHeartbeat(node, kFreeBytes - (random() % (kFreeBytes / 8)),
                    random() % 8 == 0 ? proto::DISK_FAILED : proto::DISK_SERVING, random() % 2);
    }
    for (ClusterViewWatcher* watcher : {&exact, &summary, &infrequent}) {
      if (watcher == &infrequent && step % 7 != 0) continue;
      Refresh(*watcher);
      ExpectCurrentView(*watcher, watcher == &exact);
    }
  }
}

TEST_F(ViewServiceTest, SummaryCostsNothingWhileLoadsChangeInsignificantly) {
  AddNodes(500);
  ClusterViewWatcher watcher = MakeWatcher(proto::VIEW_SUMMARY);
  Refresh(watcher);
  const auto snapshot = watcher.GetSnapshot();
  for (NodeId node = 0; node < node_count_; ++node) SendHeartbeat(node, kFreeBytes - kGiB);
  EXPECT_LT(Refresh(watcher), 32);
  EXPECT_EQ(watcher.GetSnapshot(), snapshot);

  SetDraining(7, true);
  EXPECT_LT(Refresh(watcher), 500);
  EXPECT_TRUE(watcher.GetSnapshot()->topology().node_state(7).draining);
  EXPECT_FALSE(snapshot->topology().node_state(7).draining);
  EXPECT_EQ(&watcher.GetSnapshot()->node(8), &snapshot->node(8));
}

TEST_F(ViewServiceTest, WriterSendsALargeSummaryOnlyOnceToEachMember) {
  AddNodes(1000);
  for (NodeId node = 0; node < node_count_; ++node) {
    SendHeartbeat(node, kFreeBytes, proto::DISK_FAILED, 2000);
  }
  size_t table_bytes = 0;
  size_t writer_bytes = 0;
  for (int count = 0; count < 10; ++count) {
    ClusterViewWatcher watcher = MakeWatcher(proto::VIEW_SUMMARY);
    table_bytes = Refresh(watcher);
    writer_bytes += members_[0].sent_bytes;
    if (count == 0) ExpectCurrentView(watcher, /*is_exact=*/false);
  }
  EXPECT_GT(table_bytes, kMiB);
  EXPECT_LT(writer_bytes, 5 * table_bytes);

  ClusterViewWatcher exact = MakeWatcher(proto::VIEW_EXACT);
  Refresh(exact);
  ExpectCurrentView(exact, /*is_exact=*/true);
}

TEST_F(ViewServiceTest, FailoverKeepsRecordsAndKnownStatuses) {
  AddNodes(200);
  for (int second = 0; second < 3; ++second) AdvanceOneSecond();
  SendHeartbeat(1);
  ClusterViewWatcher watcher = MakeWatcher(proto::VIEW_SUMMARY);
  Refresh(watcher);
  const auto snapshot = watcher.GetSnapshot();
  ChangeWriter(1);
  Refresh(watcher);
  EXPECT_EQ(watcher.view().writer_name(), "1");
  EXPECT_EQ(&watcher.GetSnapshot()->node(0), &snapshot->node(0));
  EXPECT_FALSE(watcher.status(0).alive());
  EXPECT_EQ(watcher.status(1).load().free_bytes(), kFreeBytes);

  for (int second = 0; second < 3; ++second) AdvanceOneSecond();
  Refresh(watcher);
  EXPECT_FALSE(watcher.status(1).alive());
}

TEST_F(ViewServiceTest, RecoveryRemovesNodesOrInvalidatesTheWatcher) {
  AddNodes(5);
  const auto backup = state_.store;
  AddNodes(20);
  ClusterViewWatcher watcher = MakeWatcher(proto::VIEW_SUMMARY);
  ClusterViewWatcher strict = MakeWatcher(proto::VIEW_EXACT);
  strict.InvalidateOnRecovery();
  Refresh(watcher);
  Refresh(strict);

  state_.store = backup;
  ChangeStore(
      [](KeyValueTransaction& store) { BeginRecovery(store, RawId::Generate().ToBytes()); });
  Refresh(watcher);
  ExpectCurrentView(watcher, /*is_exact=*/false);
  EXPECT_EQ(watcher.topology().node_count(), 5);
  EXPECT_TRUE(absl::IsAborted(loop_.Run(strict.Refresh(2min))));
  EXPECT_EQ(strict.topology().node_count(), 25);
}

TEST_F(ViewServiceTest, WatcherWorksWithMembersOfThePreviousRelease) {
  AddNodes(200);
  members_[1].is_previous_release = members_[2].is_previous_release = true;
  ClusterViewWatcher watcher = MakeWatcher(proto::VIEW_SUMMARY);
  for (const size_t writer_index : {0, 1, 1, 0}) {
    ChangeWriter(writer_index);
    for (NodeId node = 0; node < node_count_; ++node) SendHeartbeat(node, kGiB * state_.term);
    AddNodes(1);
    Refresh(watcher);
    ExpectCurrentView(watcher, /*is_exact=*/false);
  }
}

}  // namespace
}  // namespace stripeline
