#pragma once

#include <boost/beast/core/flat_buffer.hpp>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

#include "base/status.h"
#include "net/privileges.h"
#include "net/socket.h"
#include "net/task.h"
#include "net/tls.h"

struct ssl_st;

namespace stripeline {

// A contiguous FIFO of bytes.
using ByteQueue = boost::beast::flat_buffer;

inline std::string_view ViewBytes(const ByteQueue& queue) {
  return {static_cast<const char*>(queue.data().data()), queue.size()};
}

void AppendBytes(ByteQueue& queue, std::string_view bytes);

// A non-blocking TLS connection that sends only when told to. Unlike asio::ssl::stream it keeps
// ciphertext, the handshake's included, in a queue, so that a pacer can pay for every byte and cut
// the stream at segment boundaries instead of record boundaries.
class TlsSocket {
 public:
  enum class Side : uint8_t { kClient, kServer };

  TlsSocket(Socket socket, const TlsContext& tls, Side side);
  TlsSocket(const TlsSocket&) = delete;
  TlsSocket& operator=(const TlsSocket&) = delete;

  // Returns whether the handshake is finished. If not, send the ciphertext and wait for input.
  absl::StatusOr<bool> AdvanceHandshake();

  // These require a finished handshake.
  PeerIdentity GetPeerIdentity() const;
  // Returns Unavailable if the peer is not the process that `expected` names.
  absl::Status CheckPeerName(const Address& expected) const;

  // Appends one record of at most 16 KiB to the ciphertext.
  absl::Status Encrypt(std::string_view plaintext);

  // Hands up to `max_bytes` of ciphertext to the kernel and returns how many it took.
  absl::StatusOr<size_t> SendCiphertext(size_t max_bytes);

  // Returns the number of bytes decrypted into `buffer`; 0 if none have arrived.
  absl::StatusOr<size_t> ReadSome(std::span<char> buffer);

  // Lets reads fetch several records at once. Call it between two records.
  void EnableReadAhead();

  // Makes WaitForInput wait until the next record, of `record_bytes`, is complete. Requires that
  // every read since EnableReadAhead has returned one whole record.
  void DeferWakeup(uint64_t record_bytes);
  // Makes it return for any byte again.
  void ResetWakeup();

  // Acknowledges what has arrived and waits for more, or for the socket to be closed.
  Task<void> WaitForInput();

  ByteQueue& ciphertext() { return ciphertext_; }
  Socket& socket() { return socket_; }

 private:
  // Runs an OpenSSL call and returns its positive result, or 0 if it needs more input.
  template <typename Call>
  absl::StatusOr<size_t> Invoke(const char* operation, Call call);

  Socket socket_;
  ByteQueue ciphertext_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  uint64_t next_record_offset_ = 0;  // In the received ciphertext.
};

}  // namespace stripeline
