#include "net/frame_channel.h"

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/crc.hpp>

#include "base/wire_cost.h"

namespace stripeline {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
// Ciphertext is handed to the kernel in batches of this size.
constexpr size_t kFlushBytes = 96 * kKiB;
// Other tasks run at least once per this many bytes, even if the socket never blocks.
constexpr size_t kYieldBytes = 256 * kKiB;

uint64_t GetFrameSize(const OutgoingFrame& frame) {
  return sizeof(FrameHeader) + frame.message.size() + frame.payload.size();
}

void AppendHeaderAndMessage(const OutgoingFrame& frame, std::string& output) {
  FrameHeader header{};
  header.call_id = frame.call_id;
  header.code = frame.code;
  header.message_size = frame.message.size();
  header.payload_size = frame.payload.size();
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  output.append(frame.message);
}

std::string_view TakePrefix(std::string_view& bytes, size_t max_size) {
  const std::string_view prefix = bytes.substr(0, max_size);
  bytes.remove_prefix(prefix.size());
  return prefix;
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
  ByteQueue& ciphertext = socket_->ciphertext();
  while (!is_closed_) {
    if (queue_.empty() && ciphertext.size() > 0) {
      CO_RETURN_IF_ERROR(co_await Flush());
      continue;
    }
    if (queue_.empty()) {
      // A process has thousands of idle connections.
      if (ciphertext.capacity() > kMaxTlsRecordBytes) ciphertext.shrink_to_fit();
      co_await queue_changed_.Wait();
      continue;
    }
    // Frames share a record up to the first payload, which is encrypted without a copy.
    std::string batch;
    OutgoingFrame last_frame;
    while (!queue_.empty() && batch.size() < kMaxTlsRecordBytes && last_frame.payload.empty()) {
      last_frame = std::move(queue_.front());
      queue_.pop_front();
      queued_bytes_ -= GetFrameSize(last_frame);
      AppendHeaderAndMessage(last_frame, batch);
    }
    std::string_view messages = batch;
    std::string_view payload = last_frame.payload;
    if (!payload.empty()) ciphertext.reserve(kFlushBytes + (2 * kMaxTlsRecordBytes));
    while (!messages.empty() || !payload.empty()) {
      const std::string_view prefix = TakePrefix(messages, kMaxTlsRecordBytes);
      CO_RETURN_IF_ERROR(
          socket_->Encrypt(prefix, TakePrefix(payload, kMaxTlsRecordBytes - prefix.size())));
      if (ciphertext.size() >= kFlushBytes) CO_RETURN_IF_ERROR(co_await Flush());
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> FrameChannel::Flush() {
  while (const size_t size = socket_->ciphertext().size()) {
    CO_ASSIGN_OR_RETURN(const size_t count, socket_->SendCiphertext(size));
    bytes_since_yield_ += count;
    if (count < size) CO_RETURN_IF_ERROR(co_await WaitForSocket(Socket::wait_write));
  }
  if (bytes_since_yield_ >= kYieldBytes) co_await Yield();
  co_return absl::OkStatus();
}

Task<absl::Status> FrameChannel::WaitForSocket(Socket::wait_type type) {
  if (type == Socket::wait_read) RestoreReceiveWindow(socket_->socket(), receive_window_bytes_);
  bytes_since_yield_ = 0;
  boost::system::error_code error;
  co_await socket_->socket().async_wait(type, asio::redirect_error(asio::use_awaitable, error));
  co_return ToStatus(error, "connection lost");
}

Task<void> FrameChannel::Yield() {
  bytes_since_yield_ = 0;
  return asio::post(executor_, asio::use_awaitable);
}

Task<absl::StatusOr<ReceivedFrame>> FrameChannel::Receive() {
  FrameHeader header{};
  ReceivedFrame frame;
  // The header sets the sizes of the other two.
  std::array<std::span<char>, 3> parts = {{{reinterpret_cast<char*>(&header), sizeof(header)}}};
  for (std::span<char>& part : parts) {
    while (!part.empty()) {
      if (socket_->IsInputDrained()) CO_RETURN_IF_ERROR(co_await WaitForSocket(Socket::wait_read));
      if (bytes_since_yield_ >= kYieldBytes) co_await Yield();
      const absl::StatusOr<size_t> count = socket_->ReadSome(part);
      if (!count.ok()) {
        co_return absl::UnavailableError(
            absl::StrCat("connection lost: ", count.status().message()));
      }
      part = part.subspan(*count);
      if (*count > 0) receive_time_ = Clock::now();
      bytes_since_yield_ += *count;
    }
    if (&part != &parts.front()) continue;
    CO_RETURN_IF_ERROR(CheckFrameSize(header.message_size.value(), header.payload_size.value()));
    frame = {.call_id = header.call_id.value(),
             .code = header.code.value(),
             .message = std::string(header.message_size.value(), '\0'),
             .payload = ByteBuffer::Allocate(header.payload_size.value())};
    parts[1] = frame.message;
    parts[2] = frame.payload.span();
  }
  co_return frame;
}

}  // namespace stripeline
