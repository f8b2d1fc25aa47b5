#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "net/frame_channel.h"
#include "net/rpc.h"
#include "proto/rpc.pb.h"

namespace stripeline {
namespace {

constexpr Duration kConnectTimeout = 3s;
constexpr uint64_t kMaxQueuedBytesPerConnection = 256 * kMiB;
// Once a call that started this much later is answered, a call is waiting for its handler and not
// for the connection.
constexpr Duration kMaxReorderTime = 1s;

struct PendingCall {
  absl::StatusOr<ReceivedFrame> response;
  Event finished;
  TimePoint start_time = Clock::now();
};

// A connection and the calls that wait for its responses.
struct Connection {
  void Fail(const absl::Status& status) {
    has_failed = true;
    channel->Close();
    for (const auto& [call_id, call] : std::exchange(calls, {})) {
      call->response = absl::UnavailableError(status.message());
      call->finished.Set();
    }
  }

  // Returns when the timeout of `call` starts; see CallOptions::extends_timeout.
  TimePoint GetProgressTime(const PendingCall& call) const {
    if (newest_answered_start_time > call.start_time + kMaxReorderTime) return call.start_time;
    return std::max(call.start_time, channel->receive_time());
  }

  std::shared_ptr<FrameChannel> channel;
  absl::flat_hash_map<uint32_t, PendingCall*> calls;
  uint32_t next_call_id = 0;
  bool has_failed = false;
  TimePoint newest_answered_start_time;
};

Task<absl::Status> ReceiveResponses(Connection& connection, Address address,
                                    SocketOptions options) {
  CO_ASSIGN_OR_RETURN(Socket socket, co_await Connect(address, kConnectTimeout, options));
  CO_RETURN_IF_ERROR(
      co_await connection.channel->Open(std::move(socket), TlsSocket::Side::kClient, address));
  while (true) {
    CO_ASSIGN_OR_RETURN(ReceivedFrame frame, co_await connection.channel->Receive());
    if (auto call = connection.calls.extract(frame.call_id)) {
      connection.newest_answered_start_time =
          std::max(connection.newest_answered_start_time, call.mapped()->start_time);
      call.mapped()->response = std::move(frame);
      call.mapped()->finished.Set();
    }
  }
}

absl::Status DecodeError(const ReceivedFrame& frame) {
  proto::RpcError error;
  if (!error.ParseFromString(frame.message)) return absl::InternalError("malformed RPC error");
  absl::Status status(static_cast<absl::StatusCode>(frame.code), error.message());
  for (const auto& [type, payload] : error.payloads()) status.SetPayload(type, absl::Cord(payload));
  return status;
}

}  // namespace

struct RpcClient::State {
  std::shared_ptr<Connection> GetConnection(const Address& address, int lane) {
    std::shared_ptr<Connection>& connection = connections[address][lane];
    if (connection && !connection->has_failed) return connection;
    connection = std::make_shared<Connection>(std::make_shared<FrameChannel>(executor, tls));
    Spawn(executor, [connection, address, options = socket_options]() -> Task<void> {
      connection->Fail(co_await ReceiveResponses(*connection, address, options));
    });
    return connection;
  }

  Executor executor;
  TlsContext tls;
  SocketOptions socket_options;
  absl::flat_hash_map<Address, absl::flat_hash_map<int, std::shared_ptr<Connection>>> connections;
};

RpcClient::RpcClient(Executor executor, TlsContext tls, bool is_low_priority)
    : state_(std::make_unique<State>(std::move(executor), std::move(tls),
                                     SocketOptions{.is_low_priority = is_low_priority})) {}

RpcClient::~RpcClient() {
  for (const auto& [address, lanes] : state_->connections) Disconnect(address);
}

void RpcClient::Preconnect(const Address& address, int lane) {
  state_->GetConnection(address, lane);
}

TimePoint RpcClient::GetReceiveTime(const Address& address, int lane) const {
  const auto lanes = state_->connections.find(address);
  if (lanes == state_->connections.end()) return {};
  const auto connection = lanes->second.find(lane);
  return connection == lanes->second.end() ? TimePoint()
                                           : connection->second->channel->receive_time();
}

void RpcClient::Disconnect(const Address& address) {
  const auto lanes = state_->connections.find(address);
  if (lanes == state_->connections.end()) return;
  for (const auto& [lane, connection] : lanes->second) {
    connection->Fail(absl::UnavailableError("the connection was closed locally"));
  }
}

Task<absl::Status> RpcClient::Invoke(Address address, const google::protobuf::Message& request,
                                     google::protobuf::Message& response, CallOptions options) {
  const auto add_context = [&](const absl::Status& status) {
    return AddContext(status, request.GetDescriptor()->name() + " to " + address.ToString());
  };
  std::string message = request.SerializeAsString();
  const uint64_t payload_size = options.payload.size();
  if (const absl::Status status = CheckFrameSize(message.size(), payload_size); !status.ok()) {
    co_return add_context(status);
  }
  const std::shared_ptr<Connection> connection = state_->GetConnection(address, options.lane);
  if (connection->channel->queued_bytes() > kMaxQueuedBytesPerConnection) {
    co_return add_context(absl::UnavailableError("the connection's send queue is full"));
  }

  PendingCall call;
  const uint32_t call_id = connection->next_call_id++;
  connection->calls[call_id] = &call;
  const absl::Cleanup unregister = [&] { connection->calls.erase(call_id); };
  connection->channel->Send({.call_id = call_id,
                             .code = GetMethodId(*request.GetDescriptor()),
                             .message = std::move(message),
                             .payload = std::move(options.payload)});
  Duration timeout = options.timeout;
  while (!co_await call.finished.WaitFor(timeout)) {
    if (options.extends_timeout) {
      timeout = options.timeout - (Clock::now() - connection->GetProgressTime(call));
      if (timeout > Duration::zero()) continue;
    }
    connection->channel->Withdraw(call_id);
    co_return add_context(
        absl::DeadlineExceededError("no response within " + FormatDuration(options.timeout)));
  }

  if (!call.response.ok()) co_return add_context(call.response.status());
  if (call.response->code != 0) co_return DecodeError(*call.response);
  if (!response.ParseFromString(call.response->message)) {
    co_return add_context(absl::InternalError("malformed response"));
  }
  if (options.response_buffer != nullptr) {
    *options.response_buffer = std::move(call.response->payload);
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline
