#include "net/rpc.h"

#include <gmock/gmock.h>
#include <google/protobuf/empty.pb.h>
#include <google/protobuf/wrappers.pb.h>
#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <numeric>
#include <optional>
#include <thread>

#include "net/frame_channel.h"
#include "net/threaded_rpc_client.h"

namespace stripeline {
namespace {

using google::protobuf::BytesValue;
using google::protobuf::Empty;
using google::protobuf::Int32Value;
using google::protobuf::StringValue;
using testing::HasSubstr;

BytesValue MakeBytes(std::string bytes) {
  BytesValue value;
  value.set_value(std::move(bytes));
  return value;
}

class RpcTest : public testing::Test {
 protected:
  void SetUp() override { StartServer(); }

  // BytesValue is echoed with its payload, Empty waits for `release_` and StringValue fails.
  void StartServer() {
    server_ = std::make_unique<RpcServer>(loop_.executor(), tls_);
    server_->Register<BytesValue>(
        [](BytesValue request, ServerCall& call) -> Task<absl::StatusOr<BytesValue>> {
          call.response_payload = std::move(call.request_payload);
          co_return request;
        });
    server_->Register<Empty>([this](Empty request) -> Task<absl::StatusOr<Empty>> {
      co_await release_.Wait();
      co_return request;
    });
    server_->Register<StringValue>([](StringValue) -> Task<absl::StatusOr<Empty>> {
      absl::Status status = absl::NotFoundError("no such piece");
      status.SetPayload("hint", absl::Cord("meta3"));
      co_return status;
    });
    address_.port = server_->Listen(address_).value();
  }

  Task<absl::StatusOr<BytesValue>> CallEcho(std::string bytes, CallOptions options = {}) {
    options.timeout = 60s;
    return client_.Call<BytesValue>(address_, MakeBytes(std::move(bytes)), std::move(options));
  }

  Task<std::shared_ptr<FrameChannel>> OpenRawChannel() {
    auto channel = std::make_shared<FrameChannel>(loop_.executor(), tls_);
    Socket socket = (co_await Connect(address_, 60s)).value();
    EXPECT_TRUE((co_await channel->Open(std::move(socket), TlsSocket::Side::kClient)).ok());
    co_return channel;
  }

  EventLoop loop_;
  TlsContext tls_ = CreateEphemeralTls();
  Address address_{.host = "127.0.0.1"};
  Event release_;
  std::unique_ptr<RpcServer> server_;
  RpcClient client_{loop_.executor(), tls_};
};

TEST_F(RpcTest, ConcurrentCallsKeepTheirOwnMessagesAndPayloads) {
  const std::vector<size_t> sizes = {0, 1, 16367, 16368, 16384, 100'000, kMaxRpcPayloadBytes, 5};
  std::vector<ByteBuffer> payloads(sizes.size());
  std::vector<Task<absl::StatusOr<BytesValue>>> calls;
  calls.reserve(sizes.size());
  for (size_t index = 0; index < sizes.size(); ++index) {
    calls.push_back(CallEcho(
        std::string(index * 5000, 'm'),
        {.payload = std::string(sizes[index], 'a' + index), .response_buffer = &payloads[index]}));
  }
  const auto responses = loop_.Run(WhenAll(std::move(calls)));
  for (size_t index = 0; index < sizes.size(); ++index) {
    ASSERT_TRUE(responses[index].ok()) << responses[index].status();
    EXPECT_EQ(responses[index]->value(), std::string(index * 5000, 'm'));
    EXPECT_TRUE(payloads[index].view() == std::string(sizes[index], 'a' + index));
  }
}

TEST_F(RpcTest, AnExtendedTimeoutEndsAlthoughLaterCallsAreAnswered) {
  EXPECT_EQ(client_.GetReceiveTime(address_), TimePoint());
  std::optional<absl::Status> status;
  Spawn(loop_.executor(), [&]() -> Task<void> {
    const CallOptions options{.timeout = 200ms, .extends_timeout = true};
    status = (co_await client_.Call<Empty>(address_, Empty(), options)).status();
  });
  const TimePoint start_time = Clock::now();
  do {
    ASSERT_TRUE(loop_.Run(CallEcho("bytes")).ok());
    loop_.Run(Sleep(1ms));
  } while (!status);
  EXPECT_TRUE(absl::IsDeadlineExceeded(*status)) << *status;
  EXPECT_GT(client_.GetReceiveTime(address_), start_time);
}

TEST_F(RpcTest, FurtherLoopsRunOnlyThreadSafeMethodsAndKeepTheOrderOfTheOthers) {
  EventLoop other_loop;
  Event is_stopping;
  std::jthread thread([&] { other_loop.Run(is_stopping.Wait()); });
  const std::thread::id own_thread = std::this_thread::get_id();
  server_ = std::make_unique<RpcServer>(loop_.executor(), tls_);
  server_->AddEventLoops({other_loop.executor()});
  server_->Register<Empty>([own_thread](Empty) -> Task<absl::StatusOr<BytesValue>> {
    co_return MakeBytes(std::this_thread::get_id() == own_thread ? "own" : "other");
  });
  server_->AllowAnyThread<Empty>();
  std::vector<int> arrivals;
  server_->Register<Int32Value>([&](Int32Value request) -> Task<absl::StatusOr<Empty>> {
    EXPECT_EQ(std::this_thread::get_id(), own_thread);
    arrivals.push_back(request.value());
    co_return Empty();
  });
  address_.port = server_->Listen({.host = address_.host}).value();
  for (const int lane : {0, 1}) {
    const auto response =
        loop_.Run(client_.Call<BytesValue>(address_, Empty(), {.timeout = 60s, .lane = lane}));
    EXPECT_EQ(response.value().value(), lane == 0 ? "own" : "other");
  }
  std::vector<int> numbers(1000);
  std::iota(numbers.begin(), numbers.end(), 0);
  std::vector<Task<absl::StatusOr<Empty>>> calls;
  for (const int number : numbers) {
    Int32Value request;
    request.set_value(number);
    calls.push_back(client_.Call<Empty>(address_, request, {.timeout = 60s, .lane = 1}));
  }
  for (const auto& response : loop_.Run(WhenAll(std::move(calls)))) EXPECT_TRUE(response.ok());
  EXPECT_EQ(arrivals, numbers);
  server_.reset();
  asio::post(other_loop.executor(), [&] { is_stopping.Set(); });
}

TEST_F(RpcTest, CallReachesOnlyTheNamedPeer) {
  address_.name = "r0n0";
  const absl::Status status = loop_.Run(CallEcho("request")).status();
  EXPECT_TRUE(absl::IsUnavailable(status));
  EXPECT_NE(status.message().find("expected=r0n0 actual=ephemeral"), std::string::npos) << status;
  address_.name = kEphemeralIdentity;
  EXPECT_TRUE(loop_.Run(CallEcho("request")).ok());
}

TEST_F(RpcTest, ErrorKeepsCodeMessageAndPayload) {
  const absl::Status status = loop_.Run(client_.Call<Empty>(address_, StringValue())).status();
  EXPECT_TRUE(absl::IsNotFound(status));
  EXPECT_EQ(status.message(), "no such piece");
  EXPECT_EQ(status.GetPayload("hint"), absl::Cord("meta3"));
}

TEST_F(RpcTest, StalledCallTimesOutAndDoesNotBlockOthers) {
  const auto stalled = loop_.Run(client_.Call<Empty>(address_, Empty(), {.timeout = 100ms}));
  EXPECT_TRUE(absl::IsDeadlineExceeded(stalled.status()));
  EXPECT_EQ(loop_.Run(CallEcho("first"))->value(), "first");
  release_.Set();
  EXPECT_EQ(loop_.Run(CallEcho("second"))->value(), "second");
}

TEST_F(RpcTest, ClientReconnectsAfterServerRestart) {
  ASSERT_TRUE(loop_.Run(CallEcho("before")).ok());
  server_.reset();
  EXPECT_TRUE(absl::IsUnavailable(loop_.Run(CallEcho("down")).status()));
  StartServer();
  EXPECT_EQ(loop_.Run(CallEcho("after"))->value(), "after");
}

TEST_F(RpcTest, PeerFromAnotherCertificateAuthorityIsRefused) {
  RpcClient foreign_client(loop_.executor(), CreateEphemeralTls());
  const auto response = loop_.Run(foreign_client.Call<BytesValue>(address_, MakeBytes("x")));
  EXPECT_THAT(response.status().ToString(), HasSubstr("certificate verify failed"));
}

TEST_F(RpcTest, ClientWithoutCertificateIsRefused) {
  tls_ = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  RpcClient anonymous_client(loop_.executor(), tls_);
  const auto response = loop_.Run(anonymous_client.Call<BytesValue>(address_, MakeBytes("x")));
  EXPECT_TRUE(absl::IsUnavailable(response.status())) << response.status();
}

TEST_F(RpcTest, StorageNodeCallsOnlyTheMethodsOpenedToIt) {
  tls_ = CreateEphemeralTls(/*privileges=*/{});
  address_.port = 0;
  StartServer();
  server_->AllowStorageNodes<BytesValue>();
  RpcClient node_client(loop_.executor(), tls_);
  const CallOptions options{.timeout = 60s};
  EXPECT_TRUE(loop_.Run(node_client.Call<BytesValue>(address_, MakeBytes("x"), options)).ok());
  const auto response = loop_.Run(node_client.Call<Empty>(address_, StringValue(), options));
  EXPECT_TRUE(absl::IsPermissionDenied(response.status())) << response.status();
  EXPECT_THAT(response.status().ToString(), HasSubstr("certificate of ephemeral"));
}

TEST_F(RpcTest, OversizedRequestIsRefusedBeforeSending) {
  const auto response = loop_.Run(CallEcho(std::string(kMaxRpcMessageBytes, 'x')));
  EXPECT_THAT(response.status().ToString(), HasSubstr("too large"));
}

TEST_F(RpcTest, MalformedFramesGetErrorsAndServerKeepsServing) {
  const auto channel = loop_.Run(OpenRawChannel());
  channel->Send({.call_id = 1, .code = 12345});
  EXPECT_THAT(loop_.Run(channel->Receive())->message, HasSubstr("unknown method_id"));
  channel->Send({.call_id = 2, .code = GetMethodId(*BytesValue::descriptor()), .message = "\xff"});
  EXPECT_THAT(loop_.Run(channel->Receive())->message, HasSubstr("malformed BytesValue"));
  channel->Send({.call_id = 3, .message = std::string(kMaxRpcMessageBytes + 1, 'x')});
  EXPECT_FALSE(loop_.Run(channel->Receive()).ok());
  EXPECT_EQ(loop_.Run(CallEcho("alive"))->value(), "alive");
}

Task<absl::Status> CallThreaded(ThreadedRpcClient& client, Address address,
                                const google::protobuf::Message& request,
                                google::protobuf::Message& response) {
  absl::Status result;
  Event has_result;
  client.StartCall(std::move(address), request, response, 60s, [&](absl::Status status) {
    result = std::move(status);
    has_result.Set();
  });
  co_await has_result.Wait();
  co_return result;
}

TEST_F(RpcTest, ThreadedCallsArriveInOrderAndResumeOnTheCallingThread) {
  std::vector<int> received;
  server_->Register<Int32Value>([&](Int32Value request) -> Task<absl::StatusOr<Int32Value>> {
    received.push_back(request.value());
    co_return request;
  });
  ThreadedRpcClient client(loop_.executor(), tls_, 2);
  const std::thread::id calling_thread = std::this_thread::get_id();
  const auto call = [&](int value) -> Task<int> {
    Int32Value request;
    Int32Value response;
    request.set_value(value);
    EXPECT_TRUE((co_await CallThreaded(client, address_, request, response)).ok());
    EXPECT_EQ(std::this_thread::get_id(), calling_thread);
    co_return response.value();
  };
  std::vector<int> expected(1000);
  std::iota(expected.begin(), expected.end(), 1);
  std::vector<Task<int>> calls;
  std::ranges::transform(expected, std::back_inserter(calls), std::ref(call));

  EXPECT_EQ(loop_.Run(WhenAll(std::move(calls))), expected);
  EXPECT_EQ(received, expected);
}

TEST_F(RpcTest, ThreadedDisconnectFailsEarlierCallsOnly) {
  ThreadedRpcClient client(loop_.executor(), tls_, 2);
  const Empty request;
  Empty response;
  const auto call = [&] { return CallThreaded(client, address_, request, response); };
  const auto call_and_disconnect = [&]() -> Task<absl::Status> {
    // Runs once the call has suspended.
    Spawn(loop_.executor(), [&]() -> Task<void> { co_return client.Disconnect(address_); });
    co_return co_await call();
  };
  EXPECT_TRUE(absl::IsUnavailable(loop_.Run(call_and_disconnect())));
  release_.Set();
  EXPECT_TRUE(loop_.Run(call()).ok());
}

}  // namespace
}  // namespace stripeline
