#include "net/socket.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>

#include "net/async.h"

namespace stripeline {
namespace {

int GetSocketOption(Socket& socket, int level, int name) {
  int value = 0;
  socklen_t size = sizeof(value);
  EXPECT_EQ(getsockopt(socket.native_handle(), level, name, &value, &size), 0);
  return value;
}

int GetLowPriorityOption(Socket& socket, int level, int name) {
  EXPECT_TRUE(ConfigureSocket(socket.native_handle(), {.is_low_priority = true}).ok());
  return GetSocketOption(socket, level, name);
}

TEST(SocketTest, ALimitedWindowHoldsFourSegmentsAndKeepsALargeBuffer) {
  constexpr int kWindowBytes = 6000;
  const EventLoop loop;
  const auto acceptors =
      Listen(loop.executor(), {.host = "127.0.0.1"}, {.receive_window_bytes = kWindowBytes})
          .value();
  Acceptor& acceptor = *acceptors.front();
  Socket sender(loop.executor());
  sender.connect(acceptor.local_endpoint());
  Socket receiver = acceptor.accept();
  EXPECT_LE(GetSocketOption(receiver, IPPROTO_TCP, TCP_WINDOW_CLAMP), kWindowBytes);
  EXPECT_GE(GetSocketOption(receiver, SOL_SOCKET, SO_RCVBUF), 20 * kWindowBytes);
  EXPECT_LE(GetSocketOption(sender, IPPROTO_TCP, TCP_MAXSEG), kWindowBytes / 4);
}

TEST(SocketTest, MarksLowPriorityIpv4Packets) {
  const EventLoop loop;
  Socket socket(loop.executor(), asio::ip::tcp::v4());
  EXPECT_EQ(GetLowPriorityOption(socket, IPPROTO_IP, IP_TOS), IPTOS_CLASS_CS1);
}

TEST(SocketTest, MarksLowPriorityIpv6Packets) {
  const EventLoop loop;
  Socket socket(loop.executor());
  boost::system::error_code error;
  if (socket.open(asio::ip::tcp::v6(), error)) GTEST_SKIP() << "no IPv6: " << error.message();
  EXPECT_EQ(GetLowPriorityOption(socket, IPPROTO_IPV6, IPV6_TCLASS), IPTOS_CLASS_CS1);
}

}  // namespace
}  // namespace stripeline
