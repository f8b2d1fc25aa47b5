#include "pacing/flow_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/saturating.h"

namespace stripeline {
namespace {

// SYN, with its options, and the acknowledgement of the reply.
constexpr double kConnectBytes = 2 * kPacketHeaderBytes + 8;

// Of the shortest round trip, which a busy host or a burst of frames easily doubles.
constexpr double kWindowRoundTrips = 4;
// The window is extended by this multiple of the bytes that it has cost, and then decays.
constexpr double kWindowExtensionGain = 4;
constexpr Duration kWindowExtensionDecayTime = 2s;
constexpr Duration kMaxBatchTime = 20ms;

// Polling several times per frame lets a flow make up for a delay of up to kPacingSlack.
constexpr double kPollsPerFrame = 4;
constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 2ms;
// A longer wait for an acknowledgement is polled at this fraction of its duration.
constexpr int kPollsPerWait = 4;
// Under kCatchUpTime, so that a flow makes up for a poll that came late.
constexpr Duration kMaxPeerWindowPollInterval = 40ms;

// The part of kPacingSlack that yielding leaves for a late timer.
constexpr Duration kYieldMargin = 3ms;

// Keeps a rounded-down wait from ending just before the balance suffices.
constexpr Duration kTimerMargin = 1us;

double GetWireBytes(const TransportSample& sample, uint64_t bytes) {
  const uint64_t packet_count = (bytes + sample.segment_bytes - 1) / sample.segment_bytes;
  return static_cast<double>(bytes + packet_count * sample.header_bytes);
}

double GetSentWireBytes(const TransportSample& sample) {
  return static_cast<double>(sample.sent_bytes + sample.sent_packet_count * sample.header_bytes);
}

double GetReceivedWireBytes(const TransportSample& sample) {
  return static_cast<double>(sample.received_bytes +
                             sample.received_packet_count * sample.header_bytes);
}

// Returns how many of `pending_bytes` fit the peer's window. Bytes queued behind a closed window
// would make TCP_USER_TIMEOUT end a healthy connection.
uint64_t ClipToPeerWindow(const TransportSample& sample, uint64_t pending_bytes) {
  const uint64_t free_window_bytes =
      SubtractSaturating(sample.peer_window_bytes, sample.unacknowledged_bytes);
  return pending_bytes <= free_window_bytes
             ? pending_bytes
             : free_window_bytes - free_window_bytes % sample.segment_bytes;
}

}  // namespace

void FlowPacer::SetRate(double wire_bytes_per_s, TimePoint now) {
  Refill(now);
  // A held flow has returned its allowance, so it must resume like a new one, with no burst.
  if (wire_bytes_per_s == 0) forward_balance_ = std::min(forward_balance_, 0.0);
  // The floors assume that the rate does not fall, and `forfeited_` bounds all earlier ones.
  if (wire_bytes_per_s < rate_ || rate_ == 0) window_floors_ = {{.time = now, .bytes = forfeited_}};
  rate_ = wire_bytes_per_s;
}

uint64_t FlowPacer::GetBatchBytes(uint64_t record_bytes) const {
  const auto batch_bytes =
      static_cast<uint64_t>(std::min(written_ / 2, rate_ * ToSeconds(kMaxBatchTime)));
  return std::min(GetFrameBytes(), std::max(record_bytes, batch_bytes));
}

TimePoint FlowPacer::GetConnectTime(TimePoint now) {
  Refill(now);
  if (rate_ == 0) return TimePoint::max();
  // The peer's part of the handshake takes the whole reverse allowance.
  const double wait_s = std::max((kConnectBytes - forward_balance_) / rate_,
                                 -reverse_balance_ / (rate_ * cost_.reverse_ratio));
  return wait_s > 0 ? now + FromSeconds(wait_s) + kTimerMargin : now;
}

void FlowPacer::ExcludeEarlierTraffic(const TransportSample& sample) {
  forward_charged_ = GetSentWireBytes(sample);
  reverse_charged_ = GetReceivedWireBytes(sample);
}

void FlowPacer::EndConnection(const TransportSample& sample, TimePoint now) {
  Refill(now);
  if (sample.sent_packet_count > 0) ChargeKernelTraffic(sample);
  ExcludeEarlierTraffic({});
  in_flight_ = 0;
  is_window_limited_ = is_path_limited_ = false;
}

FlowPacer::Decision FlowPacer::Decide(const TransportSample& sample, uint64_t pending_bytes,
                                      TimePoint now) {
  Refill(now);
  ChargeKernelTraffic(sample);
  const double earlier_in_flight =
      std::exchange(in_flight_, GetWireBytes(sample, sample.unacknowledged_bytes));
  if (in_flight_ < earlier_in_flight) RecordWindowFloor();
  if (rate_ == 0) return {.retry_at = TimePoint::max()};
  if (has_min_rate_) UpdateQueuedMode();

  const uint64_t frame_bytes = std::min(pending_bytes, GetAlignedFrameBytes(sample));
  const double excess_bytes =
      static_cast<double>(sample.unacknowledged_bytes + frame_bytes) - GetBaseWindowBytes(sample);
  is_window_limited_ = excess_bytes > window_extension_;
  const uint64_t bytes = is_window_limited_ ? 0 : ClipToPeerWindow(sample, frame_bytes);
  max_peer_window_bytes_ = std::max(max_peer_window_bytes_, sample.peer_window_bytes);
  is_path_limited_ = false;
  if (bytes == 0 && !is_window_limited_) return {.retry_at = now + AdaptPeerWindowPollInterval()};
  const double price = GetWireBytes(sample, bytes > 0 ? bytes : frame_bytes);
  is_path_limited_ = excess_bytes > 0 || price > GetMaxBalance();
  if (price > GetMaxBalance()) {
    // The frame cannot be paid for until an acknowledgement is seen. Look for it before the balance
    // stops growing.
    const Duration time_to_limit = FromSeconds((GetMaxBalance() - forward_balance_) / rate_);
    return {.retry_at = now + std::max(time_to_limit / 2, GetPollInterval(now)),
            .awaits_acknowledgement = true};
  }
  const double wait_s =
      std::max((price - forward_balance_ - GetMaxCatchUpBytes()) / earned_rate(),
               (-kReverseHandshakeBytes - reverse_balance_) / (rate_ * cost_.reverse_ratio));
  if (wait_s > 0) return {.retry_at = now + FromSeconds(wait_s) + kTimerMargin};
  return {.write_bytes = bytes,
          .retry_at = now + GetPollInterval(now),
          .exceeds_base_window = excess_bytes > 0,
          .awaits_acknowledgement = is_window_limited_};
}

void FlowPacer::RecordWrite(const TransportSample& sample, uint64_t bytes) {
  const double price = GetWireBytes(sample, bytes);
  forward_balance_ -= price;
  forward_charged_ += price;
  written_ += price;
  written_at_ = updated_at_;
  in_flight_ += price;
  is_path_limited_ = false;
  if (has_min_rate_) UpdateQueuedMode();
}

void FlowPacer::UpdateQueuedMode() {
  bool is_delayed = is_queued() && in_flight_ > GetForwardAllowance(cost_, rate_);
  if (const Duration period = updated_at_ - period_start_; period >= kCapWindow) {
    is_delayed |= period_blocked_s_ > (1 - kMinRateFraction) * ToSeconds(period);
    period_start_ = updated_at_;
    period_blocked_s_ = 0;
  }
  if (is_delayed) queued_until_ = updated_at_ + kCapWindow;
}

TimePoint FlowPacer::GetYieldDeadline() const {
  if (is_queued()) return updated_at_;
  return updated_at_ + FromSeconds((GetMaxBalance() - forward_balance_) / rate_) - kYieldMargin;
}

TimePoint FlowPacer::GetCatchUpEndTime(TimePoint now) {
  Refill(now);
  if (forward_balance_ >= 0 || rate_ == 0) return now;
  return now + FromSeconds(std::min(-forward_balance_ / rate_, ToSeconds(kCatchUpTime)));
}

Duration FlowPacer::GetPollInterval(TimePoint now) const {
  return std::clamp((now - written_at_) / kPollsPerWait, GetMinPollInterval(), kPacingSlack);
}

// Aims at one poll for each half of the peer's buffer, so that the peer never runs out of bytes.
Duration FlowPacer::AdaptPeerWindowPollInterval() {
  const double elapsed_s = ToSeconds(updated_at_ - std::exchange(peer_blocked_at_, updated_at_));
  const double written = written_ - std::exchange(peer_blocked_written_, written_);
  const double target_bytes = static_cast<double>(max_peer_window_bytes_) / 2;
  const double interval_s = std::min(2 * ToSeconds(peer_window_poll_interval_),
                                     elapsed_s * (target_bytes + 1) / (written + 1));
  return peer_window_poll_interval_ =
             std::clamp(FromSeconds(interval_s), GetMinPollInterval(), kMaxPeerWindowPollInterval);
}

Duration FlowPacer::GetMinPollInterval() const {
  const double frame_s = cost_.frame_segments * kSegmentWireBytes / std::max(rate_, 1.0);
  return std::clamp(FromSeconds(frame_s / kPollsPerFrame), kMinPollInterval, kMaxPollInterval);
}

double FlowPacer::GetMaxBalance() const {
  const double allowance = GetForwardAllowance(cost_, rate_);
  return std::clamp(allowance + GetQueuedBytes() - in_flight_, 0.0, allowance);
}

// A window's bytes are at most what was in flight at its start plus what is paid for within it.
void FlowPacer::RecordWindowFloor() {
  window_floors_.push_back(
      {.time = updated_at_,
       .bytes = forfeited_ + forward_balance_ + in_flight_ - GetForwardAllowance(cost_, rate_)});
}

double FlowPacer::GetMaxCatchUpBytes() const {
  if (!can_catch_up()) return 0;
  const WindowFloor& oldest = window_floors_.front();
  const double elapsed_s = std::max(0.0, ToSeconds(updated_at_ - kCapWindow - oldest.time));
  // A window that starts before the flow has no allowance, so its floor is zero.
  const double floor = std::max(0.0, oldest.bytes + (rate_ * elapsed_s));
  return std::clamp(forfeited_ - floor, 0.0, rate_ * ToSeconds(kCatchUpTime));
}

uint64_t FlowPacer::GetAlignedFrameBytes(const TransportSample& sample) const {
  const auto wire_bytes = static_cast<uint64_t>(cost_.frame_segments * kSegmentWireBytes);
  const uint64_t segment_count = wire_bytes / (sample.segment_bytes + sample.header_bytes);
  return std::min(GetFrameBytes(), segment_count > 0 ? segment_count * sample.segment_bytes
                                                     : wire_bytes - sample.header_bytes);
}

void FlowPacer::Refill(TimePoint now) {
  const double elapsed_s = ToSeconds(now - updated_at_);
  const double earned = earned_rate() * elapsed_s;
  updated_at_ = now;
  const double forfeited = std::max(0.0, forward_balance_ + earned - GetMaxBalance());
  forfeited_ += forfeited;
  if (is_path_limited_ && rate_ > 0) period_blocked_s_ += forfeited / rate_;
  window_extension_ *= std::exp(-elapsed_s / ToSeconds(kWindowExtensionDecayTime));
  if (is_window_limited_) {
    window_extension_ = std::min(window_extension_ + (kWindowExtensionGain * forfeited),
                                 GetForwardAllowance(cost_, rate_));
  }
  forward_balance_ = std::min(forward_balance_ + earned, GetMaxBalance());
  while (window_floors_.size() > 1 && window_floors_[1].time <= now - kCapWindow) {
    window_floors_.pop_front();
  }
  // The reverse allowance is the room to go into debt, so no surplus is kept.
  reverse_balance_ = std::min(reverse_balance_ + earned * cost_.reverse_ratio, 0.0);
}

// Charges what the kernel sent beyond the writes (connection setup, retransmissions, probes and
// acknowledgements) and everything that the peer sent.
void FlowPacer::ChargeKernelTraffic(const TransportSample& sample) {
  const double sent = GetSentWireBytes(sample);
  if (sent > forward_charged_) {
    forward_balance_ -= sent - forward_charged_;
    forward_charged_ = sent;
  }
  const double received = GetReceivedWireBytes(sample);
  reverse_balance_ -= received - reverse_charged_;
  reverse_charged_ = received;
}

double FlowPacer::GetBaseWindowBytes(const TransportSample& sample) const {
  // The acknowledgement of a long frame's odd last segment may be delayed until more arrives.
  const bool has_long_frames = GetAlignedFrameBytes(sample) > sample.segment_bytes;
  return static_cast<double>(GetFrameBytes() + (has_long_frames ? sample.segment_bytes : 0)) +
         (kWindowRoundTrips * rate_ * ToSeconds(sample.min_round_trip)) + GetQueuedBytes();
}

}  // namespace stripeline
