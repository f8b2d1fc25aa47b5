// Fuzzes both HTTP servers, the gateway's and that of the pages, through loopback connections. The
// input is what a client sends, with two escapes: byte 0xfe ends a TCP segment, and byte 0xff
// stands for 16 KiB of the byte before it, so that short inputs reach the size limits.

#include <absl/strings/str_split.h>

#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <cstdint>
#include <string>

#include "gateway/http/server.h"
#include "net/async.h"
#include "net/http_server.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kRunBytes = 16 * kKiB;
constexpr size_t kMaxSegmentBytes = 256 * kKiB;
constexpr Duration kConnectionTimeout = 1s;

std::string ExpandRuns(absl::string_view segment) {
  std::string bytes;
  for (const char byte : segment) {
    if (byte == '\xff' && !bytes.empty() && bytes.size() < kMaxSegmentBytes) {
      bytes.append(kRunBytes, bytes.back());
    } else {
      bytes += byte;
    }
  }
  return bytes;
}

Task<void> ReadBodyAndRespond(HttpExchange& exchange) {
  std::array<char, 4000> buffer{};
  uint64_t body_bytes = 0;
  absl::StatusOr<size_t> byte_count;
  do {
    byte_count = co_await exchange.ReadBody(buffer);
    body_bytes += byte_count.value_or(0);
  } while (byte_count.value_or(0) == buffer.size());
  STRIPELINE_CHECK(!byte_count.ok() ||
                   exchange.request().content_length.value_or(body_bytes) == body_bytes);
  (co_await exchange.SendResponse({.headers = exchange.trailer()})).IgnoreError();
}

Task<PageResponse> EchoRequest(PageRequest request) {
  co_return PageResponse{.body = request.authorization, .headers = {{"Location", request.target}}};
}

Task<void> SendInput(Address address, absl::string_view input) {
  Socket socket = (co_await Connect(std::move(address), kConnectionTimeout)).value();
  const TimeoutGuard guard(socket.get_executor(), kConnectionTimeout,
                           [&socket] { ResetSocket(socket); });
  for (const absl::string_view segment : absl::StrSplit(input, '\xfe')) {
    const std::string bytes = ExpandRuns(segment);
    boost::system::error_code error;
    co_await asio::async_write(socket, asio::buffer(bytes),
                               asio::redirect_error(asio::use_awaitable, error));
    if (error) break;
    // The server shares this event loop, and reads at least 512 bytes in a few of its turns.
    for (size_t turn = 0; turn < 32 + (bytes.size() / 128); ++turn) {
      co_await asio::post(socket.get_executor(), asio::use_awaitable);
    }
  }
  ResetSocket(socket);
}

class Servers {
 public:
  Servers() {
    const auto acceptor = Listen(loop_.executor(), gateway_address_).value().front();
    gateway_address_.port = acceptor->local_endpoint().port();
    Spawn(loop_.executor(),
          AcceptConnections(acceptor, std::bind_front(&HttpServer::Serve, &gateway_)));
    page_address_.port =
        Listen(loop_.executor(), page_address_).value().front()->local_endpoint().port();
    STRIPELINE_CHECK(ServePages(loop_.executor(), page_address_, nullptr, EchoRequest).ok());
  }

  void SendToAll(absl::string_view input) {
    loop_.Run(SendInput(gateway_address_, input));
    loop_.Run(SendInput(page_address_, input));
  }

 private:
  ConnectionTable connections_{1};
  HttpServer gateway_{{}, connections_, nullptr, ReadBodyAndRespond};
  EventLoop loop_;
  Address gateway_address_{.host = "127.0.0.1"};
  Address page_address_{.host = "127.0.0.1"};
};

}  // namespace
}  // namespace stripeline::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static auto* const kServers = new stripeline::gateway::Servers();
  kServers->SendToAll({reinterpret_cast<const char*>(data), size});
  return 0;
}
