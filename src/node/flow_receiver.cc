#include "node/flow_receiver.h"

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "base/wire_cost.h"

namespace stripeline {
namespace {

// OpenSSL's buffers and state.
constexpr uint64_t kTlsMemoryBytes = 144 * kKiB;

absl::Status MakeAbortedError() { return absl::AbortedError("the flow was aborted"); }

}  // namespace

Task<absl::Status> AcceptFlowHandshake(TlsSocket& connection) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_finished, connection.AdvanceHandshake());
    // The sender's grant covers these messages, and they fit any socket buffer.
    CO_RETURN_IF_ERROR(connection.SendCiphertext(connection.ciphertext().size()).status());
    if (is_finished) break;
    co_await connection.WaitForInput();
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<FlowHeader>> ReadFlowHeader(TlsSocket& connection) {
  FlowHeader header{};
  std::span<char> unread(reinterpret_cast<char*>(&header), sizeof(header));
  while (!unread.empty()) {
    CO_ASSIGN_OR_RETURN(const size_t count, connection.ReadSome(unread));
    unread = unread.subspan(count);
    if (count == 0) co_await connection.WaitForInput();
  }
  co_return header;
}

FlowReceiver::FlowReceiver(std::string sender_name, uint64_t payload_bytes, uint64_t queue_bytes,
                           prometheus::Counter& received_bytes)
    : sender_name_(std::move(sender_name)),
      payload_bytes_(payload_bytes),
      queue_bytes_(queue_bytes),
      received_bytes_(received_bytes) {
  // With twice the limit, the queue moves each byte at most once to make room.
  plaintext_.reserve(std::min(payload_bytes, 2 * queue_bytes + kMaxTlsRecordBytes));
}

uint64_t FlowReceiver::EstimateMemoryBytes(uint64_t payload_bytes, uint64_t queue_bytes) {
  return kTlsMemoryBytes + std::min(payload_bytes, 2 * queue_bytes);
}

absl::Status FlowReceiver::Attach(const FlowHeader& header,
                                  std::unique_ptr<TlsSocket>& connection) {
  if (is_aborted_) return MakeAbortedError();
  RETURN_IF_ERROR(connection->CheckPeerName({.name = sender_name_}));
  if (was_attached_ || header.payload_bytes.value() != payload_bytes_) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "unexpected connection: is_duplicate=%d payload_bytes=%d expected_payload_bytes=%d",
        was_attached_, header.payload_bytes.value(), payload_bytes_));
  }
  was_attached_ = true;
  has_long_frames_ = header.has_long_frames.value() != 0;
  connection_ = std::move(connection);
  readable_.NotifyAll();
  return absl::OkStatus();
}

Task<absl::StatusOr<std::unique_ptr<TlsSocket>>> FlowReceiver::Run() {
  const uint64_t record_bytes = ChooseRecordBytes(payload_bytes_);
  uint64_t unread_bytes = payload_bytes_;
  while (unread_bytes > 0) {
    if (is_aborted_) co_return MakeAbortedError();
    if (!connection_ || plaintext_.size() >= queue_bytes_) {
      co_await readable_.Wait();
      continue;
    }
    const auto buffer = plaintext_.prepare(std::min(unread_bytes, kMaxTlsRecordBytes));
    CO_ASSIGN_OR_RETURN(const size_t count,
                        connection_->ReadSome({static_cast<char*>(buffer.data()), buffer.size()}));
    if (count == 0) {
      if (has_long_frames_) connection_->DeferWakeup(std::min(unread_bytes, record_bytes));
      co_await connection_->WaitForInput();
      continue;
    }
    plaintext_.commit(count);
    unread_bytes -= count;
    received_bytes_.Increment(static_cast<double>(count));
    bytes_queued_.NotifyAll();
  }
  connection_->ResetWakeup();
  // The marker also acknowledges the last segment at once. If the sender has closed the connection
  // by now, the read of the next header fails.
  if (connection_->Encrypt({&kFlowMarker, 1}).ok()) {
    connection_->SendCiphertext(connection_->ciphertext().size()).IgnoreError();
  }
  co_return std::move(connection_);
}

void FlowReceiver::Abort() {
  is_aborted_ = true;
  if (connection_) ResetSocket(connection_->socket());
  readable_.NotifyAll();
  bytes_queued_.NotifyAll();
}

Task<absl::Status> FlowReceiver::WaitForBytes(size_t size) {
  wait_start_time_ = Clock::now();
  while (plaintext_.size() < size && !is_aborted_) co_await bytes_queued_.Wait();
  wait_time_ = GetWaitTime();
  wait_start_time_.reset();
  co_return is_aborted_ ? MakeAbortedError() : absl::OkStatus();
}

void FlowReceiver::Consume(size_t size) {
  plaintext_.consume(size);
  readable_.NotifyAll();
}

Duration FlowReceiver::GetWaitTime() const {
  return wait_start_time_ ? wait_time_ + (Clock::now() - *wait_start_time_) : wait_time_;
}

}  // namespace stripeline
