#pragma once

#include <prometheus/counter.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/wire_cost.h"
#include "net/async.h"
#include "net/tls_socket.h"
#include "node/flow_header.h"

namespace stripeline {

// The receiving end of one connection of a flow.
struct IncomingFlow {
  std::unique_ptr<TlsSocket> socket;
  FlowHeader header{};  // Without kResumedFlowBit.
  uint32_t connection_index = 0;
  uint64_t payload_offset = 0;  // Of the next byte from `socket`.
};

// Runs the server's side of the handshake. The marker has been read.
Task<absl::Status> AcceptFlowHandshake(TlsSocket& socket);

// Sets the other members of `flow` from its socket.
Task<absl::Status> ReadFlowHeader(IncomingFlow& flow);

// Discards the rest of the payload, which an earlier connection has delivered, and tells the sender
// that the connection is ready for another flow.
Task<absl::Status> FinishFlow(IncomingFlow& flow);

// The receiving end of a flow: a bounded queue that Run fills from the flow's connections. It reads
// even while the consumer waits for another input, because only a read acknowledges a short frame.
// Large frames stay in the socket until the consumer needs them, and so are decrypted into the
// cache. Used from one event loop.
class FlowReceiver {
 public:
  // Run stops reading while `queue_bytes` are queued. An empty `sender_name` accepts any peer.
  FlowReceiver(std::string sender_name, uint64_t payload_bytes, uint64_t queue_bytes,
               prometheus::Counter& received_bytes);

  // Returns an upper bound of the memory of a receiver.
  static uint64_t EstimateMemoryBytes(uint64_t payload_bytes, uint64_t queue_bytes);

  // Takes `flow`, unless its peer is not the sender or its header does not fit. Requires
  // !is_complete().
  absl::Status Attach(IncomingFlow& flow);

  // Returns the latest connection, for FinishFlow, once the whole payload is queued or consumed.
  // After a connection breaks it waits for the next: only the sender gives up.
  Task<absl::StatusOr<IncomingFlow>> Run();

  // Resets the connections and fails all waits.
  void Abort();

  bool is_complete() const { return received_bytes_ == payload_bytes_; }

  // Returns whether `size` bytes, at most one record, are queued, after reading what has arrived.
  bool TryQueueBytes(size_t size);
  // Waits until they are.
  Task<absl::Status> WaitForBytes(size_t size);
  std::string_view queued_bytes() const { return ViewBytes(plaintext_); }
  void Consume(size_t size);
  // Returns the total time in WaitForBytes, including a call in progress.
  Duration GetWaitTime() const;

 private:
  // Returns the latest connection that continues the payload without a gap, or null. Resets the
  // connections before it.
  IncomingFlow* SelectConnection();
  void RemoveFirstConnection();
  bool is_queue_full() const {
    return plaintext_.size() >= (reads_on_demand_ ? kMaxTlsRecordBytes : queue_bytes_);
  }
  // Returns the number of bytes that it has read, whether or not they were new.
  absl::StatusOr<size_t> ReadRecord(IncomingFlow& flow);

  const std::string sender_name_;
  const uint64_t payload_bytes_;
  const uint64_t queue_bytes_;
  prometheus::Counter& received_bytes_counter_;
  uint64_t received_bytes_ = 0;
  bool is_aborted_ = false;
  bool reads_on_demand_ = false;
  bool is_run_paused_ = false;  // Run waits for `readable_`, and so uses no connection.
  Duration wait_time_{};
  std::optional<TimePoint> wait_start_time_;

  ByteQueue plaintext_;
  std::map<uint32_t, IncomingFlow> connections_;  // By connection index.
  uint32_t min_connection_index_ = 0;             // The earlier ones have ended.
  Condition readable_;  // A connection was attached, or the queue has room.
  Condition bytes_queued_;
};

}  // namespace stripeline
