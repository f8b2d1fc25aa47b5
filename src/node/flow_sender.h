#pragma once

#include <prometheus/counter.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "base/address.h"
#include "net/async.h"
#include "net/tls_socket.h"
#include "node/flow_connection.h"
#include "node/flow_header.h"
#include "pacing/flow_pacer.h"

namespace stripeline {

// The sending end of a flow: a bounded queue that Run drains into a paced TLS connection. It sends
// nothing, not even a SYN, until it has a rate. Used from one event loop.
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
  };

  explicit FlowSender(Options options);

  // Returns an upper bound of the memory of a sender.
  static uint64_t EstimateMemoryBytes(uint64_t payload_bytes, uint64_t queue_bytes);

  // Takes effect at once. A `frame_segments` of 0 keeps the current value. Returns the time until
  // which the earlier rate must stay granted.
  TimePoint SetGrant(double wire_bytes_per_s, uint32_t frame_segments);
  void EnableMinRate() { pacer_.EnableMinRate(); }

  // Connects and sends. Returns OK when the peer's kernel has acknowledged the whole payload.
  Task<absl::Status> Run();

  // Resets the connection, so that the kernel sends nothing more, and fails all waits.
  void Abort();

  // How long the flow has had bytes in flight. Waits for the receiver's window do not count.
  Duration transmit_time() const { return transmit_time_; }

  // The producer appends exactly the header's `payload_bytes`, waiting whenever the queue is full.
  bool has_capacity() const { return plaintext_.size() < options_.queue_bytes; }
  Task<absl::Status> WaitForCapacity();
  void Append(std::string_view bytes);

 private:
  Task<absl::Status> OpenFlow();
  Task<absl::Status> OpenConnection();
  Task<absl::Status> SendPayload();
  Task<absl::Status> WaitForAcknowledgement();

  absl::Status CheckMaySend(TimePoint now) const;
  absl::Status EncryptRecords();
  // Writes at most one frame. Returns the time before which another try is useless.
  absl::StatusOr<TimePoint> SendFrame();
  absl::StatusOr<TransportSample> Sample();

  Options options_;
  const uint64_t record_bytes_;
  uint64_t unencrypted_bytes_;
  bool is_aborted_ = false;
  Duration transmit_time_{};
  Duration sampled_busy_time_{};
  bool has_bytes_in_flight_ = false;  // At the last sample or write.

  FlowPacer pacer_;
  ByteQueue plaintext_;
  std::unique_ptr<FlowConnection> connection_;
  Condition grant_changed_;
  Condition record_ready_;
  Condition capacity_available_;
};

}  // namespace stripeline
