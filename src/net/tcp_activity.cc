#include "net/tcp_activity.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <optional>

namespace stripeline {
namespace {

constexpr uint32_t kMaxSendIntervalMs = 1000;
// A client sends its first bytes together with the end of the TCP handshake.
constexpr uint32_t kMaxFirstByteDelayMs = 100;

std::optional<tcp_info> ReadTcpInfo(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return std::nullopt;
  return info;
}

}  // namespace

bool IsSending(int descriptor) {
  const std::optional<tcp_info> info = ReadTcpInfo(descriptor);
  return info && info->tcpi_last_data_sent < kMaxSendIntervalMs;
}

bool IsPeerSilent(int descriptor) {
  const std::optional<tcp_info> info = ReadTcpInfo(descriptor);
  return info && info->tcpi_bytes_received == 0 &&
         info->tcpi_last_data_recv >= kMaxFirstByteDelayMs;
}

}  // namespace stripeline
