#include "gateway/http/client_stream.h"

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <utility>

#include "base/units.h"
#include "base/wire_cost.h"

namespace stripeline::gateway {
namespace {

using ErrorCode = boost::system::error_code;

// The client's progress is checked after each write of this size.
constexpr size_t kMaxWriteBytes = 256 * kKiB;
// Ciphertext is handed to the kernel in batches of this size, while it is in the cache.
constexpr size_t kMaxEncryptedBytes = 128 * kKiB;
// Other connections run at least once per this many bytes, even if the socket never blocks.
constexpr size_t kYieldBytes = 256 * kKiB;
constexpr size_t kDiscardBufferBytes = 16 * kKiB;

std::string_view TakePrefix(std::string_view& bytes, size_t max_size) {
  const std::string_view prefix = bytes.substr(0, max_size);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

}  // namespace

ClientStream::ClientStream(Socket socket, const TlsContext& tls) : timer_(socket.get_executor()) {
  if (tls != nullptr) {
    tls_.emplace(std::move(socket), tls, TlsSocket::Side::kServer);
  } else {
    plain_.emplace(std::move(socket)).non_blocking(true);
  }
}

void ClientStream::Close() {
  ErrorCode error;
  // NOLINTNEXTLINE(bugprone-unused-return-value): the descriptor is released in any case.
  socket().close(error);
}

Task<absl::Status> ClientStream::RunHandshake(TimePoint deadline) {
  while (tls_) {
    const absl::StatusOr<bool> is_finished = tls_->AdvanceHandshake();
    // After a failure, this sends the alert that tells the client why.
    for (std::string_view empty; HasUnsentBytes();) {
      CO_RETURN_IF_ERROR((co_await WriteSome(empty, empty, deadline)).status());
    }
    if (!is_finished.ok() || *is_finished) co_return is_finished.status();
    CO_RETURN_IF_ERROR(co_await WaitForSocket(Socket::wait_read, deadline));
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<size_t>> ClientStream::ReadSome(std::span<char> buffer, TimePoint deadline) {
  if (!tls_) co_return co_await ReceiveSome(buffer, deadline);
  if (bytes_since_yield_ >= kYieldBytes) co_await Yield();
  for (bool must_wait = tls_->IsInputDrained();; must_wait = true) {
    if (must_wait) CO_RETURN_IF_ERROR(co_await WaitForSocket(Socket::wait_read, deadline));
    CO_ASSIGN_OR_RETURN(const size_t byte_count, DecryptInput(buffer));
    bytes_since_yield_ += byte_count;
    if (byte_count > 0) co_return byte_count;
  }
}

Task<absl::StatusOr<size_t>> ClientStream::WriteSome(std::string_view& header,
                                                     std::string_view& body, TimePoint deadline) {
  if (bytes_since_yield_ >= kYieldBytes) co_await Yield();
  while (true) {
    CO_ASSIGN_OR_RETURN(const size_t byte_count,
                        tls_ ? SendEncrypted(header, body) : SendPlain(header, body));
    bytes_since_yield_ += byte_count;
    if (byte_count > 0) co_return byte_count;
    CO_RETURN_IF_ERROR(co_await WaitForSocket(Socket::wait_write, deadline));
  }
}

Task<void> ClientStream::DiscardInput(TimePoint deadline) {
  ErrorCode error;
  // NOLINTNEXTLINE(bugprone-unused-return-value): a failure shows in the next read.
  socket().shutdown(Socket::shutdown_send, error);
  std::string buffer(kDiscardBufferBytes, '\0');
  while (Clock::now() < deadline && (co_await ReceiveSome(buffer, deadline)).ok()) {
  }
}

absl::StatusOr<size_t> ClientStream::DecryptInput(std::span<char> buffer) {
  size_t filled_bytes = 0;
  do {
    const absl::StatusOr<size_t> byte_count = tls_->ReadSome(buffer.subspan(filled_bytes));
    // The next call returns the error again.
    if (!byte_count.ok() && filled_bytes == 0) return byte_count.status();
    if (byte_count.value_or(0) == 0) break;
    filled_bytes += *byte_count;
  } while (filled_bytes < std::min(buffer.size(), kYieldBytes) && !tls_->IsInputDrained());
  return filled_bytes;
}

absl::StatusOr<size_t> ClientStream::SendPlain(std::string_view& header, std::string_view& body) {
  const std::array buffers = {asio::buffer(header), asio::buffer(body, kMaxWriteBytes)};
  ErrorCode error;
  const size_t byte_count = plain_->write_some(buffers, error);
  if (error && error != asio::error::would_block) return ToStatus(error, "send");
  body.remove_prefix(byte_count - TakePrefix(header, byte_count).size());
  return byte_count;
}

absl::StatusOr<size_t> ClientStream::SendEncrypted(std::string_view& header,
                                                   std::string_view& body) {
  ByteQueue& ciphertext = tls_->ciphertext();
  if (ciphertext.size() == 0) {
    ciphertext.reserve(std::min(header.size() + body.size(), kMaxEncryptedBytes) + kKiB);
    for (size_t size = 0; size < kMaxEncryptedBytes && !(header.empty() && body.empty());
         size += kMaxTlsRecordBytes) {
      const std::string_view prefix = TakePrefix(header, kMaxTlsRecordBytes);
      RETURN_IF_ERROR(tls_->Encrypt(prefix, TakePrefix(body, kMaxTlsRecordBytes - prefix.size())));
    }
  }
  ASSIGN_OR_RETURN(const size_t byte_count, tls_->SendCiphertext(ciphertext.size()));
  // A gateway has thousands of idle connections.
  if (ciphertext.size() == 0 && body.empty()) ciphertext.shrink_to_fit();
  return byte_count;
}

Task<absl::StatusOr<size_t>> ClientStream::ReceiveSome(std::span<char> buffer, TimePoint deadline) {
  SetDeadline(deadline);
  ErrorCode error;
  const size_t byte_count = co_await socket().async_read_some(
      asio::buffer(buffer.data(), buffer.size()), asio::redirect_error(asio::use_awaitable, error));
  CO_RETURN_IF_ERROR(FinishWait(error));
  co_return byte_count;
}

Task<absl::Status> ClientStream::WaitForSocket(Socket::wait_type type, TimePoint deadline) {
  SetDeadline(deadline);
  ErrorCode error;
  co_await socket().async_wait(type, asio::redirect_error(asio::use_awaitable, error));
  co_return FinishWait(error);
}

Task<void> ClientStream::Yield() {
  bytes_since_yield_ = 0;
  return asio::post(timer_.get_executor(), asio::use_awaitable);
}

void ClientStream::SetDeadline(TimePoint deadline) {
  deadline_ = deadline;
  if (deadline >= timer_time_) return;
  timer_time_ = deadline;
  timer_.expires_at(deadline);
  timer_.async_wait([weak = weak_from_this()](const ErrorCode& error) {
    const std::shared_ptr<ClientStream> self = weak.lock();
    if (error || self == nullptr) return;
    self->timer_time_ = TimePoint::max();
    if (Clock::now() >= self->deadline_) return self->Close();
    self->SetDeadline(self->deadline_);
  });
}

absl::Status ClientStream::FinishWait(const ErrorCode& error) {
  const TimePoint deadline = std::exchange(deadline_, TimePoint::max());
  bytes_since_yield_ = 0;
  if (!error) return absl::OkStatus();
  return absl::UnavailableError(Clock::now() >= deadline ? "timeout" : error.message());
}

}  // namespace stripeline::gateway
