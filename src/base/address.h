#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <utility>

namespace stripeline {

// Each process listens on its configured port and the following ones.
inline constexpr int kPortsPerProcess = 4;
inline constexpr int kArchivalPortOffset = 1;    // node
inline constexpr int kRepairPortOffset = 2;      // node
inline constexpr int kEtcdClientPortOffset = 1;  // meta
inline constexpr int kEtcdPeerPortOffset = 2;    // meta
inline constexpr int kStatusPagePortOffset = 1;  // archiver
inline constexpr int kJobControlPortOffset = 2;  // archiver
inline constexpr int kMetricsPortOffset = 3;     // every role

// A TCP endpoint. `host` is a name or an IP address.
struct Address {
  std::string host;
  uint16_t port = 0;
  // The process that is expected there. A mutual TLS client sends nothing to any other.
  std::string name;
  // If set, a listener binds to this address and not to `host`. See net/bind_host.h.
  std::string bind_host;

  const std::string& GetBindHost() const { return bind_host.empty() ? host : bind_host; }

  Address WithPortOffset(int offset) const {
    Address address = *this;
    address.port = static_cast<uint16_t>(port + offset);
    return address;
  }

  std::string ToString() const {
    const bool is_ipv6 = host.find(':') != std::string::npos;
    return (is_ipv6 ? "[" + host + "]" : host) + ":" + std::to_string(port);
  }

  auto operator<=>(const Address&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Address& address) {
    return Hash::combine(std::move(hash), address.host, address.port, address.name);
  }
};

}  // namespace stripeline
