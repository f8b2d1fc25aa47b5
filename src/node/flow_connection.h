#pragma once

#include <cstdint>
#include <list>
#include <memory>

#include "base/address.h"
#include "base/clock.h"
#include "net/tls_socket.h"
#include "pacing/flow_pacer.h"

namespace stripeline {

// The sending end of a connection that carries flows, one after another.
struct FlowConnection {
  FlowConnection(Socket socket, const TlsContext& context, Address peer);

  absl::StatusOr<TransportSample> Sample();

  // Sends `size` bytes of ciphertext and returns how many the kernel took, which may be one more.
  //
  // When a frame of several segments waits a few milliseconds in a queue, the kernel suspects a
  // loss and sends a probe: new data if it has any, otherwise a whole segment again, into the same
  // queue. So while more ciphertext follows, one byte of it is left corked in the socket.
  absl::StatusOr<size_t> SendFrame(size_t size, const TransportSample& sample);

  // Reno, with which a flow starts, follows any change of the round trip, but 0.1% of random loss
  // holds it to 0.2 Gbit/s at 2 ms. Changes to BBR once losses keep written bytes waiting.
  void AdaptCongestionControl(const TransportSample& sample);
  // Prepares for the next flow.
  void ResetCongestionControl();

  // Makes the kernel probe the peer after `interval` of silence.
  absl::Status SetKeepAlive(std::chrono::seconds interval);

  const Address destination;
  const bool is_ipv6;
  TlsSocket tls;
  uint64_t written_bytes = 0;
  bool is_corked = false;
  bool is_loss_limited = false;
  uint64_t lost_packet_count = 0;
  uint64_t earlier_lost_packet_count = 0;  // Of earlier flows.
};

// Keeps a few connections whose flows have ended, so that the next flow to the same node needs no
// handshake. They send nothing while they are here. Used from one event loop.
class FlowConnectionCache {
 public:
  // Returns a connection on which the peer waits for a new flow, or null.
  std::unique_ptr<FlowConnection> Take(const Address& destination);

  // `connection` has no unacknowledged bytes.
  void Put(std::unique_ptr<FlowConnection> connection);

  // Closes connections that stay unused. Never returns.
  Task<void> ExpireRepeatedly();

 private:
  struct Entry {
    std::unique_ptr<FlowConnection> connection;
    TimePoint expiry;
  };

  std::list<Entry> entries_;  // Oldest first.
};

}  // namespace stripeline
