#include "net/bind_host.h"

#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/udp.hpp>
#include <optional>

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

// Connecting a UDP socket sends nothing, and chooses a local destination as its own source.
bool IsLocalAddress(const ip::address& address) {
  if (address.is_loopback()) return true;
  boost::asio::io_context context;
  ip::udp::socket socket(context);
  boost::system::error_code error;
  if (socket.connect({address, 1}, error)) return false;
  return socket.local_endpoint(error).address() == address;
}

}  // namespace

std::string ChooseBindHost(const ClusterConfig& config, const ProcessConfig& process) {
  if (IsLoopbackHost(process.address.host)) return "";
  const std::optional<ip::address> own_address = ResolveHost(process.address.host);
  if (!own_address || !own_address->is_loopback()) return "";
  for (const ProcessConfig* other : config.ListProcesses()) {
    // A name that does not resolve yet is not in /etc/hosts, and so denotes another machine.
    const std::optional<ip::address> address = ResolveHost(other->address.host);
    if (address && IsLocalAddress(*address)) continue;
    spdlog::warn("listening on all addresses, because host={} resolves to {} on this machine",
                 process.address.host, own_address->to_string());
    return own_address->is_v6() || (address && address->is_v6()) ? "::" : "0.0.0.0";
  }
  return "";
}

}  // namespace stripeline
