#pragma once

// Unary RPC over mutual TLS. Calls share a connection and may finish in any order. A request's
// protobuf type selects the method. Bulk bytes travel beside the message as a raw payload.
//
// A call costs a 16-byte header in each direction; frames queued in one turn of the event loop
// share a TLS record. Statuses keep their code, message and payloads.

#include <google/protobuf/message.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/byte_buffer.h"
#include "base/clock.h"
#include "base/status.h"
#include "base/units.h"
#include "net/async.h"
#include "net/privileges.h"
#include "net/socket.h"
#include "net/task.h"
#include "net/tls.h"

namespace stripeline {

inline constexpr uint64_t kMaxRpcMessageBytes = 16 * kMiB;
inline constexpr uint64_t kMaxRpcPayloadBytes = 16 * kMiB;

struct CallOptions {
  Duration timeout = 5s;
  // Calls in different lanes use different connections, so bulk calls do not delay small ones.
  int lane = 0;
  ByteBuffer payload;
  // If set, receives the response's payload.
  ByteBuffer* response_buffer = nullptr;
  // If set, `timeout` counts from the last bytes that the connection received, as long as they may
  // belong to the response or to one that is queued before it.
  bool extends_timeout = false;
};

// Connects on first use and again after a failure. Used from one event loop.
class RpcClient {
 public:
  // `is_low_priority` marks packets as SocketOptions does.
  RpcClient(Executor executor, TlsContext tls, bool is_low_priority = false);
  RpcClient(const RpcClient&) = delete;
  RpcClient& operator=(const RpcClient&) = delete;
  // Fails pending calls.
  ~RpcClient();

  // Returns the handler's result, Unavailable if the connection failed, or DeadlineExceeded. After
  // the last two the server may still run the request. Never retries.
  template <typename Response, typename Request>
  Task<absl::StatusOr<Response>> Call(Address address, Request request, CallOptions options = {}) {
    Response response;
    CO_RETURN_IF_ERROR(co_await Invoke(std::move(address), request, response, std::move(options)));
    co_return response;
  }

  // The untyped form of Call. `request` and `response` must outlive it.
  Task<absl::Status> Invoke(Address address, const google::protobuf::Message& request,
                            google::protobuf::Message& response, CallOptions options);

  // Starts connecting, so that a later call does not wait for the handshake.
  void Preconnect(const Address& address, int lane = 0);

  // Returns when the connection last received bytes of any response, or TimePoint() if it has not.
  TimePoint GetReceiveTime(const Address& address, int lane = 0) const;

  // Resets every connection to `address`, failing its pending calls.
  void Disconnect(const Address& address);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// The caller and the payloads of a call, on the server.
struct ServerCall {
  std::shared_ptr<const PeerIdentity> peer;
  ByteBuffer request_payload;
  ByteBuffer response_payload;

  // Waits until the connection has room for `size` more bytes of responses. A handler calls it
  // before it loads a large payload, so that a slow client bounds the server's memory and delays
  // only its own calls.
  Task<void> ReserveResponseBytes(uint64_t size) {
    response_permit = co_await connection_response_bytes->Acquire(size);
  }

  std::shared_ptr<Semaphore> connection_response_bytes;
  Semaphore::Permit response_permit;
};

// Runs handlers concurrently on one event loop, bounding each connection's requests in progress by
// count and bytes. A handler runs to completion even if its client disconnects.
class RpcServer {
 public:
  RpcServer(Executor executor, TlsContext tls, bool is_low_priority = false);
  RpcServer(const RpcServer&) = delete;
  RpcServer& operator=(const RpcServer&) = delete;
  // Closes the listeners and connections.
  ~RpcServer();

  // Registers `Task<absl::StatusOr<Response>> handler(Request)` or `handler(Request, ServerCall&)`.
  // The handler object lives as long as its calls.
  template <typename Request, typename Handler>
  void Register(Handler handler) {
    RegisterMethod(*Request::descriptor(),
                   [handler = std::move(handler)](
                       std::string bytes, ServerCall& call) -> Task<absl::StatusOr<std::string>> {
                     Request request;
                     if (!request.ParseFromString(bytes))
                       co_return MakeParseError(*Request::descriptor());
                     if constexpr (std::invocable<Handler, Request, ServerCall&>) {
                       co_return Serialize(co_await handler(std::move(request), call));
                     } else {
                       co_return Serialize(co_await handler(std::move(request)));
                     }
                   });
  }

  // Opens a registered method to peers without kControlPrivilege, which otherwise get
  // PermissionDenied.
  template <typename Request>
  void AllowStorageNodes() {
    AllowStorageNodes(*Request::descriptor());
  }

  // Runs `filter` before each call, which fails with its error.
  void SetPeerFilter(std::function<absl::Status(const PeerIdentity&)> filter);

  // Spreads the connections of Listen over these further event loops too, which must outlive the
  // server. Handlers still run on the server's own loop, in order of arrival, except for
  // AllowAnyThread. Call both before Listen.
  void AddEventLoops(const std::vector<Executor>& executors);
  // Runs a thread-safe method on its connection's loop, which ReserveResponseBytes requires.
  template <typename Request>
  void AllowAnyThread() {
    AllowAnyThread(*Request::descriptor());
  }

  // Starts serving on `address` and returns the bound port. May be called for several addresses.
  // `receive_window_bytes` is as in SocketOptions.
  absl::StatusOr<uint16_t> Listen(const Address& address, int receive_window_bytes = 0);

  // Serves a connection that the caller accepted, until it closes.
  Task<void> ServeConnection(Socket socket);

 private:
  using Method = std::function<Task<absl::StatusOr<std::string>>(std::string, ServerCall&)>;
  struct State;

  template <typename Response>
  static absl::StatusOr<std::string> Serialize(const absl::StatusOr<Response>& response) {
    if (!response.ok()) return response.status();
    return response->SerializeAsString();
  }

  static absl::Status MakeParseError(const google::protobuf::Descriptor& type);
  void RegisterMethod(const google::protobuf::Descriptor& request_type, Method method);
  void AllowStorageNodes(const google::protobuf::Descriptor& request_type);
  void AllowAnyThread(const google::protobuf::Descriptor& request_type);

  std::shared_ptr<State> state_;
};

}  // namespace stripeline
