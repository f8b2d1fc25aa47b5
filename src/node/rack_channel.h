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

  // What a node needs to send and to accept messages. It comes with the lease.
  struct Permit {
    std::string key;
    uint64_t incarnation = 0;  // Higher after each restart.
    uint64_t bytes_per_s = 0;  // On the wire, to each peer, in any second.
    TimePoint expiry;
  };

  // Blocks to resolve names. A peer that does not resolve is left out of all exchanges.
  static absl::StatusOr<std::unique_ptr<RackChannel>> Open(const Address& address,
                                                           std::span<const Address> peers);

  void SetPermit(Permit permit);

  // Drops the message if the permit does not cover it.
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
  Permit permit_;
  uint64_t last_sequence_ = 0;
  std::deque<TimePoint> send_times_;  // Within the last second.
};

}  // namespace stripeline
