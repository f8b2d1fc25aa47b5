#include "node/node_server.h"

#include <algorithm>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <utility>

namespace stripeline {
namespace {

// A flow whose rate drops to zero right after it connects is silent for a while.
constexpr Duration kFirstByteTimeout = 60s;

// A write that fills the switch queue of a slow link delays the read requests and the
// acknowledgements behind it, so each connection may keep only this much of the link in flight.
// See journal/write-window.md.
constexpr Duration kWriteWindowTime = 3ms;
// A smaller window cannot hold four full Ethernet segments.
constexpr double kMinReceiveWindowBytes = 6 * kKiB;
// A faster link keeps the automatic window: its switch queue is short in time.
constexpr double kMaxReceiveWindowBytes = 60 * kKiB;

int GetReceiveWindowBytes(double inbound_bytes_per_s) {
  const double bytes =
      std::max(kMinReceiveWindowBytes, inbound_bytes_per_s * ToSeconds(kWriteWindowTime));
  return bytes <= kMaxReceiveWindowBytes ? static_cast<int>(bytes) : 0;
}

}  // namespace

NodeServer::NodeServer(NodeContext& context)
    : context_(context),
      pieces_(context),
      tasks_(context),
      customer_server_(context.executors.customer, context.tls),
      archival_server_(context.executors.task, context.tls, /*is_low_priority=*/true),
      repair_server_(context.executors.task, context.tls, /*is_low_priority=*/true) {}

absl::Status NodeServer::Start(const Address& address) {
  customer_server_.AddEventLoops(context_.executors.connections);
  pieces_.RegisterCustomerMethods(customer_server_);
  pieces_.RegisterMaintenanceMethods(customer_server_, IoClass::kRepair);
  const int receive_window_bytes = GetReceiveWindowBytes(context_.options.inbound_bytes_per_s);
  RETURN_IF_ERROR(customer_server_.Listen(address, receive_window_bytes).status());
  RETURN_IF_ERROR(ListenForTasks(address, TaskClass::kArchival, archival_server_));
  RETURN_IF_ERROR(ListenForTasks(address, TaskClass::kRepair, repair_server_));
  Spawn(context_.executors.customer, pieces_.DropAbandonedWrites());
  tasks_.Start();
  return absl::OkStatus();
}

absl::Status NodeServer::ListenForTasks(const Address& address, TaskClass task_class,
                                        RpcServer& server) {
  pieces_.RegisterMaintenanceMethods(server, GetIoClass(task_class));
  tasks_.RegisterMethods(server, task_class);
  ASSIGN_OR_RETURN(
      const auto acceptors,
      Listen(context_.executors.task, address.WithPortOffset(static_cast<int>(task_class)),
             {.user_timeout = kFlowUserTimeout, .is_low_priority = true}));
  for (const auto& acceptor : acceptors) {
    Spawn(context_.executors.task, AcceptConnections(acceptor, [this, &server](Socket socket) {
            return RouteConnection(std::move(socket), server);
          }));
  }
  return absl::OkStatus();
}

Task<void> NodeServer::RouteConnection(Socket socket, RpcServer& server) {
  char first_byte = 0;
  const auto buffer = asio::buffer(&first_byte, 1);
  boost::system::error_code error;
  {
    const TimeoutGuard guard(context_.executors.task, kFirstByteTimeout,
                             [&] { ResetSocket(socket); });
    co_await socket.async_receive(buffer, Socket::message_peek,
                                  asio::redirect_error(asio::use_awaitable, error));
  }
  if (error) co_return;
  if (first_byte != kFlowMarker) {
    co_await server.ServeConnection(std::move(socket));
  } else if (socket.read_some(buffer, error) == 1) {
    co_await tasks_.AcceptFlow(std::move(socket));
  }
}

}  // namespace stripeline
