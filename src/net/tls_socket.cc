#include "net/tls_socket.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <cstring>
#include <utility>

#include "base/wire_cost.h"
#include "net/certificates.h"

namespace stripeline {
namespace {

// Lets one recv() fetch several records.
constexpr size_t kReadAheadBytes = size_t{64} * 1024;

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

void AppendBytes(ByteQueue& queue, std::string_view bytes) {
  std::memcpy(queue.prepare(bytes.size()).data(), bytes.data(), bytes.size());
  queue.commit(bytes.size());
}

TlsSocket::TlsSocket(Socket socket, const TlsContext& tls, Side side)
    : socket_(std::move(socket)), ssl_(SSL_new(tls->native_handle()), SSL_free) {
  STRIPELINE_CHECK(ssl_ != nullptr);
  socket_.non_blocking(true);
  SSL_set_bio(ssl_.get(), BIO_new_socket(socket_.native_handle(), BIO_NOCLOSE),
              CreateQueueBio(ciphertext_));
  SSL_set_default_read_buffer_len(ssl_.get(), kReadAheadBytes);
  if (side == Side::kClient) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

template <typename Call>
absl::StatusOr<size_t> TlsSocket::Invoke(const char* operation, Call call) {
  // OpenSSL holds the descriptor's number, which may have been reused since.
  if (!socket_.is_open()) return absl::AbortedError(absl::StrCat(operation, ": socket is closed"));
  ERR_clear_error();
  const int result = call(ssl_.get());
  if (result > 0) return result;
  if (SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return 0;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return absl::UnavailableError(
      absl::StrCat(operation, ": ", reason != nullptr ? reason : "the connection was reset"));
}

absl::StatusOr<bool> TlsSocket::AdvanceHandshake() {
  ASSIGN_OR_RETURN(const size_t result, Invoke("TLS handshake", SSL_do_handshake));
  return result > 0;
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

absl::Status TlsSocket::Encrypt(std::string_view plaintext) {
  ASSIGN_OR_RETURN(const size_t count, Invoke("TLS write", [&](SSL* ssl) {
                     return SSL_write(ssl, plaintext.data(), static_cast<int>(plaintext.size()));
                   }));
  if (count == plaintext.size()) return absl::OkStatus();
  return absl::UnavailableError("TLS write: the session is not established");
}

absl::StatusOr<size_t> TlsSocket::SendCiphertext(size_t max_bytes) {
  boost::system::error_code error;
  const size_t count = socket_.write_some(asio::buffer(ciphertext_.data(), max_bytes), error);
  if (error != asio::error::would_block) RETURN_IF_ERROR(ToStatus(error, "send"));
  ciphertext_.consume(count);
  return count;
}

absl::StatusOr<size_t> TlsSocket::ReadSome(std::span<char> buffer) {
  ASSIGN_OR_RETURN(const size_t count, Invoke("TLS read", [&](SSL* ssl) {
                     return SSL_read(ssl, buffer.data(), static_cast<int>(buffer.size()));
                   }));
  if (count > 0) next_record_offset_ += count + kRecordOverheadBytes;
  return count;
}

void TlsSocket::EnableReadAhead() {
  SSL_set_read_ahead(ssl_.get(), 1);
  next_record_offset_ = BIO_number_read(SSL_get_rbio(ssl_.get()));
}

void TlsSocket::DeferWakeup(uint64_t record_bytes) {
  const uint64_t record_end = next_record_offset_ + record_bytes + kRecordOverheadBytes;
  const uint64_t read_bytes = BIO_number_read(SSL_get_rbio(ssl_.get()));
  const auto missing_bytes = static_cast<int>(record_end - std::min(record_end, read_bytes));
  // A failure only costs wakeups.
  setsockopt(socket_.native_handle(), SOL_SOCKET, SO_RCVLOWAT, &missing_bytes,
             sizeof(missing_bytes));
}

void TlsSocket::ResetWakeup() {
  const int min_bytes = 1;
  setsockopt(socket_.native_handle(), SOL_SOCKET, SO_RCVLOWAT, &min_bytes, sizeof(min_bytes));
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
