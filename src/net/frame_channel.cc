#include "net/frame_channel.h"

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/crc.hpp>

namespace stripeline {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
constexpr size_t kTlsRecordBytes = 16 * kKiB;
// Ciphertext is handed to the kernel in batches of this size.
constexpr size_t kFlushBytes = 96 * kKiB;
// Other tasks run at least once per this many bytes, even if the socket never blocks.
constexpr size_t kYieldBytes = 256 * kKiB;

uint64_t GetFrameSize(const OutgoingFrame& frame) {
  return sizeof(FrameHeader) + frame.message.size() + frame.payload.size();
}

// Appends `frame` to `output`, but no more of its payload than fills one TLS record. Returns the
// rest of the payload.
std::string_view AppendFrame(const OutgoingFrame& frame, std::string& output) {
  FrameHeader header{};
  header.call_id = frame.call_id;
  header.code = frame.code;
  header.message_size = frame.message.size();
  header.payload_size = frame.payload.size();
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  output.append(frame.message);
  const std::string_view payload = frame.payload;
  const size_t count = std::min(payload.size(), kTlsRecordBytes - output.size() % kTlsRecordBytes);
  output.append(payload.substr(0, count));
  return payload.substr(count);
}

}  // namespace

uint32_t GetMethodId(const google::protobuf::Descriptor& request_type) {
  boost::crc_32_type checksum;
  checksum.process_bytes(request_type.full_name().data(), request_type.full_name().size());
  return checksum.checksum();
}

absl::Status CheckFrameSize(uint64_t message_size, uint64_t payload_size) {
  if (message_size <= kMaxRpcMessageBytes && payload_size <= kMaxRpcPayloadBytes) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "RPC frame is too large: message_size=%d (limit %d) payload_size=%d (limit %d)", message_size,
      kMaxRpcMessageBytes, payload_size, kMaxRpcPayloadBytes));
}

FrameChannel::FrameChannel(Executor executor, TlsContext tls, int receive_window_bytes)
    : executor_(std::move(executor)),
      tls_(std::move(tls)),
      receive_window_bytes_(receive_window_bytes) {}

Task<absl::Status> FrameChannel::Open(Socket socket, TlsSocket::Side side, Address peer) {
  if (is_closed_) co_return absl::UnavailableError("the connection was closed");
  socket_.emplace(std::move(socket), tls_, side);
  const TimeoutGuard guard(executor_, kHandshakeTimeout, [this] { Close(); });
  CO_RETURN_IF_ERROR(co_await RunHandshake());
  CO_RETURN_IF_ERROR(socket_->CheckPeerName(peer));
  socket_->EnableReadAhead();
  Spawn(executor_, [self = shared_from_this()]() -> Task<void> {
    // The reader reports the failure.
    (co_await self->WriteFrames()).IgnoreError();
    self->Close();
  });
  co_return absl::OkStatus();
}

Task<absl::Status> FrameChannel::RunHandshake() {
  while (true) {
    const absl::StatusOr<bool> is_finished = socket_->AdvanceHandshake();
    // After a failure, this sends the alert that tells the peer why.
    const absl::Status flush_status = co_await Flush();
    CO_RETURN_IF_ERROR(is_finished.status());
    if (*is_finished || !flush_status.ok()) co_return flush_status;
    CO_RETURN_IF_ERROR(co_await WaitForSocket(Socket::wait_read));
  }
}

void FrameChannel::Send(OutgoingFrame frame) {
  if (is_closed_) return;
  queued_bytes_ += GetFrameSize(frame);
  queue_.push_back(std::move(frame));
  queue_changed_.NotifyOne();
}

void FrameChannel::Withdraw(uint32_t call_id) {
  const auto frame = std::ranges::find(queue_, call_id, &OutgoingFrame::call_id);
  if (frame == queue_.end()) return;
  queued_bytes_ -= GetFrameSize(*frame);
  queue_.erase(frame);
}

void FrameChannel::Close() {
  is_closed_ = true;
  if (socket_) ResetSocket(socket_->socket());
  queue_.clear();
  queued_bytes_ = 0;
  queue_changed_.NotifyOne();
}

Task<absl::Status> FrameChannel::WriteFrames() {
  while (!is_closed_) {
    if (queue_.empty()) {
      // A process has thousands of idle connections.
      if (socket_->ciphertext().capacity() > kTlsRecordBytes) socket_->ciphertext().shrink_to_fit();
      co_await queue_changed_.Wait();
      continue;
    }
    // Small frames share a record; the bulk of a payload is encrypted without a copy.
    std::string batch;
    OutgoingFrame last_frame;
    std::string_view remainder;
    while (!queue_.empty() && batch.size() < kTlsRecordBytes && remainder.empty()) {
      last_frame = std::move(queue_.front());
      queue_.pop_front();
      queued_bytes_ -= GetFrameSize(last_frame);
      remainder = AppendFrame(last_frame, batch);
    }
    if (!remainder.empty()) socket_->ciphertext().reserve(kFlushBytes + kTlsRecordBytes);
    CO_RETURN_IF_ERROR(co_await WriteBytes(batch));
    CO_RETURN_IF_ERROR(co_await WriteBytes(remainder));
    CO_RETURN_IF_ERROR(co_await Flush());
  }
  co_return absl::OkStatus();
}

Task<absl::Status> FrameChannel::WriteBytes(std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kTlsRecordBytes) {
    CO_RETURN_IF_ERROR(socket_->Encrypt(bytes.substr(offset, kTlsRecordBytes)));
    if (socket_->ciphertext().size() >= kFlushBytes) CO_RETURN_IF_ERROR(co_await Flush());
  }
  co_return absl::OkStatus();
}

Task<absl::Status> FrameChannel::Flush() {
  while (const size_t size = socket_->ciphertext().size()) {
    CO_ASSIGN_OR_RETURN(const size_t count, socket_->SendCiphertext(size));
    bytes_since_yield_ += count;
    if (count == 0) CO_RETURN_IF_ERROR(co_await WaitForSocket(Socket::wait_write));
  }
  co_await YieldIfBusy();
  co_return absl::OkStatus();
}

Task<absl::Status> FrameChannel::ReadBytes(std::span<char> destination) {
  while (!destination.empty()) {
    const absl::StatusOr<size_t> count = socket_->ReadSome(destination);
    if (!count.ok()) {
      co_return absl::UnavailableError(absl::StrCat("connection lost: ", count.status().message()));
    }
    destination = destination.subspan(*count);
    if (*count > 0) receive_time_ = Clock::now();
    bytes_since_yield_ += *count;
    if (*count == 0) CO_RETURN_IF_ERROR(co_await WaitForSocket(Socket::wait_read));
    co_await YieldIfBusy();
  }
  co_return absl::OkStatus();
}

Task<absl::Status> FrameChannel::WaitForSocket(Socket::wait_type type) {
  if (type == Socket::wait_read) RestoreReceiveWindow(socket_->socket(), receive_window_bytes_);
  bytes_since_yield_ = 0;
  boost::system::error_code error;
  co_await socket_->socket().async_wait(type, asio::redirect_error(asio::use_awaitable, error));
  co_return ToStatus(error, "connection lost");
}

Task<void> FrameChannel::YieldIfBusy() {
  if (bytes_since_yield_ < kYieldBytes) co_return;
  bytes_since_yield_ = 0;
  co_await asio::post(executor_, asio::use_awaitable);
}

Task<absl::StatusOr<ReceivedFrame>> FrameChannel::Receive() {
  FrameHeader header{};
  CO_RETURN_IF_ERROR(co_await ReadBytes({reinterpret_cast<char*>(&header), sizeof(header)}));
  CO_RETURN_IF_ERROR(CheckFrameSize(header.message_size.value(), header.payload_size.value()));
  ReceivedFrame frame{.call_id = header.call_id.value(), .code = header.code.value()};
  frame.message.resize(header.message_size.value());
  CO_RETURN_IF_ERROR(co_await ReadBytes(frame.message));
  frame.payload = ByteBuffer::Allocate(header.payload_size.value());
  CO_RETURN_IF_ERROR(co_await ReadBytes(frame.payload.span()));
  co_return frame;
}

}  // namespace stripeline
