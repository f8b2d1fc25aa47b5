#pragma once

#include <google/protobuf/descriptor.h>

#include <boost/asio/ssl/stream.hpp>
#include <boost/endian/buffers.hpp>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "net/async.h"
#include "net/rpc.h"
#include "net/socket.h"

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
  std::string payload;
};

struct OutgoingFrame {
  uint32_t call_id = 0;
  uint32_t code = 0;
  std::string message;
  SharedBytes payload;
  // Held until the frame has been written.
  Semaphore::Permit permit;
  Semaphore::Permit payload_permit;
};

// Returns the CRC-32 of the type's full name.
uint32_t GetMethodId(const google::protobuf::Descriptor& request_type);

// Returns InvalidArgument if either size exceeds its limit.
absl::Status CheckFrameSize(uint64_t message_size, uint64_t payload_size);

// One TLS connection that carries frames in both directions, for RpcClient and RpcServer.
class FrameChannel : public std::enable_shared_from_this<FrameChannel> {
 public:
  FrameChannel(const Executor& executor, TlsContext tls);

  // Runs the TLS handshake on `socket`, then starts writing the frames queued so far.
  Task<absl::Status> Open(Socket socket, asio::ssl::stream_base::handshake_type side);

  // Queues `frame`, or drops it if the channel is closed.
  void Send(OutgoingFrame frame);

  // Removes a queued frame whose transmission has not started.
  void Withdraw(uint32_t call_id);

  // One call at a time. An oversized frame is refused from its header alone.
  Task<absl::StatusOr<ReceivedFrame>> Receive();

  // Resets the connection and fails Receive.
  void Close();

  uint64_t queued_bytes() const { return queued_bytes_; }

 private:
  Task<void> WriteFrames();
  Task<absl::Status> ReadBytes(std::string& destination, size_t size);

  TlsContext tls_;
  asio::ssl::stream<Socket> stream_;
  bool is_closed_ = false;

  std::deque<OutgoingFrame> queue_;
  uint64_t queued_bytes_ = 0;
  Condition queue_changed_;

  std::string read_buffer_;
  std::string_view unread_;  // A suffix of what the last read put into `read_buffer_`.
};

}  // namespace stripeline
