#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "base/status.h"
#include "net/byte_queue.h"
#include "net/privileges.h"
#include "net/socket.h"
#include "net/task.h"
#include "net/tls.h"
#include "net/tls_records.h"

struct ssl_st;

namespace stripeline {

// A non-blocking TLS connection that sends only when told to. Unlike asio::ssl::stream it keeps
// ciphertext, the handshake's included, in a queue, so that a pacer can pay for every byte and cut
// the stream at segment boundaries instead of record boundaries.
//
// After the handshake TlsRecords takes over from OpenSSL, unless an HTTPS client has asked for
// another version or cipher.
class TlsSocket {
 public:
  enum class Side : uint8_t { kClient, kServer };

  TlsSocket(Socket socket, const TlsContext& tls, Side side,
            const TlsRecords::Options& record_options = {});
  TlsSocket(const TlsSocket&) = delete;
  TlsSocket& operator=(const TlsSocket&) = delete;

  // Returns whether the handshake is finished. If not, send the ciphertext and wait for input.
  absl::StatusOr<bool> AdvanceHandshake();

  // These require a finished handshake of mutual TLS.
  PeerIdentity GetPeerIdentity() const;
  // Returns Unavailable if the peer is not the process that `expected` names.
  absl::Status CheckPeerName(const Address& expected) const;

  // Appends one record to the ciphertext: `plaintext` and then `suffix`, at most 16 KiB in all.
  absl::Status Encrypt(std::string_view plaintext, std::string_view suffix = {});
  // Appends the alert that ends the stream. The peer's is an error of ReadSome.
  void EncryptCloseNotify();

  // Hands up to `max_bytes` of ciphertext to the kernel and returns how many it took.
  absl::StatusOr<size_t> SendCiphertext(size_t max_bytes);

  // Returns the number of bytes decrypted into `buffer`, from one record; 0 if none have arrived.
  // A buffer that holds the whole record saves a copy.
  absl::StatusOr<size_t> ReadSome(std::span<char> buffer);
  // Returns whether ReadSome has returned all that had arrived when it last asked the kernel.
  bool IsInputDrained() const;

  // Makes WaitForInput wait until the next record, of at least `record_bytes`, is complete. Call it
  // after ReadSome has returned 0.
  void DeferWakeup(uint64_t record_bytes);
  // Makes it return for any byte again.
  void ResetWakeup();

  // Acknowledges what has arrived and waits for more, or for the socket to be closed.
  Task<void> WaitForInput();

  // Hands the connection to another event loop. Nothing may be waiting for it. A failure closes it.
  void MoveToExecutor(const Executor& executor);

  ByteQueue& ciphertext() { return ciphertext_; }
  Socket& socket() { return socket_; }

 private:
  // Runs an OpenSSL call and returns its positive result, or 0 if it needs more input.
  template <typename Call>
  absl::StatusOr<size_t> Invoke(const char* operation, Call call);
  absl::Status CheckOpen(const char* operation) const;
  // Returns the size of the first record of `input_`, or 0 if it is incomplete.
  absl::StatusOr<size_t> GetCompleteRecordSize() const;
  // Returns whether any bytes had arrived.
  absl::StatusOr<bool> ReceiveCiphertext();
  absl::StatusOr<size_t> ReadRecord(std::span<char> buffer);

  Socket socket_;
  ByteQueue ciphertext_;
  std::unique_ptr<ssl_st, void (*)(ssl_st*)> ssl_;
  const TlsRecords::Options record_options_;
  std::optional<TlsRecords> records_;
  ByteQueue input_;                    // Has no memory between two bursts.
  std::string_view unread_plaintext_;  // Within the memory of `input_`.
  bool is_established_ = false;
  bool is_socket_drained_ = false;
  absl::Status read_status_;
};

}  // namespace stripeline
