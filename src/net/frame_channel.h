#pragma once

#include <google/protobuf/descriptor.h>

#include <boost/endian/buffers.hpp>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "net/async.h"
#include "net/rpc.h"
#include "net/socket.h"
#include "net/tls_socket.h"

namespace stripeline {

// Precedes every RPC request and response on the wire. The message and the payload follow it.
struct FrameHeader {
  boost::endian::little_uint32_buf_t call_id;
  // In a request, GetMethodId of its type. In a response, an absl::StatusCode; unless that is OK,
  // the message is an RpcError.
  boost::endian::little_uint32_buf_t code;
  boost::endian::little_uint32_buf_t message_size;
  boost::endian::little_uint32_buf_t payload_size;
};

struct ReceivedFrame {
  uint32_t call_id = 0;
  uint32_t code = 0;
  std::string message;
  ByteBuffer payload;
};

struct OutgoingFrame {
  uint32_t call_id = 0;
  uint32_t code = 0;
  std::string message;
  ByteBuffer payload;
  // Held until the frame has been written.
  Semaphore::Permit permit;
  Semaphore::Permit payload_permit;
};

// Returns the CRC-32 of the type's full name.
uint32_t GetMethodId(const google::protobuf::Descriptor& request_type);

// Returns InvalidArgument if either size exceeds its limit.
absl::Status CheckFrameSize(uint64_t message_size, uint64_t payload_size);

// One TLS connection that carries frames in both directions, for RpcClient and RpcServer. It
// moves several TLS records per system call (journal/s3-performance.md).
class FrameChannel : public std::enable_shared_from_this<FrameChannel> {
 public:
  // `receive_window_bytes` is the value in the socket's SocketOptions.
  FrameChannel(Executor executor, TlsContext tls, int receive_window_bytes = 0);

  // Runs the TLS handshake on `socket` and checks the name of `peer`, then starts writing the
  // frames queued so far.
  Task<absl::Status> Open(Socket socket, TlsSocket::Side side, Address peer = {});

  // Requires that Open has succeeded.
  PeerIdentity GetPeerIdentity() const { return socket_.value().GetPeerIdentity(); }

  // Queues `frame`, or drops it if the channel is closed.
  void Send(OutgoingFrame frame);

  // Removes a queued frame whose transmission has not started.
  void Withdraw(uint32_t call_id);

  // One call at a time. An oversized frame is refused from its header alone.
  Task<absl::StatusOr<ReceivedFrame>> Receive();

  // Resets the connection and fails Receive.
  void Close();

  uint64_t queued_bytes() const { return queued_bytes_; }
  // When bytes of a frame last arrived.
  TimePoint receive_time() const { return receive_time_; }

 private:
  Task<absl::Status> RunHandshake();
  Task<absl::Status> WriteFrames();
  Task<absl::Status> Flush();
  Task<absl::Status> WaitForSocket(Socket::wait_type type);
  Task<void> Yield();

  Executor executor_;
  TlsContext tls_;
  int receive_window_bytes_;
  std::optional<TlsSocket> socket_;  // Set by Open.
  uint64_t bytes_since_yield_ = 0;
  TimePoint receive_time_;
  bool is_closed_ = false;

  std::deque<OutgoingFrame> queue_;
  uint64_t queued_bytes_ = 0;
  Condition queue_changed_;
};

}  // namespace stripeline
