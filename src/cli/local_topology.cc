#include "cli/local_topology.h"

#include "config/cluster_config.h"
#include "net/async.h"
#include "net/socket.h"

namespace stripeline {
namespace {

constexpr int kFirstPort = 9000;
// Linux takes the source ports of outgoing connections from here upward.
constexpr int kFirstEphemeralPort = 32768;
constexpr int kArchiverCount = 2;

absl::StatusOr<int> FindFreePorts(const std::string& host, int port_count) {
  const EventLoop loop;
  absl::Status last_error = absl::ResourceExhaustedError("the range is too long");
  int first_port = kFirstPort;
  for (int port = kFirstPort; port < kFirstEphemeralPort; ++port) {
    const auto acceptor =
        Listen(loop.executor(), {.host = host, .port = static_cast<uint16_t>(port)});
    if (!acceptor.ok()) {
      last_error = acceptor.status();
      first_port = port + 1;
    } else if (port + 1 - first_port == port_count) {
      return first_port;
    }
  }
  return AddContext(last_error,
                    absl::StrCat("cannot find ", port_count, " consecutive free ports"));
}

}  // namespace

absl::StatusOr<std::string> CreateLocalTopology(const LocalTopologyOptions& options) {
  const int process_count =
      1 + kArchiverCount + kMetaVoterCount + options.rack_count * options.nodes_per_rack;
  ASSIGN_OR_RETURN(int port, FindFreePorts(options.host, process_count * kPortsPerProcess));

  std::string text = absl::StrFormat("[cluster]\nplacement = \"%s\"\n", options.placement);
  const auto append_process = [&](Role role, const std::string& name) {
    absl::StrAppendFormat(&text, "\n[[%ss]]\nname = \"%s\"\nhost = \"%s\"\nport = %d\n",
                          GetRoleName(role), name, options.host, port);
    port += kPortsPerProcess;
  };
  for (const auto& [role, count] :
       {std::pair(Role::kGateway, 1), std::pair(Role::kArchiver, kArchiverCount),
        std::pair(Role::kMeta, kMetaVoterCount)}) {
    for (int index = 0; index < count; ++index) {
      append_process(role, absl::StrCat(GetRoleName(role), index));
    }
  }
  for (int rack = 0; rack < options.rack_count; ++rack) {
    absl::StrAppendFormat(&text, "\n[[racks]]\nname = \"r%d\"\nuplink = \"%s\"\n", rack,
                          options.uplink);
    for (int index = 0; index < options.nodes_per_rack; ++index) {
      append_process(Role::kNode, absl::StrCat("r", rack, "n", index));
      absl::StrAppendFormat(&text, "rack = \"r%d\"\nlink = \"%s\"\n", rack, options.node_link);
    }
  }
  return text;
}

}  // namespace stripeline
