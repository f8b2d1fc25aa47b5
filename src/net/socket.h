#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <functional>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/clock.h"
#include "base/status.h"
#include "net/task.h"

namespace stripeline {

using Socket = asio::ip::tcp::socket;
using Acceptor = asio::ip::tcp::acceptor;

struct SocketOptions {
  // TCP_USER_TIMEOUT: the kernel drops the connection when data stays unacknowledged this long.
  Duration user_timeout = 5s;
  // Marks packets with the lower-effort DSCP (CS1), for archival and repair.
  bool is_low_priority = false;
  // Bounds the peer's bytes in flight, if the reader calls RestoreReceiveWindow before each wait.
  // With 0 the kernel grows the window as the sender speeds up.
  int receive_window_bytes = 0;
};

// Returns Unavailable with `operation` and the error's text, or OK if `error` is clear.
absl::Status ToStatus(const boost::system::error_code& error, std::string_view operation);

// Sets `options`, TCP_NODELAY, keep-alive and the congestion control on an open socket.
absl::Status ConfigureSocket(int descriptor, const SocketOptions& options);

// Sets TCP_WINDOW_CLAMP again, because Linux raises it as data arrives, even if SO_RCVBUF is set.
// Does nothing if `receive_window_bytes` is 0.
void RestoreReceiveWindow(Socket& socket, int receive_window_bytes);

// Returns one acceptor for each endpoint of `address` that SelectListenEndpoints selects, and so at
// least one. Port 0 picks a free port for each. Accepted sockets inherit `options`.
absl::StatusOr<std::vector<std::shared_ptr<Acceptor>>> Listen(const Executor& executor,
                                                              const Address& address,
                                                              const SocketOptions& options = {});

// Spawns `serve` for each connection, until `acceptor` is closed.
Task<void> AcceptConnections(std::shared_ptr<Acceptor> acceptor,
                             std::function<Task<void>(Socket)> serve);

// Resolves `address` through the HostCache and tries its endpoints in order, all within `timeout`.
// Each of several gets 100 ms, and the first one then the remainder if it has not answered. Returns
// the first one's error.
Task<absl::StatusOr<Socket>> Connect(Address address, Duration timeout, SocketOptions options = {});

// Closes `socket` with a reset, so that the kernel discards unsent data and retransmits nothing.
void ResetSocket(Socket& socket);

// Calls `on_timeout` unless it is destroyed first. Bounds an I/O operation by closing its socket.
class TimeoutGuard {
 public:
  TimeoutGuard(const Executor& executor, Duration timeout, std::function<void()> on_timeout);
  TimeoutGuard(const TimeoutGuard&) = delete;
  TimeoutGuard& operator=(const TimeoutGuard&) = delete;
  ~TimeoutGuard();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace stripeline
