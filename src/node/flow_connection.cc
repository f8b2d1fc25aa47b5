#include "node/flow_connection.h"

#include <netinet/tcp.h>

#include <utility>

#include "net/async.h"
#include "node/tcp_sample.h"

namespace stripeline {
namespace {

// Enough for the other nodes of a rack, which get most of a node's flows.
constexpr size_t kMaxIdleConnectionCount = 48;
// Shorter than the receiver's timeout for the next header.
constexpr std::chrono::seconds kIdleTimeout = 30s;
constexpr Duration kExpiryInterval = 5s;
// A needless retransmission counts as a loss until the peer has reported it.
constexpr uint64_t kMinLostPacketCount = 3;
constexpr uint64_t kMinUnsentSegmentCount = 16;

bool IsIpv6(const Socket& socket) {
  boost::system::error_code ignored;
  return socket.local_endpoint(ignored).address().is_v6();
}

absl::Status SetTcpOption(Socket& socket, int option, int value) {
  if (setsockopt(socket.native_handle(), IPPROTO_TCP, option, &value, sizeof(value)) == 0) {
    return absl::OkStatus();
  }
  return MakeErrnoStatus("setsockopt");
}

// Fails for an algorithm that the system does not allow. The connection then keeps its own.
void SetCongestionControl(Socket& socket, std::string_view name) {
  setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

}  // namespace

FlowConnection::FlowConnection(Socket socket, const TlsContext& context, Address peer)
    : destination(std::move(peer)),
      is_ipv6(IsIpv6(socket)),
      tls(std::move(socket), context, TlsSocket::Side::kClient) {}

absl::StatusOr<TransportSample> FlowConnection::Sample() {
  return SampleTransport(tls.socket().native_handle(), written_bytes, is_ipv6);
}

absl::StatusOr<size_t> FlowConnection::SendFrame(size_t size, const TransportSample& sample) {
  const bool should_cork = size > sample.segment_bytes && size % sample.segment_bytes == 0 &&
                           size < tls.ciphertext().size();
  if (should_cork && !is_corked) RETURN_IF_ERROR(SetTcpOption(tls.socket(), TCP_CORK, 1));
  const size_t probe_bytes =
      should_cork && sample.unsent_bytes == 0 && size + 1 < tls.ciphertext().size() ? 1 : 0;
  ASSIGN_OR_RETURN(const size_t count, tls.SendCiphertext(size + probe_bytes));
  if (!should_cork && is_corked) RETURN_IF_ERROR(SetTcpOption(tls.socket(), TCP_CORK, 0));
  is_corked = should_cork;
  written_bytes += count;
  return count;
}

void FlowConnection::AdaptCongestionControl(const TransportSample& sample) {
  lost_packet_count = sample.lost_packet_count;
  if (is_loss_limited || lost_packet_count < earlier_lost_packet_count + kMinLostPacketCount ||
      sample.unsent_bytes < kMinUnsentSegmentCount * sample.segment_bytes) {
    return;
  }
  is_loss_limited = true;
  SetCongestionControl(tls.socket(), "bbr");
}

void FlowConnection::ResetCongestionControl() {
  earlier_lost_packet_count = lost_packet_count;
  if (std::exchange(is_loss_limited, false)) SetCongestionControl(tls.socket(), "reno");
}

absl::Status FlowConnection::SetKeepAlive(std::chrono::seconds interval) {
  const auto seconds = static_cast<int>(interval.count());
  RETURN_IF_ERROR(SetTcpOption(tls.socket(), TCP_KEEPIDLE, seconds));
  return SetTcpOption(tls.socket(), TCP_KEEPINTVL, seconds);
}

std::unique_ptr<FlowConnection> FlowConnectionCache::Take(const Address& destination) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    FlowConnection& connection = *entry->connection;
    char ready_marker = 0;
    // Until its marker arrives the peer has not read all of the previous flow, whose task may be
    // blocked; a new flow must not queue behind that.
    const absl::StatusOr<size_t> count =
        connection.destination == destination ? connection.tls.ReadSome({&ready_marker, 1}) : 0;
    if (count.ok() && *count == 0) {
      ++entry;
      continue;
    }
    std::unique_ptr<FlowConnection> taken = std::move(entry->connection);
    entry = entries_.erase(entry);
    // The second read finds the end of the stream if the peer has restarted since.
    if (count.ok() && taken->tls.ReadSome({&ready_marker, 1}).ok()) return taken;
  }
  return nullptr;
}

void FlowConnectionCache::Put(std::unique_ptr<FlowConnection> connection) {
  if (!connection->SetKeepAlive(2 * kIdleTimeout).ok()) return;
  connection->ResetCongestionControl();
  connection->tls.ciphertext().shrink_to_fit();
  entries_.push_back({.connection = std::move(connection), .expiry = Clock::now() + kIdleTimeout});
  if (entries_.size() > kMaxIdleConnectionCount) entries_.pop_front();
}

Task<void> FlowConnectionCache::ExpireRepeatedly() {
  while (true) {
    co_await Sleep(kExpiryInterval);
    while (!entries_.empty() && entries_.front().expiry < Clock::now()) entries_.pop_front();
  }
}

}  // namespace stripeline
