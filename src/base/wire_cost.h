#pragma once

// What a flow puts on the wire. The pacer of a node enforces these figures and the scheduler
// reserves them, so this is the only place that states them. See journal/pacing.md.
//
// The guarantee, for every link on a flow's path and every 1 s window: the flow's forward bytes
// are at most the integral of its granted rate, plus GetForwardAllowance if it was running when the
// window began. On the opposite direction of the same links, its bytes are at most `reverse_ratio`
// times that integral, plus GetReverseAllowance. Headers, TLS, handshake and acknowledgements are
// included. Retransmissions are the kernel's decision and are charged right after they happen.
//
// A flow that has caught up counts as granted until it has earned those bytes, at most kCatchUpTime
// later. Its node reports its end, or confirms a lower rate, only then. After a failure the
// archiver waits that long.
//
// So a link direction stays under its cap in every 1 s window if, summed over its flows,
// rate x 1 s + allowance <= cap x 1 s. A held flow (rate 0) that never ran needs nothing.

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>

#include "base/clock.h"

namespace stripeline {

// Ethernet, IPv4 and TCP with timestamps, at an MTU of 1500. The pacer uses the connection's real
// segment size, so with jumbo frames a flow finishes earlier than modelled here.
inline constexpr double kPacketHeaderBytes = 66;
inline constexpr double kSegmentPayloadBytes = 1448;
inline constexpr double kSegmentWireBytes = kSegmentPayloadBytes + kPacketHeaderBytes;

inline constexpr uint64_t kMaxTlsRecordBytes = 16384;
inline constexpr double kTlsRecordOverheadBytes = 22;

// Opening and closing a flow's connection, with mutual TLS.
inline constexpr double kForwardHandshakeBytes = 1300;
inline constexpr double kReverseHandshakeBytes = 1100;

// A frame, the most that the pacer pays for and writes at once, takes about this long at the lowest
// cap of its path. Longer frames cost less CPU, but more allowance and more delay for reads, both
// of which matter most on uplinks.
inline constexpr Duration kFrameTime = 2ms;
inline constexpr Duration kFrameTimeWithinRack = 6ms;
// From this cap on, two segments per frame save more in acknowledgements than they add in
// allowance.
inline constexpr double kTwoSegmentCapBytesPerSecond = 500'000;
inline constexpr uint32_t kMaxFrameSegments = 180;

// A flow reaches its rate as long as its round trip plus any delay of its sender is below this.
inline constexpr Duration kPacingSlack = 20ms;

// A read on a slow link, or a wait for a CPU, takes longer than kPacingSlack. A flow makes up for
// such pauses by sending up to this much of its rate ahead, as far as every window allows.
inline constexpr Duration kCatchUpTime = 100ms;
// The length of the windows in which caps hold.
inline constexpr Duration kCapWindow = 1s;

// How long the kernel of a paused or partitioned node may still retransmit after its last write.
inline constexpr Duration kMaxRetransmissionTime = 3s;
// TCP_USER_TIMEOUT of flow sockets. Linux counts it from the first retransmission, which follows
// the write by 200 ms plus about one round trip.
inline constexpr Duration kFlowUserTimeout = kMaxRetransmissionTime - 500ms;

struct FlowCost {
  // Forward bytes of the whole flow. At rate r it takes wire_bytes / r.
  double wire_bytes = 0;
  // Reverse bytes per forward byte.
  double reverse_ratio = 0;
  // Goes into the flow's FlowGrant.
  uint32_t frame_segments = 1;
};

// `lowest_cap_bytes_per_s` is the smallest cap among the links on the flow's path.
inline uint32_t ChooseFrameSegments(double lowest_cap_bytes_per_s, bool is_within_rack = false) {
  if (lowest_cap_bytes_per_s < kTwoSegmentCapBytesPerSecond) return 1;
  const double segments = lowest_cap_bytes_per_s *
                          ToSeconds(is_within_rack ? kFrameTimeWithinRack : kFrameTime) /
                          kSegmentWireBytes;
  // Even, because a receiver acknowledges segments in pairs.
  return static_cast<uint32_t>(std::clamp<double>(segments, 2, kMaxFrameSegments)) / 2 * 2;
}

// A receiver can use a TLS record only once it is complete, so each hop delays a chain by one
// record. Short flows use short records to keep that delay near 1/32 of their duration.
inline uint64_t ChooseRecordBytes(uint64_t payload_bytes) {
  return std::clamp(std::bit_floor(payload_bytes / 32), kMaxTlsRecordBytes / 4, kMaxTlsRecordBytes);
}

// `payload_bytes` counts all rows of the flow.
inline FlowCost GetFlowCost(uint64_t payload_bytes, uint32_t frame_segments) {
  const auto payload = static_cast<double>(payload_bytes);
  const double record_count =
      std::ceil(payload / static_cast<double>(ChooseRecordBytes(payload_bytes)));
  const double stream_bytes = payload + record_count * kTlsRecordOverheadBytes;
  const double segment_count = std::ceil(stream_bytes / kSegmentPayloadBytes);
  const double wire_bytes =
      kForwardHandshakeBytes + stream_bytes + segment_count * kPacketHeaderBytes;
  // A receiver acknowledges every frame, and at most every second segment of a longer one.
  const double ack_count = frame_segments == 1 ? segment_count : std::ceil(segment_count / 2);
  return {.wire_bytes = wire_bytes,
          .reverse_ratio = (kReverseHandshakeBytes + ack_count * kPacketHeaderBytes) / wire_bytes,
          .frame_segments = frame_segments};
}

// Bounds the bytes that a flow has paid for but that are not yet acknowledged, sent or not.
inline double GetForwardAllowance(const FlowCost& cost, double wire_bytes_per_s) {
  return cost.frame_segments * kSegmentWireBytes + wire_bytes_per_s * ToSeconds(kPacingSlack);
}

inline double GetReverseAllowance(const FlowCost& cost, double wire_bytes_per_s) {
  return kReverseHandshakeBytes +
         std::min(cost.reverse_ratio, kPacketHeaderBytes / kSegmentWireBytes) *
             GetForwardAllowance(cost, wire_bytes_per_s);
}

}  // namespace stripeline
