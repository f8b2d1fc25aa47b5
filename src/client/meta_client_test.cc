#include "client/meta_client.h"

#include <absl/strings/match.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <set>

#include "net/async.h"
#include "net/rpc.h"
#include "proto/meta_forwarding.pb.h"

namespace stripeline {
namespace {

constexpr size_t kMemberCount = 3;
constexpr Duration kLongTimeout = 2min;

// Members that answer every query, and transactions if they are the writer.
class MetaClientTest : public testing::Test {
 protected:
  struct Member {
    std::unique_ptr<RpcServer> server;
    bool is_paused = false;
    Duration delay{};
    uint32_t protocol_version = kProtocolVersion;
    absl::Status error;
    std::vector<proto::MetaRequest> requests;
  };

  MetaClientTest() {
    SynchronizeClusterTime(GetUnixMilliseconds(), Clock::now());
    for (size_t index = 0; index < kMemberCount; ++index) {
      std::unique_ptr<RpcServer>& server = members_[index].server;
      server = std::make_unique<RpcServer>(loop_.executor(), tls_);
      server->Register<proto::MetaRequest>(
          [this, index](proto::MetaRequest request) { return Handle(index, std::move(request)); });
      Address address{.host = "127.0.0.1"};
      address.port = server->Listen(address).value();
      config_.metas.push_back({.name = std::to_string(index), .address = address});
    }
    client_ = std::make_unique<MetaClient>(loop_.executor(), tls_, config_);
  }

  Task<absl::StatusOr<proto::MetaResponse>> Handle(size_t index, proto::MetaRequest request) {
    Member& member = members_[index];
    member.requests.push_back(request);
    if (member.is_paused) co_await Sleep(1h);
    if (member.delay > Duration::zero()) co_await Sleep(member.delay);
    if (!member.error.ok()) co_return member.error;
    proto::MetaResponse response;
    response.set_cluster_unix_ms(GetUnixMilliseconds());
    response.set_protocol_version(member.protocol_version);
    response.set_redirect(!request.request_id().empty() && index != writer_);
    response.set_writer_name(std::to_string(writer_));
    if (!request.request_id().empty()) response.mutable_mark()->set_index(++log_index_);
    co_return response;
  }

  absl::Status RunTransaction(Duration timeout = kLongTimeout) {
    return loop_.Run(client_->Call(proto::OpenWriteRequest(), timeout)).status();
  }

  absl::Status RunQuery() {
    return loop_.Run(client_->Call(proto::LookupObjectRequest(), kLongTimeout)).status();
  }

  EventLoop loop_;
  TlsContext tls_ = CreateEphemeralTls();
  std::array<Member, kMemberCount> members_;
  ClusterConfig config_;
  size_t writer_ = 1;
  uint64_t log_index_ = 0;
  std::unique_ptr<MetaClient> client_;
};

TEST_F(MetaClientTest, RepeatsOneRequestIdOnTheSuccessorOfAPausedWriter) {
  ASSERT_TRUE(RunTransaction().ok());
  members_[1].is_paused = true;
  writer_ = 2;
  ASSERT_TRUE(RunTransaction().ok());
  std::set<std::string> request_ids;
  for (const Member& member : members_) {
    for (const proto::MetaRequest& request : member.requests) {
      if (request.method() == "OpenWriteRequest") request_ids.insert(request.request_id());
    }
  }
  EXPECT_EQ(request_ids.size(), 2);
}

TEST_F(MetaClientTest, QueriesAreSpreadAndBypassAPausedAndADeadMember) {
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(RunQuery().ok());
  for (const Member& member : members_) EXPECT_FALSE(member.requests.empty());

  members_[0].is_paused = true;
  members_[1].server.reset();
  for (int count = 0; count < 30; ++count) ASSERT_TRUE(RunQuery().ok());
}

TEST_F(MetaClientTest, AMemberThatAnswersSlowlyMissesTurns) {
  members_[0].delay = 200ms;
  // Each pause lets the slow member answer, after which it is not suspect. In rotation it would
  // then get one of any three queries.
  bool has_missed_turn = false;
  for (int round = 0; round < 50 && !has_missed_turn; ++round) {
    const size_t previous_count = members_[0].requests.size();
    for (size_t count = 0; count < kMemberCount; ++count) ASSERT_TRUE(RunQuery().ok());
    loop_.Run(Sleep(2 * members_[0].delay));
    has_missed_turn = members_[0].requests.size() == previous_count;
  }
  EXPECT_TRUE(has_missed_turn);
}

TEST_F(MetaClientTest, QueriesBypassMembersOfAnEarlierVersion) {
  members_[0].error = members_[1].error = absl::UnimplementedError("unknown metadata method");
  for (int count = 0; count < 6; ++count) ASSERT_TRUE(RunQuery().ok());
  // Callers repeat a request that has timed out.
  EXPECT_TRUE(absl::IsDeadlineExceeded(RunTransaction(200ms)));
}

TEST_F(MetaClientTest, RefusesMembersOlderThanThePreviousRelease) {
  for (Member& member : members_) member.protocol_version = 0;
  const absl::Status status = RunQuery();
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_TRUE(absl::StrContains(status.message(), "runs 0.2.0 or earlier"));

  for (Member& member : members_) {
    member.server->Register<proto::ForwardToWriterRequest>(
        [](proto::ForwardToWriterRequest) -> Task<absl::StatusOr<proto::MetaResponse>> {
          co_return absl::InvalidArgumentError("cannot forward a query");
        });
  }
  EXPECT_TRUE(RunQuery().ok());
  EXPECT_TRUE(RunTransaction().ok());
}

TEST_F(MetaClientTest, ScanUsesTheWriterIfNoOtherMemberKnowsItsMethod) {
  ASSERT_TRUE(RunTransaction().ok());
  members_[0].error = members_[2].error = absl::UnimplementedError("unknown metadata method");
  EXPECT_TRUE(loop_.Run(client_->Call(proto::ListObjectsRequest(), 20s)).ok());
}

TEST_F(MetaClientTest, SendsTheMarkThatASharingClientHasReceived) {
  MetaClient other(loop_.executor(), tls_, config_);
  other.ShareKnownMark(*client_);
  ASSERT_TRUE(loop_.Run(other.Call(proto::OpenWriteRequest(), kLongTimeout)).ok());
  const uint64_t received_index = other.known_mark().index();
  ASSERT_GT(received_index, 0);
  ASSERT_TRUE(loop_.Run(client_->Call(proto::AbortWriteRequest(), kLongTimeout)).ok());
  EXPECT_EQ(members_[writer_].requests.back().known_mark().index(), received_index);
}

TEST_F(MetaClientTest, ARefusalIsFinalAndAnOutageEndsInATimeout) {
  members_[1].error = absl::AbortedError("the write was aborted");
  EXPECT_EQ(RunTransaction(), members_[1].error);

  for (Member& member : members_) member.error = absl::UnavailableError("no quorum");
  const absl::Status status = RunTransaction(200ms);
  EXPECT_TRUE(absl::IsDeadlineExceeded(status));
  EXPECT_THAT(status.ToString(), testing::HasSubstr("OpenWriteRequest"));
}

}  // namespace
}  // namespace stripeline
