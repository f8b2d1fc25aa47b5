#pragma once

#include <boost/asio/steady_timer.hpp>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "net/socket.h"
#include "net/tls_socket.h"

namespace stripeline::gateway {

// The bytes of one client connection, over TLS unless `tls` is null. One call at a time. A call
// that is still waiting at its deadline closes the connection.
class ClientStream : public std::enable_shared_from_this<ClientStream> {
 public:
  ClientStream(Socket socket, const TlsContext& tls);

  Socket& socket() { return tls_ ? tls_->socket() : *plain_; }
  void Close();

  // Does nothing without TLS.
  Task<absl::Status> RunHandshake(TimePoint deadline);

  // Reads at least one byte into the non-empty `buffer`.
  Task<absl::StatusOr<size_t>> ReadSome(std::span<char> buffer, TimePoint deadline);

  // Takes bytes off the front of `header` and then of `body`, and returns how many bytes the kernel
  // has accepted. Call it until both are empty and !HasUnsentBytes().
  Task<absl::StatusOr<size_t>> WriteSome(std::string_view& header, std::string_view& body,
                                         TimePoint deadline);
  bool HasUnsentBytes() { return tls_ && tls_->ciphertext().size() > 0; }

  // Ends the output, and reads until the client closes the connection or `deadline` passes.
  Task<void> DiscardInput(TimePoint deadline);

 private:
  // These return 0 if the socket would block.
  absl::StatusOr<size_t> DecryptInput(std::span<char> buffer);
  absl::StatusOr<size_t> SendPlain(std::string_view& header, std::string_view& body);
  absl::StatusOr<size_t> SendEncrypted(std::string_view& header, std::string_view& body);

  Task<absl::StatusOr<size_t>> ReceiveSome(std::span<char> buffer, TimePoint deadline);
  Task<absl::Status> WaitForSocket(Socket::wait_type type, TimePoint deadline);
  Task<void> Yield();
  void SetDeadline(TimePoint deadline);
  absl::Status FinishWait(const boost::system::error_code& error);

  // It is not reset after each wait, but fires early and is then set again.
  asio::steady_timer timer_;
  TimePoint timer_time_ = TimePoint::max();
  TimePoint deadline_ = TimePoint::max();  // Of the wait in progress.
  std::optional<Socket> plain_;
  std::optional<TlsSocket> tls_;
  size_t bytes_since_yield_ = 0;
};

}  // namespace stripeline::gateway
