#include "net/tls_socket.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <utility>

#include "base/saturating.h"
#include "base/units.h"
#include "base/wire_cost.h"
#include "net/certificates.h"
#include "net/tls_secrets.h"

namespace stripeline {
namespace {

// Lets one recv() fetch several records.
constexpr size_t kReadAheadBytes = 96 * kKiB;

constexpr auto kRecordOverheadBytes = static_cast<uint64_t>(kTlsRecordOverheadBytes);

// Returns a BIO that appends what is written to `queue`.
BIO* CreateQueueBio(ByteQueue& queue) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* created = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "byte queue");
    BIO_meth_set_write(created, [](BIO* bio, const char* data, int size) {
      AppendBytes(*static_cast<ByteQueue*>(BIO_get_data(bio)), {data, static_cast<size_t>(size)});
      return size;
    });
    BIO_meth_set_ctrl(created, [](BIO*, int command, auto, void*) -> decltype(0L) {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return created;
  }();
  BIO* bio = BIO_new(method);
  BIO_set_data(bio, &queue);
  return bio;
}

}  // namespace

TlsSocket::TlsSocket(Socket socket, const TlsContext& tls, Side side,
                     const TlsRecords::Options& record_options)
    : socket_(std::move(socket)),
      ssl_(SSL_new(tls->native_handle()), SSL_free),
      record_options_(record_options) {
  STRIPELINE_CHECK(ssl_ != nullptr);
  socket_.non_blocking(true);
  SSL_set_bio(ssl_.get(), BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE),
              CreateQueueBio(ciphertext_));
  RetainTrafficSecrets(ssl_.get());
  if (side == Side::kClient) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

// OpenSSL holds the descriptor's number, which may have been reused after a close.
absl::Status TlsSocket::CheckOpen(const char* operation) const {
  if (socket_.is_open()) return absl::OkStatus();
  return absl::AbortedError(absl::StrCat(operation, ": socket is closed"));
}

template <typename Call>
absl::StatusOr<size_t> TlsSocket::Invoke(const char* operation, Call call) {
  ERR_clear_error();
  const int result = call(ssl_.get());
  if (result > 0) return result;
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return 0;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return absl::UnavailableError(
      absl::StrCat(operation, ": ", reason != nullptr ? reason : "the connection was reset"));
}

// OpenSSL does not read ahead, so the first record after the handshake stays in the socket.
absl::StatusOr<bool> TlsSocket::AdvanceHandshake() {
  RETURN_IF_ERROR(CheckOpen("TLS handshake"));
  if (is_established_) return true;
  ASSIGN_OR_RETURN(is_established_, Invoke("TLS handshake", SSL_do_handshake));
  if (!is_established_) return false;
  if (const std::optional<TrafficSecrets> secrets = TakeTrafficSecrets(ssl_.get())) {
    records_.emplace(*secrets, record_options_);
    SSL_free_buffers(ssl_.get());
  } else {
    SSL_set_read_ahead(ssl_.get(), 1);
  }
  return true;
}

PeerIdentity TlsSocket::GetPeerIdentity() const {
  X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  STRIPELINE_CHECK(certificate != nullptr);
  return {.name = ReadCommonName(*certificate),
          .has_control_privilege = X509_check_host(certificate, kControlPrivilege, 0,
                                                   X509_CHECK_FLAG_NO_WILDCARDS, nullptr) == 1,
          .protocol_version = GetProtocolVersion(*ssl_)};
}

absl::Status TlsSocket::CheckPeerName(const Address& expected) const {
  const std::string actual = GetPeerIdentity().name;
  if (expected.name.empty() || actual == expected.name) return absl::OkStatus();
  return absl::UnavailableError(absl::StrCat("wrong peer at ", expected.ToString(),
                                             ": expected=", expected.name, " actual=", actual));
}

absl::Status TlsSocket::Encrypt(std::string_view plaintext, std::string_view suffix) {
  RETURN_IF_ERROR(CheckOpen("TLS write"));
  STRIPELINE_CHECK(is_established_);
  if (records_) {
    records_->Encrypt({plaintext, suffix}, ciphertext_);
    return absl::OkStatus();
  }
  for (const std::string_view part : {plaintext, suffix}) {
    if (part.empty()) continue;
    ASSIGN_OR_RETURN(const size_t count, Invoke("TLS write", [&](SSL* ssl) {
                       return SSL_write(ssl, part.data(), static_cast<int>(part.size()));
                     }));
    if (count < part.size()) return absl::UnavailableError("TLS write: a handshake is in progress");
  }
  return absl::OkStatus();
}

void TlsSocket::EncryptCloseNotify() {
  if (records_) {
    records_->EncryptCloseNotify(ciphertext_);
  } else if (is_established_ && read_status_.ok() && socket_.is_open()) {
    SSL_shutdown(ssl_.get());
  }
}

absl::StatusOr<size_t> TlsSocket::SendCiphertext(size_t max_bytes) {
  boost::system::error_code error;
  const size_t count = socket_.write_some(asio::buffer(ciphertext_.data(), max_bytes), error);
  if (error != asio::error::would_block) RETURN_IF_ERROR(ToStatus(error, "send"));
  ciphertext_.consume(count);
  return count;
}

absl::StatusOr<size_t> TlsSocket::ReadSome(std::span<char> buffer) {
  RETURN_IF_ERROR(CheckOpen("TLS read"));
  RETURN_IF_ERROR(read_status_);
  absl::StatusOr<size_t> count = ReadRecord(buffer);
  read_status_ = count.status();
  if (input_.size() == 0 && unread_plaintext_.empty()) input_.shrink_to_fit();
  return count;
}

absl::StatusOr<size_t> TlsSocket::ReadRecord(std::span<char> buffer) {
  STRIPELINE_CHECK(is_established_);
  if (!records_) {
    ASSIGN_OR_RETURN(const size_t count, Invoke("TLS read", [&](SSL* ssl) {
                       return SSL_read(ssl, buffer.data(), static_cast<int>(buffer.size()));
                     }));
    is_socket_drained_ = count == 0;
    return count;
  }
  while (unread_plaintext_.empty()) {
    ASSIGN_OR_RETURN(const size_t record_size, GetCompleteRecordSize());
    if (record_size == 0) {
      ASSIGN_OR_RETURN(const bool has_received, ReceiveCiphertext());
      if (!has_received) return 0;
      continue;
    }
    ASSIGN_OR_RETURN(
        const std::string_view plaintext,
        records_->Decrypt({static_cast<char*>(input_.data().data()), record_size}, buffer));
    input_.consume(record_size);
    if (plaintext.data() == buffer.data() && !plaintext.empty()) return plaintext.size();
    unread_plaintext_ = plaintext;
  }
  const size_t count = unread_plaintext_.copy(buffer.data(), buffer.size());
  unread_plaintext_.remove_prefix(count);
  return count;
}

absl::StatusOr<size_t> TlsSocket::GetCompleteRecordSize() const {
  if (input_.size() < kTlsHeaderBytes) return 0;
  ASSIGN_OR_RETURN(const size_t size,
                   TlsRecords::GetRecordSize(static_cast<const char*>(input_.data().data())));
  return size <= input_.size() ? size : 0;
}

absl::StatusOr<bool> TlsSocket::ReceiveCiphertext() {
  const asio::mutable_buffer space = input_.prepare(kReadAheadBytes - input_.size());
  boost::system::error_code error;
  const size_t count = socket_.read_some(space, error);
  if (error != asio::error::would_block) RETURN_IF_ERROR(ToStatus(error, "TLS read"));
  input_.commit(count);
  is_socket_drained_ = count < space.size();
  return count > 0;
}

bool TlsSocket::IsInputDrained() const {
  return is_socket_drained_ && unread_plaintext_.empty() &&
         GetCompleteRecordSize().value_or(1) == 0;
}

void TlsSocket::DeferWakeup(uint64_t record_bytes) {
  const auto missing_bytes =
      static_cast<int>(SubtractSaturating(record_bytes + kRecordOverheadBytes, input_.size()));
  // A failure only costs wakeups.
  setsockopt(socket_.native_handle(), SOL_SOCKET, SO_RCVLOWAT, &missing_bytes,
             sizeof(missing_bytes));
}

void TlsSocket::ResetWakeup() {
  const int min_bytes = 1;
  setsockopt(socket_.native_handle(), SOL_SOCKET, SO_RCVLOWAT, &min_bytes, sizeof(min_bytes));
}

void TlsSocket::MoveToExecutor(const Executor& executor) {
  if (socket_.get_executor() == executor) return;
  boost::system::error_code error;
  const auto protocol = socket_.local_endpoint(error).protocol();
  const int descriptor = socket_.release(error);
  socket_ = Socket(executor);
  if (error) return;
  if (socket_.assign(protocol, descriptor, error)) {
    close(descriptor);
    return;
  }
  socket_.non_blocking(true);
}

Task<void> TlsSocket::WaitForInput() {
  // The sender keeps as little as one segment in flight, so a delayed ACK would stall it. A failure
  // of either call shows in the next read.
  const int enabled = 1;
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &enabled, sizeof(enabled));
  boost::system::error_code ignored;
  co_await socket_.async_wait(Socket::wait_read,
                              asio::redirect_error(asio::use_awaitable, ignored));
}

}  // namespace stripeline
