#include "node/flow_sender.h"

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace stripeline {
namespace {

// OpenSSL's buffers and state.
constexpr uint64_t kTlsMemoryBytes = 96 * kKiB;

// The sender queues nothing behind a closed window, so the kernel does not probe it. A keep-alive
// probe recovers a lost window update instead.
constexpr std::chrono::seconds kKeepAliveInterval = 2s;

// The end of a flow frees its grant, so the first poll for it is early.
constexpr Duration kFirstAcknowledgementPoll = 100us;

absl::Status MakeClosedError() {
  return absl::UnavailableError("the connection was reset or timed out");
}

}  // namespace

FlowSender::FlowSender(Options options)
    : options_(std::move(options)),
      record_bytes_(ChooseRecordBytes(options_.header.payload_bytes.value())),
      unencrypted_bytes_(options_.header.payload_bytes.value()),
      pacer_(GetFlowCost(unencrypted_bytes_, 1), Clock::now()) {
  // With twice the limit, the queue moves each byte at most once to make room.
  plaintext_.reserve(std::min(unencrypted_bytes_, 2 * options_.queue_bytes + kMaxTlsRecordBytes));
}

uint64_t FlowSender::EstimateMemoryBytes(uint64_t payload_bytes, uint64_t queue_bytes) {
  const auto max_frame_bytes = static_cast<uint64_t>(kMaxFrameSegments * kSegmentPayloadBytes);
  return kTlsMemoryBytes + std::min(payload_bytes, 2 * queue_bytes) +
         2 * std::min({payload_bytes, queue_bytes, max_frame_bytes});
}

TimePoint FlowSender::SetGrant(double wire_bytes_per_s, uint32_t frame_segments) {
  const TimePoint now = Clock::now();
  const TimePoint confirmation_time =
      wire_bytes_per_s < pacer_.rate() ? pacer_.GetCatchUpEndTime(now) : now;
  if (frame_segments != 0) {
    pacer_.set_cost(GetFlowCost(options_.header.payload_bytes.value(),
                                std::min(frame_segments, kMaxFrameSegments)));
  }
  pacer_.SetRate(wire_bytes_per_s, now);
  grant_changed_.NotifyAll();
  return confirmation_time;
}

Task<absl::Status> FlowSender::Run() {
  CO_RETURN_IF_ERROR(co_await OpenFlow());
  CO_RETURN_IF_ERROR(co_await SendPayload());
  CO_RETURN_IF_ERROR(co_await WaitForAcknowledgement());
  options_.connections->Put(std::move(connection_));
  plaintext_.shrink_to_fit();
  const TimePoint now = Clock::now();
  if (const TimePoint end = pacer_.GetCatchUpEndTime(now); end > now) co_await SleepUntil(end);
  co_return absl::OkStatus();
}

void FlowSender::Abort() {
  is_aborted_ = true;
  if (connection_) ResetSocket(connection_->tls.socket());
  grant_changed_.NotifyAll();
  record_ready_.NotifyAll();
  capacity_available_.NotifyAll();
}

Task<absl::Status> FlowSender::WaitForCapacity() {
  while (!has_capacity() && !is_aborted_) co_await capacity_available_.Wait();
  co_return CheckMaySend(Clock::now());
}

void FlowSender::Append(std::string_view bytes) {
  AppendBytes(plaintext_, bytes);
  if (plaintext_.size() >= std::min(record_bytes_, unencrypted_bytes_)) record_ready_.NotifyAll();
}

Task<absl::Status> FlowSender::OpenFlow() {
  while (true) {
    const TimePoint now = Clock::now();
    CO_RETURN_IF_ERROR(CheckMaySend(now));
    const TimePoint connect_at = pacer_.GetConnectTime(now);
    if (connect_at <= now) break;
    co_await grant_changed_.WaitUntil(connect_at);
  }
  connection_ = options_.connections->Take(options_.destination);
  const bool is_reused = connection_ != nullptr;
  if (!is_reused) CO_RETURN_IF_ERROR(co_await OpenConnection());
  CO_ASSIGN_OR_RETURN(const TransportSample sample, Sample());
  if (is_reused) pacer_.ExcludeEarlierTraffic(sample);
  CO_RETURN_IF_ERROR(connection_->SetKeepAlive(kKeepAliveInterval));
  options_.header.has_long_frames = pacer_.GetAlignedFrameBytes(sample) > sample.segment_bytes;
  // The header shares a packet with the last handshake message.
  co_return connection_->tls.Encrypt(
      {reinterpret_cast<const char*>(&options_.header), sizeof(options_.header)});
}

Task<absl::Status> FlowSender::OpenConnection() {
  CO_ASSIGN_OR_RETURN(
      Socket socket, co_await Connect(options_.destination, kFlowUserTimeout,
                                      {.user_timeout = kFlowUserTimeout, .is_low_priority = true}));
  connection_ =
      std::make_unique<FlowConnection>(std::move(socket), options_.tls, options_.destination);
  TlsSocket& connection = connection_->tls;
  AppendBytes(connection.ciphertext(), {&kFlowMarker, 1});
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_finished, connection.AdvanceHandshake());
    if (is_finished) co_return connection.CheckPeerName(options_.destination);
    while (connection.ciphertext().size() > 0) {
      CO_ASSIGN_OR_RETURN(const TimePoint retry_at, SendFrame());
      if (retry_at != TimePoint::min()) co_await grant_changed_.WaitUntil(retry_at);
    }
    co_await connection.WaitForInput();
  }
}

Task<absl::Status> FlowSender::SendPayload() {
  while (true) {
    CO_RETURN_IF_ERROR(EncryptRecords());
    if (connection_->tls.ciphertext().size() > 0) {
      CO_ASSIGN_OR_RETURN(const TimePoint retry_at, SendFrame());
      if (retry_at != TimePoint::min()) co_await grant_changed_.WaitUntil(retry_at);
    } else if (unencrypted_bytes_ > 0) {
      CO_RETURN_IF_ERROR(CheckMaySend(Clock::now()));
      co_await record_ready_.Wait();
    } else {
      co_return absl::OkStatus();
    }
  }
}

Task<absl::Status> FlowSender::WaitForAcknowledgement() {
  Duration interval = kFirstAcknowledgementPoll;
  while (true) {
    CO_ASSIGN_OR_RETURN(const TransportSample sample, Sample());
    if (sample.unacknowledged_bytes == 0) co_return absl::OkStatus();
    if (sample.is_closed) co_return MakeClosedError();
    co_await grant_changed_.WaitFor(interval);
    interval = std::min(2 * interval, pacer_.GetPollInterval());
  }
}

absl::Status FlowSender::CheckMaySend(TimePoint now) const {
  if (is_aborted_) return absl::AbortedError("the flow was aborted");
  if (!options_.holds_lease(now)) return absl::FailedPreconditionError("the lease has expired");
  return absl::OkStatus();
}

// Keeps one write's worth of ciphertext ready.
absl::Status FlowSender::EncryptRecords() {
  const uint64_t target_bytes = std::min(pacer_.GetBatchBytes(record_bytes_), options_.queue_bytes);
  while (unencrypted_bytes_ > 0 && connection_->tls.ciphertext().size() < target_bytes) {
    const uint64_t size = std::min(record_bytes_, unencrypted_bytes_);
    if (plaintext_.size() < size) break;
    RETURN_IF_ERROR(connection_->tls.Encrypt(ViewBytes(plaintext_).substr(0, size)));
    plaintext_.consume(size);
    unencrypted_bytes_ -= size;
  }
  if (has_capacity()) capacity_available_.NotifyAll();
  return absl::OkStatus();
}

absl::StatusOr<TimePoint> FlowSender::SendFrame() {
  ASSIGN_OR_RETURN(const TransportSample sample, Sample());
  if (sample.is_closed) return MakeClosedError();
  const TimePoint now = Clock::now();
  RETURN_IF_ERROR(CheckMaySend(now));
  const FlowPacer::Decision decision =
      pacer_.Decide(sample, connection_->tls.ciphertext().size(), now);
  if (decision.write_bytes == 0) return decision.retry_at;
  const TimePoint deadline = decision.exceeds_base_window
                                 ? std::max(pacer_.GetYieldDeadline(), decision.retry_at)
                                 : pacer_.GetYieldDeadline();
  if (deadline > now) {
    const TimePoint drain_time = options_.get_read_drain_time(now);
    if (drain_time > now) return std::min(drain_time, deadline);
  }
  ASSIGN_OR_RETURN(const size_t count, connection_->SendFrame(decision.write_bytes, sample));
  pacer_.RecordWrite(sample, count);
  has_bytes_in_flight_ = true;
  options_.sent_bytes->Increment(static_cast<double>(count));
  return count > 0 ? TimePoint::min() : decision.retry_at;
}

absl::StatusOr<TransportSample> FlowSender::Sample() {
  RETURN_IF_ERROR(CheckMaySend(Clock::now()));
  ASSIGN_OR_RETURN(const TransportSample sample, connection_->Sample());
  // The kernel also counts the time in which it only holds a corked byte.
  if (has_bytes_in_flight_) transmit_time_ += sample.busy_time - sampled_busy_time_;
  sampled_busy_time_ = sample.busy_time;
  has_bytes_in_flight_ = sample.unacknowledged_bytes > sample.unsent_bytes;
  return sample;
}

}  // namespace stripeline
