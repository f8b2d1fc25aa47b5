#pragma once

#include <cstdint>
#include <deque>

#include "base/clock.h"
#include "base/wire_cost.h"

namespace stripeline {

// The kernel's counters for one TCP connection, since it was opened.
struct TransportSample {
  bool is_closed = false;             // Reset or timed out.
  uint64_t unacknowledged_bytes = 0;  // Written, whether or not they were sent.
  uint64_t unsent_bytes = 0;
  uint64_t sent_bytes = 0;  // Retransmissions included.
  uint64_t sent_packet_count = 0;
  uint64_t lost_packet_count = 0;  // Retransmitted, and not reported as received twice.
  uint64_t received_bytes = 0;
  uint64_t received_packet_count = 0;
  uint64_t peer_window_bytes = 0;
  uint64_t segment_bytes = 1;
  uint64_t header_bytes = 0;
  Duration min_round_trip{};
  Duration busy_time{};  // The total time with unacknowledged bytes.
};

// Decides when one flow may write, so that the guarantee of base/wire_cost.h holds.
//
// Three limits apply. The flow pays for each frame before writing it, from a balance that starts
// empty and that, together with the unacknowledged bytes, never exceeds the allowance. It pays
// likewise for the acknowledgements that it causes. And it has a window. The *base window* is one
// frame plus four times the bandwidth-delay product, so the flow stops as soon as a queue forms on
// its path. That is free while the balance grows. Once it costs throughput, as under a lasting
// delay, jitter or late timers, the window is extended, at most to the allowance.
//
// A flow may exceed its balance by what it has forfeited in earlier pauses, if the
// window that ends now stays within the guarantee. See kCatchUpTime and journal/scheduling.md.
//
// Behind a standing queue those limits leave one frame per round trip. A flow with a minimum rate
// that falls below it for that cause changes to the *queued* mode: it earns only that rate, and may
// keep one window's worth of it in flight. The two together are at most the granted rate, so the
// guarantee still holds.
class FlowPacer {
 public:
  struct Decision {
    uint64_t write_bytes = 0;
    TimePoint retry_at;  // If `write_bytes` is 0: when to ask again.
    // The write must then wait for read responses, even beyond GetYieldDeadline.
    bool exceeds_base_window = false;
    bool awaits_acknowledgement = false;
  };

  // Starts with a rate of zero.
  FlowPacer(const FlowCost& cost, TimePoint now)
      : cost_(cost),
        updated_at_(now),
        written_at_(now),
        period_start_(now),
        window_floors_{{.time = now}} {}

  // The minimum rate, as a fraction of the granted one. At most 0.5.
  static constexpr double kMinRateFraction = 0.5;

  void SetRate(double wire_bytes_per_s, TimePoint now);
  double rate() const { return rate_; }
  void EnableMinRate() { has_min_rate_ = true; }
  void set_cost(const FlowCost& cost) { cost_ = cost; }

  // Returns how many bytes the sender should prepare for the next write, given records of
  // `record_bytes`. A write is paid for in advance, so its size is each hop's delay: it starts at
  // one record, grows with the bytes sent, and stays short at a low rate.
  uint64_t GetBatchBytes(uint64_t record_bytes) const;

  // Returns the most that one write carries.
  uint64_t GetFrameBytes() const {
    return static_cast<uint64_t>(cost_.frame_segments * kSegmentPayloadBytes);
  }

  // As above, in whole segments of the connection, since a short segment costs a full header.
  uint64_t GetAlignedFrameBytes(const TransportSample& sample) const;

  // Returns when the packets that open the connection are paid for.
  TimePoint GetConnectTime(TimePoint now);

  // For a reused connection: what `sample` counts was paid for by earlier flows.
  void ExcludeEarlierTraffic(const TransportSample& sample);

  // Charges the last `sample` of a broken connection. Later samples are of a new one.
  void EndConnection(const TransportSample& sample, TimePoint now);

  // Returns how many of the `pending_bytes` (at least one) may be written now.
  // Call RecordWrite with what the socket took.
  Decision Decide(const TransportSample& sample, uint64_t pending_bytes, TimePoint now);
  void RecordWrite(const TransportSample& sample, uint64_t bytes);

  // Returns until when a write that Decide has just allowed can wait at no cost to the flow's mean
  // rate, because the balance is still growing.
  TimePoint GetYieldDeadline() const;

  // Returns when the current rate will cover the bytes sent ahead. The grant must last until then.
  TimePoint GetCatchUpEndTime(TimePoint now);

  // Returns how long to wait for the next sample while bytes are unacknowledged. It grows with the
  // time since the last write, so that a blocked flow costs little CPU time.
  Duration GetPollInterval(TimePoint now) const;

 private:
  // A window that starts at `time` holds as long as balance + forfeited bytes stays above `bytes`.
  struct WindowFloor {
    TimePoint time;
    double bytes = 0;
  };

  // The floors do not cover a window that starts in the queued mode.
  bool can_catch_up() const { return updated_at_ >= queued_until_ + kCapWindow; }
  bool is_queued() const { return updated_at_ < queued_until_; }
  double earned_rate() const { return is_queued() ? kMinRateFraction * rate_ : rate_; }
  // What may be in flight beyond the allowance.
  double GetQueuedBytes() const { return is_queued() ? earned_rate() * ToSeconds(kCapWindow) : 0; }
  void UpdateQueuedMode();
  Duration GetMinPollInterval() const;
  // Returns how long to wait for the peer's closed window. The kernel reports no such event.
  Duration AdaptPeerWindowPollInterval();
  double GetMaxBalance() const;
  void RecordWindowFloor();
  double GetMaxCatchUpBytes() const;
  void Refill(TimePoint now);
  void ChargeKernelTraffic(const TransportSample& sample);
  double GetBaseWindowBytes(const TransportSample& sample) const;

  FlowCost cost_;
  bool has_min_rate_ = false;
  double rate_ = 0;
  TimePoint updated_at_;
  TimePoint written_at_;
  TimePoint queued_until_ = TimePoint::min();
  // The period over which the rate is compared with the minimum, and the time of its grant that the
  // flow has lost to a queue on its path. A wait for input or for the receiver does not count.
  TimePoint period_start_;
  double period_blocked_s_ = 0;
  bool is_path_limited_ = false;  // As of the last decision.
  // All in wire bytes.
  double forward_balance_ = 0;
  double reverse_balance_ = 0;
  double forfeited_ = 0;  // Earned while the forward balance was at its limit.
  double written_ = 0;
  double forward_charged_ = 0;
  double reverse_charged_ = 0;
  double in_flight_ = 0;  // As of the last sample or write, so never below the true value.
  double window_extension_ = 0;
  bool is_window_limited_ = false;  // As of the last decision.
  uint64_t max_peer_window_bytes_ = 0;
  // When the peer's window was last found closed, and `written_` at that time.
  TimePoint peer_blocked_at_;
  double peer_blocked_written_ = 0;
  Duration peer_window_poll_interval_{};
  // Back to the last one before the current window. Between two, the floor rises with the rate.
  std::deque<WindowFloor> window_floors_;
};

}  // namespace stripeline
