#include "node/flow_sender.h"

#include <algorithm>
#include <utility>

#include "base/saturating.h"
#include "base/units.h"
#include "leases/lease_timing.h"

namespace stripeline {
namespace {

// OpenSSL's buffers and state.
constexpr uint64_t kTlsMemoryBytes = 96 * kKiB;

// The sender queues nothing behind a closed window, so the kernel does not probe it. A keep-alive
// probe recovers a lost window update instead.
constexpr std::chrono::seconds kKeepAliveInterval = 2s;

// The end of a flow frees its grant, so the first poll for it is early.
constexpr Duration kFirstAcknowledgementPoll = 100us;

constexpr Duration kLeasePollInterval = 20ms;
// A timer is this late without a shortage of CPU time.
constexpr Duration kTimerTolerance = 2ms;

template <typename Record>
std::string_view ViewRecord(const Record& record) {
  return {reinterpret_cast<const char*>(&record), sizeof(record)};
}

absl::Status MakeClosedError() {
  return absl::UnavailableError("the connection was reset or timed out");
}

}  // namespace

FlowSender::FlowSender(Options options)
    : options_(std::move(options)),
      pacer_(GetFlowCost(options_.header.payload_bytes.value(), 1), Clock::now()),
      queue_(options_.header.payload_bytes.value()) {}

uint64_t FlowSender::EstimateMemoryBytes(uint64_t payload_bytes, uint64_t queue_bytes) {
  const auto max_frame_bytes = static_cast<uint64_t>(kMaxFrameSegments * kSegmentPayloadBytes);
  return kTlsMemoryBytes + std::min(payload_bytes, queue_bytes + kMaxTlsRecordBytes) +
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
  CO_RETURN_IF_ERROR(co_await SendWithRetries());
  options_.connections->Put(std::move(connection_));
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
  co_return CheckNotAborted();
}

void FlowSender::Append(std::string_view bytes) {
  queue_.Append(bytes);
  if (!queue_.GetNextRecord().empty()) record_ready_.NotifyAll();
}

void FlowSender::AppendShared(std::string_view bytes, const std::shared_ptr<const void>& owner) {
  queue_.AppendShared(bytes, owner);
  record_ready_.NotifyAll();
}

Task<absl::Status> FlowSender::SendWithRetries() {
  // Without progress. Each failure follows kFlowUserTimeout without an answer.
  constexpr int64_t kMaxConsecutiveFailures = kMaxStallDuration / kFlowUserTimeout;
  int failure_count = 0;
  while (true) {
    CO_RETURN_IF_ERROR(co_await WaitUntilMayConnect());
    const bool is_retry = failure_count > 0;
    const TimePoint start_time = Clock::now();
    absl::Status status = co_await OpenFlow(/*may_reuse_connection=*/!is_retry);
    wait_times_.network += Clock::now() - start_time;
    const uint64_t earlier_bytes = queue_.acknowledged_bytes();
    if (status.ok()) status = co_await SendPayload();
    if (queue_.acknowledged_bytes() > earlier_bytes) failure_count = 0;
    if (!absl::IsUnavailable(status)) co_return status;
    CO_RETURN_IF_ERROR(CheckNotAborted());
    const bool is_refused = is_retry && Clock::now() < start_time + kMaxRefusalTime;
    if (is_refused || ++failure_count == kMaxConsecutiveFailures) co_return status;
    DropConnection();
    options_.reconnections->Increment();
  }
}

Task<absl::Status> FlowSender::WaitUntilMayConnect() {
  while (true) {
    CO_RETURN_IF_ERROR(CheckNotAborted());
    const TimePoint now = Clock::now();
    const TimePoint connect_at =
        options_.holds_lease(now) ? pacer_.GetConnectTime(now) : now + kLeasePollInterval;
    if (connect_at <= now) co_return absl::OkStatus();
    co_await WaitOut({.end = connect_at});
  }
}

Task<absl::Status> FlowSender::OpenFlow(bool may_reuse_connection) {
  if (may_reuse_connection) connection_ = options_.connections->Take(options_.destination);
  const bool is_reused = connection_ != nullptr;
  if (!is_reused) CO_RETURN_IF_ERROR(co_await OpenConnection());
  CO_ASSIGN_OR_RETURN(const TransportSample sample, Sample());
  if (is_reused) pacer_.ExcludeEarlierTraffic(sample);
  CO_RETURN_IF_ERROR(connection_->SetKeepAlive(kKeepAliveInterval));
  FlowHeader header = options_.header;
  const uint64_t frame_bytes = pacer_.GetAlignedFrameBytes(sample);
  header.long_frame_size =
      frame_bytes > sample.segment_bytes ? 1 + (frame_bytes / kFrameSizeUnitBytes) : 0;
  // The header shares a packet with the last handshake message.
  const uint32_t connection_index = connection_count_++;
  if (connection_index == 0) co_return connection_->tls.Encrypt(ViewRecord(header));
  header.flow_index = header.flow_index.value() | kResumedFlowBit;
  CO_RETURN_IF_ERROR(connection_->tls.Encrypt(ViewRecord(header)));
  FlowResumption resumption{};
  resumption.connection_index = connection_index;
  resumption.payload_offset = queue_.Rewind();
  co_return connection_->tls.Encrypt(ViewRecord(resumption));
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
      CO_ASSIGN_OR_RETURN(const std::optional<Pause> pause,
                          SendFrame(connection.ciphertext().size()));
      if (pause) co_await WaitOut({.end = pause->end});
    }
    co_await connection.WaitForInput();
  }
}

Task<absl::Status> FlowSender::SendPayload() {
  while (true) {
    CO_RETURN_IF_ERROR(CheckNotAborted());
    if (const uint64_t pending_bytes = GetPendingBytes(); pending_bytes > 0) {
      CO_ASSIGN_OR_RETURN(const std::optional<Pause> pause, SendFrame(pending_bytes));
      if (!pause) continue;
      // The next flow that writes then gets this buffer while it is in the cache.
      connection_->tls.ciphertext().shrink_to_fit();
      co_await WaitOut(*pause);
    } else if (!queue_.is_all_taken()) {
      co_await record_ready_.Wait();
    } else {
      co_return co_await WaitForAcknowledgement();
    }
  }
}

Task<absl::Status> FlowSender::WaitForAcknowledgement() {
  Duration interval = kFirstAcknowledgementPoll;
  while (true) {
    CO_ASSIGN_OR_RETURN(const TransportSample sample, Sample());
    if (sample.unacknowledged_bytes == 0) co_return absl::OkStatus();
    if (sample.is_closed) co_return MakeClosedError();
    co_await WaitOut({.end = Clock::now() + interval, .total = &wait_times_.network});
    interval = std::min(2 * interval, pacer_.GetPollInterval(Clock::now()));
  }
}

Task<void> FlowSender::WaitOut(Pause pause) {
  const TimePoint start_time = Clock::now();
  co_await grant_changed_.WaitUntil(pause.end);
  const TimePoint now = Clock::now();
  const TimePoint due_time = std::min(pause.end, now);
  if (pause.total != nullptr) *pause.total += due_time - start_time;
  if (now - due_time > kTimerTolerance) wait_times_.cpu += now - due_time;
}

void FlowSender::DropConnection() {
  if (!connection_) return;
  pacer_.EndConnection(connection_->Sample().value_or(TransportSample()), Clock::now());
  ResetSocket(connection_->tls.socket());
  connection_.reset();
  queue_.Rewind();
  sampled_busy_time_ = {};
  has_bytes_in_flight_ = false;
}

absl::Status FlowSender::CheckNotAborted() const {
  return is_aborted_ ? absl::AbortedError("the flow was aborted") : absl::OkStatus();
}

uint64_t FlowSender::GetPendingBytes() {
  const uint64_t target_bytes =
      std::min(pacer_.GetBatchBytes(queue_.record_bytes()), options_.queue_bytes);
  const uint64_t encrypted_bytes = connection_->tls.ciphertext().size();
  return encrypted_bytes +
         queue_.GetReadyCiphertextBytes(SubtractSaturating(target_bytes, encrypted_bytes));
}

// Encrypts just before a write, so that the kernel copies the ciphertext from the cache.
absl::Status FlowSender::EncryptRecords(uint64_t min_bytes) {
  TlsSocket& tls = connection_->tls;
  if (tls.ciphertext().size() >= min_bytes) return absl::OkStatus();
  tls.ciphertext().reserve(std::min(pacer_.GetFrameBytes(), options_.queue_bytes) +
                           (2 * kMaxTlsRecordBytes));
  while (tls.ciphertext().size() < min_bytes) {
    const std::string_view record = queue_.GetNextRecord();
    if (record.empty()) break;
    RETURN_IF_ERROR(tls.Encrypt(record));
    queue_.MarkRecordTaken(connection_->written_bytes + tls.ciphertext().size());
  }
  if (has_capacity()) capacity_available_.NotifyAll();
  return absl::OkStatus();
}

absl::StatusOr<std::optional<FlowSender::Pause>> FlowSender::SendFrame(uint64_t pending_bytes) {
  ASSIGN_OR_RETURN(const TransportSample sample, Sample());
  if (sample.is_closed) return MakeClosedError();
  const TimePoint now = Clock::now();
  if (!options_.holds_lease(now)) return Pause{.end = now + kLeasePollInterval};
  const FlowPacer::Decision decision = pacer_.Decide(sample, pending_bytes, now);
  if (decision.write_bytes == 0) {
    return Pause{.end = decision.retry_at,
                 .total = decision.awaits_acknowledgement ? &wait_times_.network : nullptr};
  }
  const TimePoint deadline = decision.exceeds_base_window
                                 ? std::max(pacer_.GetYieldDeadline(), decision.retry_at)
                                 : pacer_.GetYieldDeadline();
  if (deadline > now) {
    const TimePoint drain_time = options_.get_read_drain_time(now);
    if (drain_time > now) {
      return Pause{.end = std::min(drain_time, deadline), .total = &wait_times_.reads};
    }
  }
  // FlowConnection::SendFrame leaves one byte corked if two more follow.
  RETURN_IF_ERROR(EncryptRecords(std::min(decision.write_bytes + 2, pending_bytes)));
  ASSIGN_OR_RETURN(const size_t count, connection_->SendFrame(decision.write_bytes, sample));
  pacer_.RecordWrite(sample, count);
  has_bytes_in_flight_ = true;
  options_.sent_bytes->Increment(static_cast<double>(count));
  if (count == 0) return Pause{.end = decision.retry_at, .total = &wait_times_.network};
  return std::nullopt;
}

absl::StatusOr<TransportSample> FlowSender::Sample() {
  RETURN_IF_ERROR(CheckNotAborted());
  ASSIGN_OR_RETURN(const TransportSample sample, connection_->Sample());
  connection_->AdaptCongestionControl(sample);
  queue_.ReleaseAcknowledged(
      SubtractSaturating(connection_->written_bytes, sample.unacknowledged_bytes));
  // The kernel also counts the time in which it only holds a corked byte.
  if (has_bytes_in_flight_) transmit_time_ += sample.busy_time - sampled_busy_time_;
  sampled_busy_time_ = sample.busy_time;
  has_bytes_in_flight_ = sample.unacknowledged_bytes > sample.unsent_bytes;
  return sample;
}

}  // namespace stripeline
