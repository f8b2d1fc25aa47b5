#include "net/http_client.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <utility>

#include "net/socket.h"

namespace stripeline {

namespace http = boost::beast::http;

Task<absl::StatusOr<PageResponse>> FetchPage(Address address, std::string target,
                                             Duration timeout) {
  constexpr unsigned kHttpVersion = 10;
  CO_ASSIGN_OR_RETURN(Socket socket, co_await Connect(std::move(address), timeout));
  const TimeoutGuard guard(socket.get_executor(), timeout, [&socket] { ResetSocket(socket); });
  boost::system::error_code error;
  auto token = asio::redirect_error(asio::use_awaitable, error);
  const http::request<http::empty_body> request(http::verb::get, target, kHttpVersion);
  co_await http::async_write(socket, request, token);
  boost::beast::flat_buffer buffer(kMaxHttpBufferBytes);
  http::response<http::string_body> response;
  if (!error) co_await http::async_read(socket, buffer, response, token);
  CO_RETURN_IF_ERROR(ToStatus(error, "GET " + target));
  PageResponse page{.status_code = static_cast<int>(response.result_int()),
                    .body = std::move(response.body())};
  for (const auto& field : response) page.headers[field.name_string()] = field.value();
  co_return page;
}

}  // namespace stripeline
