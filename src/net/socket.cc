#include "net/socket.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "base/units.h"
#include "net/async.h"
#include "net/host_cache.h"
#include "net/resolver.h"

namespace stripeline {
namespace {

using boost::system::error_code;
using Resolver = asio::ip::tcp::resolver;

// With TCP_USER_TIMEOUT, one unanswered probe ends an idle connection to a lost peer.
constexpr int kKeepAliveIdleSeconds = 30;
constexpr int kKeepAliveIntervalSeconds = 5;
constexpr Duration kAcceptRetryDelay = 100ms;
// Short, so that a stopped process is noticed soon even if its other addresses drop packets.
constexpr Duration kAlternativeEndpointTimeout = 100ms;

bool SetSocketOption(int descriptor, int level, int name, int value) {
  return setsockopt(descriptor, level, name, &value, sizeof(value)) == 0;
}

bool LimitReceiveWindow(int descriptor, int window_bytes) {
  // A fixed buffer disables autotuning, which raises the clamp. It is much larger than the window,
  // because a small one stalls the sender. See journal/write-window.md.
  constexpr int kReceiveBufferBytes = 200 * kKiB;
  // With a large MTU, a segment that exceeds the window would wait for the sender's probe timer.
  constexpr int kMinSegmentsPerWindow = 4;
  return SetSocketOption(descriptor, SOL_SOCKET, SO_RCVBUF, kReceiveBufferBytes) &&
         SetSocketOption(descriptor, IPPROTO_TCP, TCP_MAXSEG,
                         window_bytes / kMinSegmentsPerWindow) &&
         SetSocketOption(descriptor, IPPROTO_TCP, TCP_WINDOW_CLAMP, window_bytes);
}

Task<absl::StatusOr<Socket>> ConnectEndpoint(Endpoint endpoint, Duration timeout,
                                             SocketOptions options, std::string operation) {
  const Executor executor = co_await asio::this_coro::executor;
  error_code error;
  Socket socket(executor);
  CO_RETURN_IF_ERROR(ToStatus(socket.open(endpoint.protocol(), error), operation));
  CO_RETURN_IF_ERROR(ConfigureSocket(socket.native_handle(), options));
  const TimeoutGuard guard(executor, timeout, [&socket] { ResetSocket(socket); });
  co_await socket.async_connect(endpoint, asio::redirect_error(asio::use_awaitable, error));
  CO_RETURN_IF_ERROR(ToStatus(socket.is_open() ? error : asio::error::timed_out, operation));
  co_return socket;
}

Task<absl::StatusOr<Socket>> ConnectAnyEndpoint(std::vector<Endpoint> endpoints, TimePoint deadline,
                                                SocketOptions options, std::string operation) {
  if (endpoints.size() == 1) {
    co_return co_await ConnectEndpoint(endpoints.front(), deadline - Clock::now(), options,
                                       operation);
  }
  absl::Status first_error;
  bool has_first_timed_out = false;
  for (const Endpoint& endpoint : endpoints) {
    const TimePoint start = Clock::now();
    const auto timeout = std::min<Duration>(deadline - start, kAlternativeEndpointTimeout);
    if (!first_error.ok() && timeout <= Duration::zero()) break;
    absl::StatusOr<Socket> socket = co_await ConnectEndpoint(endpoint, timeout, options, operation);
    if (socket.ok()) co_return socket;
    if (first_error.ok()) has_first_timed_out = Clock::now() - start >= timeout;
    first_error.Update(socket.status());
  }
  // The preferred endpoint may only be slow.
  const Duration timeout = deadline - Clock::now();
  if (!has_first_timed_out || timeout <= Duration::zero()) co_return first_error;
  co_return co_await ConnectEndpoint(endpoints.front(), timeout, options, operation);
}

}  // namespace

absl::Status ToStatus(const error_code& error, std::string_view operation) {
  if (!error) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat(ToAbsl(operation), ": ", error.message()));
}

absl::Status ConfigureSocket(int descriptor, const SocketOptions& options) {
  const auto set_option = std::bind_front(SetSocketOption, descriptor);
  // Low-priority traffic is paced by its sender, to which BBR would add pacing of its own. Reno is
  // the only algorithm that every process may select. Other sockets keep the system's default: BBR
  // has no slow start after an idle period, which protects reads. See journal/pacing.md.
  constexpr std::string_view kCongestionControl = "reno";
  const int traffic_class = options.is_low_priority ? IPTOS_CLASS_CS1 : 0;
  int domain = 0;
  socklen_t domain_size = sizeof(domain);
  if (set_option(IPPROTO_TCP, TCP_NODELAY, 1) && set_option(SOL_SOCKET, SO_KEEPALIVE, 1) &&
      set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveIdleSeconds) &&
      set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveIntervalSeconds) &&
      set_option(IPPROTO_TCP, TCP_USER_TIMEOUT,
                 static_cast<int>(ToMilliseconds(options.user_timeout))) &&
      set_option(IPPROTO_IP, IP_TOS, traffic_class) &&
      getsockopt(descriptor, SOL_SOCKET, SO_DOMAIN, &domain, &domain_size) == 0 &&
      (domain != AF_INET6 || set_option(IPPROTO_IPV6, IPV6_TCLASS, traffic_class)) &&
      (options.receive_window_bytes == 0 ||
       LimitReceiveWindow(descriptor, options.receive_window_bytes)) &&
      (!options.is_low_priority ||
       setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(),
                  kCongestionControl.size()) == 0)) {
    return absl::OkStatus();
  }
  return MakeErrnoStatus("setsockopt");
}

void RestoreReceiveWindow(Socket& socket, int receive_window_bytes) {
  if (receive_window_bytes == 0) return;
  // This fails only on a closed socket, which the next read reports.
  SetSocketOption(socket.native_handle(), IPPROTO_TCP, TCP_WINDOW_CLAMP, receive_window_bytes);
}

absl::StatusOr<std::vector<std::shared_ptr<Acceptor>>> Listen(const Executor& executor,
                                                              const Address& address,
                                                              const SocketOptions& options) {
  try {
    const auto results =
        Resolver(executor).resolve(address.GetBindHost(), std::to_string(address.port));
    const std::vector<Endpoint> resolved(results.begin(), results.end());
    std::vector<std::shared_ptr<Acceptor>> acceptors;
    for (const Endpoint& endpoint : SelectListenEndpoints(executor, resolved)) {
      Acceptor& acceptor =
          *acceptors.emplace_back(std::make_shared<Acceptor>(executor, endpoint.protocol()));
      acceptor.set_option(Acceptor::reuse_address(true));
      RETURN_IF_ERROR(ConfigureSocket(acceptor.native_handle(), options));
      acceptor.bind(endpoint);
      acceptor.listen();
    }
    return acceptors;
  } catch (const boost::system::system_error& error) {
    return ToStatus(error.code(), "cannot listen on " + address.ToString());
  }
}

Task<void> AcceptConnections(std::shared_ptr<Acceptor> acceptor,
                             std::function<Task<void>(Socket)> serve) {
  while (acceptor->is_open()) {
    error_code error;
    Socket socket =
        co_await acceptor->async_accept(asio::redirect_error(asio::use_awaitable, error));
    if (!error) {
      Spawn(acceptor->get_executor(), serve(std::move(socket)));
    } else if (error != asio::error::operation_aborted) {
      spdlog::warn("accept failed: {}", error.message());
      co_await Sleep(kAcceptRetryDelay);
    }
  }
}

Task<absl::StatusOr<Socket>> Connect(Address address, Duration timeout, SocketOptions options) {
  const std::string operation = "cannot connect to " + address.ToString();
  const TimePoint deadline = Clock::now() + timeout;
  HostCache& hosts = HostCache::GetInstance();
  const absl::StatusOr<IpAddresses> resolved = co_await hosts.Resolve(address.host, deadline);
  CO_RETURN_IF_ERROR(AddContext(resolved.status(), operation));
  std::vector<Endpoint> endpoints;
  for (const auto& ip_address : *resolved) endpoints.emplace_back(ip_address, address.port);
  absl::StatusOr<Socket> socket =
      co_await ConnectAnyEndpoint(std::move(endpoints), deadline, options, operation);
  if (!socket.ok()) hosts.ReportFailure(address.host);
  co_return socket;
}

void ResetSocket(Socket& socket) {
  // Both calls fail only on a socket that is already closed.
  error_code ignored;
  std::ignore = socket.set_option(Socket::linger(true, 0), ignored);
  std::ignore = socket.close(ignored);
}

struct TimeoutGuard::State {
  asio::steady_timer timer;
  std::function<void()> on_timeout;
};

TimeoutGuard::TimeoutGuard(const Executor& executor, Duration timeout,
                           std::function<void()> on_timeout)
    : state_(
          std::make_shared<State>(asio::steady_timer(executor, timeout), std::move(on_timeout))) {
  state_->timer.async_wait([weak_state = std::weak_ptr(state_)](const error_code& error) {
    if (const auto state = weak_state.lock(); state && !error) state->on_timeout();
  });
}

TimeoutGuard::~TimeoutGuard() = default;

}  // namespace stripeline
