#include "net/resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace stripeline {
namespace {

bool IsOrdinaryAddress(const asio::ip::address& address) {
  return !address.is_unspecified() &&
         (address.is_v4() || !(address.to_v6().is_link_local() || address.to_v6().is_v4_mapped()));
}

bool CanBindEndpoint(const Executor& executor, const Endpoint& endpoint) {
  try {
    asio::ip::tcp::acceptor probe(executor, endpoint.protocol());
    probe.set_option(asio::socket_base::reuse_address(true));
    probe.bind(endpoint);
    return true;
  } catch (const boost::system::system_error& error) {
    // A name may also have addresses of other machines, or of a disabled address family.
    if (error.code() == asio::error::address_in_use) {
      spdlog::warn("not listening on address={} port={}: {}", endpoint.address().to_string(),
                   endpoint.port(), error.code().message());
    }
    return false;
  }
}

}  // namespace

Task<absl::StatusOr<std::vector<Endpoint>>> ResolveAddress(Address address) {
  boost::system::error_code error;
  // The resolver works on a thread of its own, which a numeric address does not need.
  const asio::ip::address numeric_address = asio::ip::make_address(address.host, error);
  if (!error) co_return std::vector<Endpoint>(1, Endpoint(numeric_address, address.port));
  asio::ip::tcp::resolver resolver(co_await asio::this_coro::executor);
  const auto endpoints = co_await resolver.async_resolve(
      address.host, std::to_string(address.port), asio::redirect_error(asio::use_awaitable, error));
  if (error) co_return absl::UnavailableError(error.message());
  co_return std::vector<Endpoint>(endpoints.begin(), endpoints.end());
}

std::vector<Endpoint> SelectListenEndpoints(const Executor& executor,
                                            std::span<const Endpoint> resolved) {
  std::vector<Endpoint> selected = {resolved.front()};
  // `localhost` permits plain HTTP, and some /etc/hosts also give that name a routable address.
  const bool is_loopback_only = resolved.front().address().is_loopback();
  for (const Endpoint& endpoint : resolved) {
    if (std::ranges::count(selected, endpoint) == 0 && IsOrdinaryAddress(endpoint.address()) &&
        (!is_loopback_only || endpoint.address().is_loopback()) &&
        CanBindEndpoint(executor, endpoint)) {
      selected.push_back(endpoint);
    }
  }
  // The first address may be stale. Port 0 keeps it if only its port is in use, which is an error.
  const auto is_routable = [](const Endpoint& endpoint) {
    return !endpoint.address().is_loopback();
  };
  if (std::any_of(selected.begin() + 1, selected.end(), is_routable) &&
      !CanBindEndpoint(executor, Endpoint(selected.front().address(), 0))) {
    spdlog::warn("not listening on address={}, which this machine does not have",
                 selected.front().address().to_string());
    selected.erase(selected.begin());
  }
  return selected;
}

}  // namespace stripeline
