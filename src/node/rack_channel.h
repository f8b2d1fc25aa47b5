#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/clock.h"
#include "base/status.h"

namespace stripeline {

// Carries authenticated 32-bit values between the nodes of a rack, as UDP datagrams that may be
// lost. No event loop watches the socket, so a message wakes no thread. Not thread-safe.
class RackChannel {
 public:
  struct Message {
    size_t peer_index = 0;
    uint32_t value = 0;
    TimePoint arrival_time;
  };

  // If all nodes of the rack use the same `max_bytes_per_s`, each sends and receives at most that
  // many wire bytes in any second. Blocks to resolve names; a peer that does not resolve is mute.
  static absl::StatusOr<std::unique_ptr<RackChannel>> Open(const Address& address,
                                                           std::span<const Address> peers,
                                                           double max_bytes_per_s);

  // Nothing is sent or accepted without a key. A restarted node has a higher `incarnation`.
  void SetKey(const std::string& key, uint64_t incarnation);

  // Drops the message if it would exceed the rate.
  void Send(uint32_t value, std::span<const size_t> peer_indexes, TimePoint now);

  // Returns what has arrived since the last call, without forged and replayed messages.
  std::vector<Message> Receive();

 private:
  using Udp = boost::asio::ip::udp;
  struct Datagram;

  struct Peer {
    std::string name;
    std::optional<Udp::endpoint> endpoint;
    uint64_t last_sequence = 0;
  };

  uint64_t ComputeTag(const Datagram& datagram, const std::string& sender_name) const;
  // Returns the index of the peer that sent `datagram`, if it is authentic and new.
  std::optional<size_t> AcceptDatagram(const Datagram& datagram, const Udp::endpoint& source);

  boost::asio::io_context context_;  // Never run.
  Udp::socket socket_{context_};
  std::string name_;
  std::vector<Peer> peers_;
  std::string key_;
  uint64_t last_sequence_ = 0;
  size_t max_messages_per_s_ = 0;
  std::deque<TimePoint> send_times_;  // Within the last second.
};

}  // namespace stripeline
