#include "net/http_server.h"

#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

#include "net/async.h"
#include "net/connection_table.h"
#include "net/socket.h"

namespace stripeline {
namespace {

namespace http = boost::beast::http;

constexpr int kMaxConnectionCount = 64;
constexpr Duration kConnectionTimeout = 10s;

struct PageServer {
  TlsContext tls;
  PageHandler handler;
  ConnectionTable connections{kMaxConnectionCount};
};

// Answers one request. Beast limits its header to 8 KiB, and empty_body refuses any body.
template <typename Stream>
Task<void> AnswerRequest(Stream& stream, ConnectionTable::Entry& entry,
                         const PageHandler& handler) {
  boost::system::error_code error;
  auto token = asio::redirect_error(asio::use_awaitable, error);
  boost::beast::flat_buffer buffer(kMaxHttpBufferBytes);
  http::request<http::empty_body> request;
  co_await http::async_read(stream, buffer, request, token);
  if (error) co_return;

  PageResponse page{.status_code = 405, .body = "only GET is allowed\n"};
  if (request.method() == http::verb::get) {
    entry.MarkBusy();
    page = co_await handler({.target = std::string(request.target()),
                             .authorization = std::string(request[http::field::authorization])});
    entry.MarkIdle();
  }
  http::response<http::string_body> response;
  response.result(page.status_code);
  response.set(http::field::content_type, page.content_type);
  for (const auto& [name, value] : page.headers) response.set(name, value);
  response.keep_alive(false);
  response.body() = std::move(page.body);
  response.prepare_payload();
  co_await http::async_write(stream, response, token);
}

Task<void> ServeConnection(std::shared_ptr<PageServer> server, Socket socket) {
  ConnectionTable::Entry entry(server->connections, [&socket] { ResetSocket(socket); });
  if (!entry.IsAdmitted()) co_return;
  const TimeoutGuard guard(socket.get_executor(), kConnectionTimeout,
                           [&socket] { ResetSocket(socket); });
  if (!server->tls) co_return co_await AnswerRequest(socket, entry, server->handler);
  asio::ssl::stream<Socket&> stream(socket, *server->tls);
  boost::system::error_code error;
  co_await stream.async_handshake(asio::ssl::stream_base::server,
                                  asio::redirect_error(asio::use_awaitable, error));
  if (!error) co_await AnswerRequest(stream, entry, server->handler);
}

}  // namespace

absl::Status ServePages(const Executor& executor, const Address& address, TlsContext tls,
                        PageHandler handler) {
  ASSIGN_OR_RETURN(const auto acceptors, Listen(executor, address));
  const auto server = std::make_shared<PageServer>(std::move(tls), std::move(handler));
  for (const auto& acceptor : acceptors) {
    Spawn(executor, AcceptConnections(acceptor, std::bind_front(ServeConnection, server)));
  }
  return absl::OkStatus();
}

}  // namespace stripeline
