#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <spdlog/spdlog.h>

#include "net/frame_channel.h"
#include "net/rpc.h"
#include "proto/rpc.pb.h"

namespace stripeline {
namespace {

// A connection stops reading while its unanswered requests hold this many bytes. The charge per
// request bounds their count at 16,384.
constexpr uint64_t kMaxRequestBytesPerConnection = 64 * kMiB;
constexpr uint64_t kOverheadBytesPerRequest = 4 * kKiB;
// It also stops while its client leaves this many bytes of responses unread.
constexpr uint64_t kMaxResponseBytesPerConnection = 32 * kMiB;
// What handlers may reserve for the responses of one connection.
constexpr uint64_t kReservableResponseBytes = 4 * kMiB;
// A connection that has read a request payload stops while handlers hold this many bytes of them.
constexpr uint64_t kMaxRequestPayloadBytesPerServer = 32 * kMiB;
constexpr Duration kBacklogPollInterval = 5ms;

std::string EncodeError(const absl::Status& status) {
  proto::RpcError error;
  error.set_message(std::string(status.message()));
  status.ForEachPayload([&](absl::string_view type, const absl::Cord& payload) {
    (*error.mutable_payloads())[std::string(type)] = std::string(payload);
  });
  return error.SerializeAsString();
}

}  // namespace

struct RpcServer::State : std::enable_shared_from_this<State> {
  Task<absl::StatusOr<std::string>> RunMethod(ReceivedFrame& request, ServerCall& call) {
    if (peer_filter) CO_RETURN_IF_ERROR(peer_filter(*call.peer));
    const auto method = methods.find(request.code);
    if (method == methods.end()) {
      co_return absl::UnimplementedError(absl::StrFormat("unknown method_id=%#x", request.code));
    }
    if (!call.peer->has_control_privilege && !storage_node_methods.contains(request.code)) {
      co_return absl::PermissionDeniedError(
          absl::StrFormat("method_id=%#x needs %s, which the certificate of %s lacks", request.code,
                          kControlPrivilege, call.peer->name));
    }
    CO_ASSIGN_OR_RETURN(std::string message,
                        co_await method->second(std::move(request.message), call));
    CO_RETURN_IF_ERROR(CheckFrameSize(message.size(), call.response_payload.size()));
    co_return message;
  }

  static Task<void> Answer(std::shared_ptr<State> state, std::shared_ptr<FrameChannel> channel,
                           ReceivedFrame request, ServerCall call, Semaphore::Permit permit,
                           Semaphore::Permit /*payload_permit*/) {
    absl::StatusOr<std::string> message = co_await state->RunMethod(request, call);
    OutgoingFrame response{.call_id = request.call_id,
                           .code = static_cast<uint32_t>(message.status().code()),
                           .permit = std::move(permit),
                           .payload_permit = std::move(call.response_permit)};
    if (message.ok()) response.payload = std::move(call.response_payload);
    response.message = message.ok() ? *std::move(message) : EncodeError(message.status());
    channel->Send(std::move(response));
  }

  Task<absl::Status> ReceiveRequests(std::shared_ptr<FrameChannel> channel, Socket socket) {
    CO_RETURN_IF_ERROR(co_await channel->Open(std::move(socket), TlsSocket::Side::kServer));
    const auto peer = std::make_shared<const PeerIdentity>(channel->GetPeerIdentity());
    Semaphore request_bytes(kMaxRequestBytesPerConnection);
    const auto response_bytes = std::make_shared<Semaphore>(kReservableResponseBytes);
    while (true) {
      while (channel->queued_bytes() > kMaxResponseBytesPerConnection) {
        co_await Sleep(kBacklogPollInterval);
      }
      CO_ASSIGN_OR_RETURN(ReceivedFrame request, co_await channel->Receive());
      Semaphore::Permit permit = co_await request_bytes.Acquire(
          kOverheadBytesPerRequest + request.message.size() + request.payload.size());
      Semaphore::Permit payload_permit;
      if (!request.payload.empty()) {
        payload_permit = co_await request_payload_bytes.Acquire(request.payload.size());
      }
      if (is_closed) co_return absl::OkStatus();
      ServerCall call{.peer = peer,
                      .request_payload = std::move(request.payload),
                      .connection_response_bytes = response_bytes};
      Spawn(executor, Answer(shared_from_this(), channel, std::move(request), std::move(call),
                             std::move(permit), std::move(payload_permit)));
    }
  }

  static Task<void> Serve(std::shared_ptr<State> state, int receive_window_bytes, Socket socket) {
    if (state->is_closed) co_return;
    const auto channel =
        std::make_shared<FrameChannel>(state->executor, state->tls, receive_window_bytes);
    state->channels.insert(channel);
    const absl::Status status = co_await state->ReceiveRequests(channel, std::move(socket));
    if (absl::IsInvalidArgument(status)) {
      spdlog::warn("closing an RPC connection: {}", ToStd(status.message()));
    }
    channel->Close();
    state->channels.erase(channel);
  }

  Executor executor;
  TlsContext tls;
  SocketOptions socket_options;
  absl::node_hash_map<uint32_t, Method> methods;
  absl::flat_hash_set<uint32_t> storage_node_methods;
  std::function<absl::Status(const PeerIdentity&)> peer_filter;
  std::vector<std::shared_ptr<Acceptor>> acceptors;
  absl::flat_hash_set<std::shared_ptr<FrameChannel>> channels;
  Semaphore request_payload_bytes{kMaxRequestPayloadBytesPerServer};
  bool is_closed = false;
};

RpcServer::RpcServer(Executor executor, TlsContext tls, bool is_low_priority)
    : state_(std::make_shared<State>()) {
  state_->executor = std::move(executor);
  state_->tls = std::move(tls);
  state_->socket_options.is_low_priority = is_low_priority;
}

RpcServer::~RpcServer() {
  state_->is_closed = true;
  boost::system::error_code ignored;
  for (const auto& acceptor : state_->acceptors) std::ignore = acceptor->close(ignored);
  for (const auto& channel : state_->channels) channel->Close();
}

absl::Status RpcServer::MakeParseError(const google::protobuf::Descriptor& type) {
  return absl::InvalidArgumentError("malformed " + type.name());
}

void RpcServer::RegisterMethod(const google::protobuf::Descriptor& request_type, Method method) {
  STRIPELINE_CHECK(state_->methods.emplace(GetMethodId(request_type), std::move(method)).second);
}

void RpcServer::AllowStorageNodes(const google::protobuf::Descriptor& request_type) {
  state_->storage_node_methods.insert(GetMethodId(request_type));
}

void RpcServer::SetPeerFilter(std::function<absl::Status(const PeerIdentity&)> filter) {
  state_->peer_filter = std::move(filter);
}

Task<void> RpcServer::ServeConnection(Socket socket) {
  return State::Serve(state_, /*receive_window_bytes=*/0, std::move(socket));
}

absl::StatusOr<uint16_t> RpcServer::Listen(const Address& address, int receive_window_bytes) {
  SocketOptions options = state_->socket_options;
  options.receive_window_bytes = receive_window_bytes;
  ASSIGN_OR_RETURN(const auto acceptors, stripeline::Listen(state_->executor, address, options));
  for (const auto& acceptor : acceptors) {
    state_->acceptors.push_back(acceptor);
    Spawn(state_->executor,
          AcceptConnections(acceptor, std::bind_front(State::Serve, state_, receive_window_bytes)));
  }
  return acceptors.front()->local_endpoint().port();
}

}  // namespace stripeline
