#include "net/bind_host.h"

#include <ifaddrs.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <cstring>
#include <optional>
#include <set>

namespace stripeline {
namespace {

namespace ip = boost::asio::ip;

std::optional<ip::address> ResolveHost(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  const auto endpoints = ip::tcp::resolver(context).resolve(host, "0", error);
  if (error) return std::nullopt;
  return endpoints.begin()->endpoint().address();
}

// Returns the addresses of this machine's interfaces.
std::set<ip::address> ListLocalAddresses() {
  std::set<ip::address> addresses;
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return addresses;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), entry->ifa_addr,
                family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
    addresses.insert(endpoint.address());
  }
  freeifaddrs(interfaces);
  return addresses;
}

}  // namespace

std::string ChooseBindHost(const ClusterConfig& config, const ProcessConfig& process) {
  if (IsLoopbackHost(process.address.host)) return "";
  const std::optional<ip::address> own_address = ResolveHost(process.address.host);
  if (!own_address || !own_address->is_loopback()) return "";
  const std::set<ip::address> local_addresses = ListLocalAddresses();
  for (const ProcessConfig* other : config.ListProcesses()) {
    // A name that does not resolve yet is not in /etc/hosts, and so denotes another machine.
    const std::optional<ip::address> address = ResolveHost(other->address.host);
    if (address && (address->is_loopback() || local_addresses.contains(*address))) continue;
    spdlog::warn("listening on all addresses, because host={} resolves to {} on this machine",
                 process.address.host, own_address->to_string());
    return own_address->is_v6() || (address && address->is_v6()) ? "::" : "0.0.0.0";
  }
  return "";
}

}  // namespace stripeline
