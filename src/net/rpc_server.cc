#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <deque>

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
// Each event loop has an equal part.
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

// The connections of one event loop.
struct ConnectionGroup {
  explicit ConnectionGroup(Executor loop) : executor(std::move(loop)) {}

  const Executor executor;
  absl::flat_hash_set<std::shared_ptr<FrameChannel>> channels;
  Semaphore request_payload_bytes{kMaxRequestPayloadBytesPerServer};
  std::atomic<size_t> connection_count = 0;  // Read from the server's loop.
};

}  // namespace

struct RpcServer::State : std::enable_shared_from_this<State> {
  absl::StatusOr<const Method*> FindMethod(uint32_t method_id, const PeerIdentity& peer) const {
    if (peer_filter) RETURN_IF_ERROR(peer_filter(peer));
    const auto method = methods.find(method_id);
    if (method == methods.end()) {
      return absl::UnimplementedError(absl::StrFormat("unknown method_id=%#x", method_id));
    }
    if (!peer.has_control_privilege && !storage_node_methods.contains(method_id)) {
      return absl::PermissionDeniedError(
          absl::StrFormat("method_id=%#x needs %s, which the certificate of %s lacks", method_id,
                          kControlPrivilege, peer.name));
    }
    return &method->second;
  }

  static Task<void> Answer(std::shared_ptr<State> state, std::shared_ptr<FrameChannel> channel,
                           bool is_on_own_loop, ReceivedFrame request, ServerCall call,
                           Semaphore::Permit permit, Semaphore::Permit /*payload_permit*/) {
    absl::StatusOr<std::string> message;
    if (const auto method = state->FindMethod(request.code, *call.peer); !method.ok()) {
      message = method.status();
    } else if (is_on_own_loop || state->any_thread_methods.contains(request.code)) {
      message = co_await (**method)(std::move(request.message), call);
    } else {
      message = co_await asio::co_spawn(
          state->executor, (**method)(std::move(request.message), call), asio::use_awaitable);
    }
    if (message.ok()) {
      const absl::Status status = CheckFrameSize(message->size(), call.response_payload.size());
      if (!status.ok()) message = status;
    }
    OutgoingFrame response{.call_id = request.call_id,
                           .code = static_cast<uint32_t>(message.status().code()),
                           .permit = std::move(permit),
                           .payload_permit = std::move(call.response_permit)};
    if (message.ok()) response.payload = std::move(call.response_payload);
    response.message = message.ok() ? *std::move(message) : EncodeError(message.status());
    channel->Send(std::move(response));
  }

  Task<absl::Status> ReceiveRequests(ConnectionGroup& group, std::shared_ptr<FrameChannel> channel,
                                     Socket socket) {
    CO_RETURN_IF_ERROR(co_await channel->Open(std::move(socket), TlsSocket::Side::kServer));
    const auto peer = std::make_shared<const PeerIdentity>(channel->GetPeerIdentity());
    Semaphore request_bytes(kMaxRequestBytesPerConnection);
    const auto response_bytes = std::make_shared<Semaphore>(kReservableResponseBytes);
    while (true) {
      while (channel->queued_bytes() > kMaxResponseBytesPerConnection) {
        co_await Sleep(kBacklogPollInterval);
      }
      CO_ASSIGN_OR_RETURN(ReceivedFrame request, co_await channel->Receive());
      const uint64_t size =
          kOverheadBytesPerRequest + request.message.size() + request.payload.size();
      std::optional<Semaphore::Permit> permit = request_bytes.TryAcquire(size);
      if (!permit) permit = co_await request_bytes.Acquire(size);
      Semaphore::Permit payload_permit;
      if (!request.payload.empty()) {
        payload_permit = co_await group.request_payload_bytes.Acquire(request.payload.size());
      }
      if (is_closed) co_return absl::OkStatus();
      ServerCall call{.peer = peer,
                      .request_payload = std::move(request.payload),
                      .connection_response_bytes = response_bytes};
      Spawn(group.executor,
            Answer(shared_from_this(), channel, &group == &groups.front(), std::move(request),
                   std::move(call), *std::move(permit), std::move(payload_permit)));
    }
  }

  // Passes the connection to the event loop that has the fewest.
  static Task<void> Assign(std::shared_ptr<State> state, int receive_window_bytes, Socket socket) {
    ConnectionGroup& group = *std::ranges::min_element(
        state->groups, {},
        [](const ConnectionGroup& each) { return each.connection_count.load(); });
    if (&group != &state->groups.front()) {
      boost::system::error_code error;
      const auto protocol = socket.local_endpoint(error).protocol();
      if (error) co_return;
      socket = Socket(group.executor, protocol, socket.release());
    }
    ++group.connection_count;
    Spawn(
        group.executor,
        [state, &group, receive_window_bytes, socket = std::move(socket)]() mutable -> Task<void> {
          co_await Serve(state, group, receive_window_bytes, std::move(socket));
          --group.connection_count;
        });
  }

  static Task<void> Serve(std::shared_ptr<State> state, ConnectionGroup& group,
                          int receive_window_bytes, Socket socket) {
    if (state->is_closed) co_return;
    const auto channel =
        std::make_shared<FrameChannel>(group.executor, state->tls, receive_window_bytes);
    group.channels.insert(channel);
    const absl::Status status = co_await state->ReceiveRequests(group, channel, std::move(socket));
    if (absl::IsInvalidArgument(status)) {
      spdlog::warn("closing an RPC connection: {}", ToStd(status.message()));
    }
    channel->Close();
    group.channels.erase(channel);
  }

  Executor executor;
  TlsContext tls;
  SocketOptions socket_options;
  absl::node_hash_map<uint32_t, Method> methods;
  absl::flat_hash_set<uint32_t> storage_node_methods;
  absl::flat_hash_set<uint32_t> any_thread_methods;
  std::function<absl::Status(const PeerIdentity&)> peer_filter;
  std::vector<std::shared_ptr<Acceptor>> acceptors;
  std::deque<ConnectionGroup> groups;  // The first is on `executor`.
  std::atomic<bool> is_closed = false;
};

RpcServer::RpcServer(Executor executor, TlsContext tls, bool is_low_priority)
    : state_(std::make_shared<State>()) {
  state_->executor = std::move(executor);
  state_->groups.emplace_back(state_->executor);
  state_->tls = std::move(tls);
  state_->socket_options.is_low_priority = is_low_priority;
}

RpcServer::~RpcServer() {
  state_->is_closed = true;
  boost::system::error_code ignored;
  for (const auto& acceptor : state_->acceptors) std::ignore = acceptor->close(ignored);
  for (const auto& channel : state_->groups.front().channels) channel->Close();
  for (size_t index = 1; index < state_->groups.size(); ++index) {
    asio::post(state_->groups[index].executor, [state = state_, index] {
      for (const auto& channel : state->groups[index].channels) channel->Close();
    });
  }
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

void RpcServer::AllowAnyThread(const google::protobuf::Descriptor& request_type) {
  state_->any_thread_methods.insert(GetMethodId(request_type));
}

void RpcServer::AddEventLoops(const std::vector<Executor>& executors) {
  for (const Executor& executor : executors) state_->groups.emplace_back(executor);
  for (ConnectionGroup& group : state_->groups) {
    group.request_payload_bytes =
        Semaphore(kMaxRequestPayloadBytesPerServer / state_->groups.size());
  }
}

void RpcServer::SetPeerFilter(std::function<absl::Status(const PeerIdentity&)> filter) {
  state_->peer_filter = std::move(filter);
}

Task<void> RpcServer::ServeConnection(Socket socket) {
  return State::Serve(state_, state_->groups.front(), /*receive_window_bytes=*/0,
                      std::move(socket));
}

absl::StatusOr<uint16_t> RpcServer::Listen(const Address& address, int receive_window_bytes) {
  SocketOptions options = state_->socket_options;
  options.receive_window_bytes = receive_window_bytes;
  ASSIGN_OR_RETURN(const auto acceptors, stripeline::Listen(state_->executor, address, options));
  for (const auto& acceptor : acceptors) {
    state_->acceptors.push_back(acceptor);
    Spawn(state_->executor, AcceptConnections(acceptor, std::bind_front(State::Assign, state_,
                                                                        receive_window_bytes)));
  }
  return acceptors.front()->local_endpoint().port();
}

}  // namespace stripeline
