#include "net/resolver.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/this_coro.hpp>
#include <boost/asio/use_awaitable.hpp>

namespace stripeline {

Task<absl::StatusOr<asio::ip::tcp::endpoint>> ResolveAddress(Address address) {
  boost::system::error_code error;
  // The resolver works on a thread of its own, which a numeric address does not need.
  const asio::ip::address numeric_address = asio::ip::make_address(address.host, error);
  if (!error) co_return asio::ip::tcp::endpoint(numeric_address, address.port);
  asio::ip::tcp::resolver resolver(co_await asio::this_coro::executor);
  const auto endpoints = co_await resolver.async_resolve(
      address.host, std::to_string(address.port), asio::redirect_error(asio::use_awaitable, error));
  if (error) co_return absl::UnavailableError(error.message());
  co_return endpoints.begin()->endpoint();
}

}  // namespace stripeline
