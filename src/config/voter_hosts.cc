#include "config/voter_hosts.h"

#include <arpa/inet.h>

#include <boost/asio/ip/address_v4.hpp>
#include <string>

namespace stripeline {

absl::Status CheckNewVoterHosts(const ClusterConfig& config, const ClusterConfig& previous_config) {
  for (const ProcessConfig* process : config.ListProcesses()) {
    const std::string& host = process->address.host;
    in_addr address{};
    if (process->role != Role::kMeta || !process->is_voter ||
        inet_aton(host.c_str(), &address) == 0) {
      continue;
    }
    const std::string canonical_host =
        boost::asio::ip::address_v4(ntohl(address.s_addr)).to_string();
    if (host == canonical_host) continue;
    const ProcessConfig* previous = previous_config.FindProcess(process->name);
    if (previous != nullptr && previous->is_voter && previous->address.host == host) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "invalid host \"%s\" of the voter %s: expected four decimal numbers without leading zeros; "
        "this one denotes %s",
        host, process->name, canonical_host));
  }
  return absl::OkStatus();
}

}  // namespace stripeline
