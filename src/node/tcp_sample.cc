#include "node/tcp_sample.h"

// The C library's tcp_info lacks the newer fields, and its header conflicts with this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/saturating.h"

namespace stripeline {
namespace {

constexpr uint8_t kTcpStateClosed = 7;
constexpr uint64_t kExtraIpv6HeaderBytes = 20;

}  // namespace

absl::StatusOr<TransportSample> SampleTransport(int descriptor, uint64_t written_bytes,
                                                bool is_ipv6) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return MakeErrnoStatus("getsockopt TCP_INFO");
  }
  return TransportSample{
      .is_closed = info.tcpi_state == kTcpStateClosed,
      // The SYN counts as one acknowledged byte.
      .unacknowledged_bytes = written_bytes + 1 - info.tcpi_bytes_acked,
      .unsent_bytes = info.tcpi_notsent_bytes,
      .sent_bytes = info.tcpi_bytes_sent,
      .sent_packet_count = info.tcpi_segs_out,
      .lost_packet_count = SubtractSaturating(info.tcpi_total_retrans, info.tcpi_dsack_dups),
      .received_bytes = info.tcpi_bytes_received,
      .received_packet_count = info.tcpi_segs_in,
      .peer_window_bytes = info.tcpi_snd_wnd,
      .segment_bytes = std::max(info.tcpi_snd_mss, 1U),
      .header_bytes =
          static_cast<uint64_t>(kPacketHeaderBytes) + (is_ipv6 ? kExtraIpv6HeaderBytes : 0),
      .min_round_trip = std::chrono::microseconds(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
      .busy_time = std::chrono::microseconds(info.tcpi_busy_time)};
}

}  // namespace stripeline
