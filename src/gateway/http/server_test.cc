#include "gateway/http/server.h"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <functional>
#include <string>

namespace stripeline::gateway {
namespace {

TEST(HttpServerTest, BufferedChunksNeedNoTurnOfTheEventLoop) {
  constexpr size_t kChunkCount = 1000;
  EventLoop loop;
  asio::ip::tcp::acceptor acceptor(loop.executor(), {asio::ip::address_v4::loopback(), 0});
  Socket client(loop.executor());
  client.connect(acceptor.local_endpoint());
  Socket socket(loop.executor());
  acceptor.accept(socket);
  std::string request = "PUT /b/k HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (size_t index = 0; index < kChunkCount; ++index) request += "1\r\nx\r\n";
  asio::write(client, asio::buffer(request + "0\r\n\r\n"));

  std::string body(kChunkCount, '\0');
  size_t turn_count = 0;
  const std::function<void()> count_turn = [&] {
    ++turn_count;
    if (body.back() == '\0') asio::post(loop.executor(), count_turn);
  };
  ConnectionTable connections(1);
  HttpServer server({}, connections, nullptr, [&](HttpExchange& exchange) -> Task<void> {
    count_turn();
    EXPECT_TRUE((co_await exchange.ReadBody(body)).ok());
  });
  loop.Run(server.Serve(std::move(socket)));
  EXPECT_EQ(body, std::string(kChunkCount, 'x'));
  EXPECT_LT(turn_count, kChunkCount / 10);
}

}  // namespace
}  // namespace stripeline::gateway
