#include "net/frame_channel.h"

#include <algorithm>
#include <boost/asio/read.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/asio/write.hpp>
#include <boost/crc.hpp>
#include <cstring>

namespace stripeline {
namespace {

constexpr Duration kHandshakeTimeout = 10s;
constexpr size_t kTlsRecordBytes = 16 * kKiB;

uint64_t GetPayloadSize(const OutgoingFrame& frame) {
  return frame.payload ? frame.payload->size() : 0;
}

uint64_t GetFrameSize(const OutgoingFrame& frame) {
  return sizeof(FrameHeader) + frame.message.size() + GetPayloadSize(frame);
}

// Appends `frame` to `output`, but no more of its payload than fills one TLS record. Returns the
// rest of the payload.
std::string_view AppendFrame(const OutgoingFrame& frame, std::string& output) {
  FrameHeader header{};
  header.call_id = frame.call_id;
  header.code = frame.code;
  header.message_size = frame.message.size();
  header.payload_size = GetPayloadSize(frame);
  output.append(reinterpret_cast<const char*>(&header), sizeof(header));
  output.append(frame.message);
  if (!frame.payload) return {};
  const std::string_view payload = *frame.payload;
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

FrameChannel::FrameChannel(const Executor& executor, TlsContext tls)
    : tls_(std::move(tls)), stream_(executor, *tls_), read_buffer_(kTlsRecordBytes, '\0') {}

Task<absl::Status> FrameChannel::Open(Socket socket, asio::ssl::stream_base::handshake_type side) {
  if (is_closed_) co_return absl::UnavailableError("the connection was closed");
  stream_.next_layer() = std::move(socket);
  const TimeoutGuard guard(stream_.get_executor(), kHandshakeTimeout, [this] { Close(); });
  boost::system::error_code error;
  co_await stream_.async_handshake(side, asio::redirect_error(asio::use_awaitable, error));
  CO_RETURN_IF_ERROR(ToStatus(error, "TLS handshake"));
  Spawn(stream_.get_executor(), [self = shared_from_this()] { return self->WriteFrames(); });
  co_return absl::OkStatus();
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
  ResetSocket(stream_.next_layer());
  queue_.clear();
  queued_bytes_ = 0;
  queue_changed_.NotifyOne();
}

Task<void> FrameChannel::WriteFrames() {
  boost::system::error_code error;
  auto token = asio::redirect_error(asio::use_awaitable, error);
  while (!is_closed_ && !error) {
    if (queue_.empty()) {
      co_await queue_changed_.Wait();
      continue;
    }
    // Small frames share a record; the bulk of a payload is written without a copy.
    std::string batch;
    OutgoingFrame last_frame;
    std::string_view remainder;
    while (!queue_.empty() && batch.size() < kTlsRecordBytes && remainder.empty()) {
      last_frame = std::move(queue_.front());
      queue_.pop_front();
      queued_bytes_ -= GetFrameSize(last_frame);
      remainder = AppendFrame(last_frame, batch);
    }
    co_await asio::async_write(stream_, asio::buffer(batch), token);
    if (!error && !remainder.empty()) {
      co_await asio::async_write(stream_, asio::buffer(remainder), token);
    }
  }
  Close();
}

Task<absl::Status> FrameChannel::ReadBytes(std::string& destination, size_t size) {
  boost::system::error_code error;
  auto token = asio::redirect_error(asio::use_awaitable, error);
  destination.reserve(size);
  while (!error) {
    const size_t count = std::min(unread_.size(), size - destination.size());
    destination.append(unread_.substr(0, count));
    unread_.remove_prefix(count);
    if (destination.size() == size) break;
    unread_ = {read_buffer_.data(),
               co_await stream_.async_read_some(asio::buffer(read_buffer_), token)};
  }
  co_return ToStatus(error, "connection lost");
}

Task<absl::StatusOr<ReceivedFrame>> FrameChannel::Receive() {
  std::string header_bytes;
  CO_RETURN_IF_ERROR(co_await ReadBytes(header_bytes, sizeof(FrameHeader)));
  FrameHeader header{};
  std::memcpy(&header, header_bytes.data(), sizeof(header));
  CO_RETURN_IF_ERROR(CheckFrameSize(header.message_size.value(), header.payload_size.value()));
  ReceivedFrame frame{.call_id = header.call_id.value(), .code = header.code.value()};
  CO_RETURN_IF_ERROR(co_await ReadBytes(frame.message, header.message_size.value()));
  CO_RETURN_IF_ERROR(co_await ReadBytes(frame.payload, header.payload_size.value()));
  co_return frame;
}

}  // namespace stripeline
