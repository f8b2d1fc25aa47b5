#pragma once

#include <prometheus/counter.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "net/async.h"
#include "net/tls_socket.h"
#include "node/flow_header.h"

namespace stripeline {

// Runs the server's side of the handshake. The marker has been read.
Task<absl::Status> AcceptFlowHandshake(TlsSocket& connection);

Task<absl::StatusOr<FlowHeader>> ReadFlowHeader(TlsSocket& connection);

// The receiving end of a flow: a bounded queue that Run fills from the connection. It reads even
// while the consumer waits for another input, because only a read acknowledges a short frame.
// Used from one event loop.
class FlowReceiver {
 public:
  // Run stops reading while `queue_bytes` are queued. An empty `sender_name` accepts any peer.
  FlowReceiver(std::string sender_name, uint64_t payload_bytes, uint64_t queue_bytes,
               prometheus::Counter& received_bytes);

  // Returns an upper bound of the memory of a receiver.
  static uint64_t EstimateMemoryBytes(uint64_t payload_bytes, uint64_t queue_bytes);

  // Takes `connection`, unless its peer is not the sender, the flow had one before, or `header`
  // announces another length.
  absl::Status Attach(const FlowHeader& header, std::unique_ptr<TlsSocket>& connection);

  // Waits for the connection, and returns it, ready for the next flow's header, once the whole
  // payload is queued or consumed.
  Task<absl::StatusOr<std::unique_ptr<TlsSocket>>> Run();

  // Resets the connection and fails all waits.
  void Abort();

  // Waits until `size` bytes, at most `queue_bytes`, are queued.
  Task<absl::Status> WaitForBytes(size_t size);
  std::string_view queued_bytes() const { return ViewBytes(plaintext_); }
  void Consume(size_t size);
  // Returns the total time in WaitForBytes, including a call in progress.
  Duration GetWaitTime() const;

 private:
  const std::string sender_name_;
  const uint64_t payload_bytes_;
  const uint64_t queue_bytes_;
  prometheus::Counter& received_bytes_;
  bool was_attached_ = false;
  bool has_long_frames_ = false;
  bool is_aborted_ = false;
  Duration wait_time_{};
  std::optional<TimePoint> wait_start_time_;

  ByteQueue plaintext_;
  std::unique_ptr<TlsSocket> connection_;
  Condition readable_;  // The connection was attached, or the queue has room.
  Condition bytes_queued_;
};

}  // namespace stripeline
