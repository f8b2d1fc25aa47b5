#pragma once

#include <prometheus/counter.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "base/address.h"
#include "net/async.h"
#include "net/tls_socket.h"
#include "node/flow_connection.h"
#include "node/flow_header.h"
#include "node/flow_send_queue.h"
#include "pacing/flow_pacer.h"

namespace stripeline {

// The sending end of a flow: a bounded queue that Run drains into a paced TLS connection. It sends
// nothing, not even a SYN, without a rate and a lease. It replaces a connection that breaks, as
// flow_header.h describes. Used from one event loop.
class FlowSender {
 public:
  struct Options {
    TlsContext tls;
    FlowConnectionCache* connections = nullptr;
    Address destination;
    FlowHeader header{};
    // The producer waits while this many bytes are queued. At least kMaxTlsRecordBytes.
    uint64_t queue_bytes = 0;
    // Asked before every write, because a paused process resumes before its timers fire.
    std::function<bool(TimePoint)> holds_lease;
    // Returns until when read responses occupy the outgoing links of the flow.
    std::function<TimePoint(TimePoint)> get_read_drain_time;
    prometheus::Counter* sent_bytes = nullptr;
    prometheus::Counter* reconnections = nullptr;
  };

  // See proto::TaskWaits.
  struct WaitTimes {
    Duration cpu{};
    Duration network{};
    Duration reads{};
  };

  explicit FlowSender(Options options);

  // Returns an upper bound of the memory of a sender, without its bytes in flight. The grants bound
  // those for the whole node.
  static uint64_t EstimateMemoryBytes(uint64_t payload_bytes, uint64_t queue_bytes);

  // Takes effect at once. A `frame_segments` of 0 keeps the current value. Returns the time until
  // which the earlier rate must stay granted.
  TimePoint SetGrant(double wire_bytes_per_s, uint32_t frame_segments);
  void EnableMinRate() { pacer_.EnableMinRate(); }

  // Connects and sends. Returns OK when the peer's kernel has acknowledged the whole payload, and
  // Unavailable if the peer refuses the flow or is unreachable for kMaxStallDuration.
  Task<absl::Status> Run();

  // Resets the connection, so that the kernel sends nothing more, and fails all waits.
  void Abort();

  // How long the flow has had bytes in flight. Waits for the receiver's window do not count.
  Duration transmit_time() const { return transmit_time_; }
  const WaitTimes& wait_times() const { return wait_times_; }

  // The producer appends exactly the header's `payload_bytes`, waiting whenever the queue is full.
  bool has_capacity() const { return queue_.queued_bytes() < options_.queue_bytes; }
  Task<absl::Status> WaitForCapacity();
  void Append(std::string_view bytes);
  // See FlowSendQueue::AppendShared.
  void AppendShared(std::string_view bytes, const std::shared_ptr<const void>& owner);

 private:
  // A wait of the sender until `end`. Its duration counts toward `total`, unless that is null.
  struct Pause {
    TimePoint end;
    Duration* total = nullptr;
  };

  Task<absl::Status> SendWithRetries();
  Task<absl::Status> WaitUntilMayConnect();
  Task<absl::Status> OpenFlow(bool may_reuse_connection);
  Task<absl::Status> OpenConnection();
  Task<absl::Status> SendPayload();
  Task<absl::Status> WaitForAcknowledgement();
  Task<void> WaitOut(Pause pause);
  void DropConnection();

  absl::Status CheckNotAborted() const;
  // Returns the ciphertext of the next write, including that of records yet to be encrypted.
  uint64_t GetPendingBytes();
  absl::Status EncryptRecords(uint64_t min_bytes);
  // Writes at most one frame of `pending_bytes`. If it writes none, returns how long to wait.
  absl::StatusOr<std::optional<Pause>> SendFrame(uint64_t pending_bytes);
  absl::StatusOr<TransportSample> Sample();

  Options options_;
  bool is_aborted_ = false;
  uint32_t connection_count_ = 0;  // Of those that were given the header.
  WaitTimes wait_times_;
  Duration transmit_time_{};
  Duration sampled_busy_time_{};
  bool has_bytes_in_flight_ = false;  // At the last sample or write.

  FlowPacer pacer_;
  FlowSendQueue queue_;
  std::unique_ptr<FlowConnection> connection_;
  Condition grant_changed_;
  Condition record_ready_;
  Condition capacity_available_;
};

}  // namespace stripeline
