#include "cli/local_topology.h"

#include <algorithm>

#include "net/async.h"
#include "net/socket.h"

namespace stripeline {
namespace {

constexpr int kFirstPort = 9000;
// Linux takes the source ports of outgoing connections from here upward.
constexpr int kFirstEphemeralPort = 32768;
constexpr int kArchiverCount = 2;

absl::StatusOr<int> FindFreePorts(const std::string& host, int first_port, int port_count) {
  const EventLoop loop;
  absl::Status last_error = absl::ResourceExhaustedError("the range is too long");
  for (int port = first_port; port < kFirstEphemeralPort; ++port) {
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

// Writes the tables of processes with consecutive ports.
struct TopologyWriter {
  void AppendProcess(Role role, const std::string& name) {
    absl::StrAppendFormat(&text, "\n[[%ss]]\nname = \"%s\"\nhost = \"%s\"\nport = %d\n",
                          GetRoleName(role), name, host, next_port);
    next_port += kPortsPerProcess;
  }

  void AppendMetaGroups(GroupId first_group, GroupId group_count) {
    for (GroupId group = first_group; group < group_count; ++group) {
      for (int index = 0; index < kMetaVoterCount; ++index) {
        AppendProcess(Role::kMeta, absl::StrCat("meta", group * kMetaVoterCount + index));
        if (group != kRootGroup) absl::StrAppend(&text, "group = ", group, "\n");
      }
    }
  }

  std::string host;
  int next_port = 0;
  std::string text;
};

}  // namespace

absl::StatusOr<std::string> CreateAdditionalMetaGroups(const ClusterConfig& config,
                                                       GroupId group_count) {
  const GroupId first_group = config.GetMetaGroupCount();
  TopologyWriter writer{.host = config.metas.front().address.host};
  for (const ProcessConfig* process : config.ListProcesses()) {
    if (process->address.host != writer.host) {
      return absl::FailedPreconditionError(
          "the cluster has several hosts; add the [[metas]] to its topology and run `stripeline "
          "init`");
    }
    writer.next_port = std::max(writer.next_port, process->address.port + kPortsPerProcess);
  }
  const int process_count = static_cast<int>(group_count - first_group) * kMetaVoterCount;
  ASSIGN_OR_RETURN(writer.next_port,
                   FindFreePorts(writer.host, writer.next_port, process_count * kPortsPerProcess));
  writer.AppendMetaGroups(first_group, group_count);
  return writer.text;
}

absl::StatusOr<std::string> CreateLocalTopology(const LocalTopologyOptions& options) {
  const int process_count = options.gateway_count + kArchiverCount +
                            static_cast<int>(options.meta_group_count) * kMetaVoterCount +
                            options.rack_count * options.nodes_per_rack;
  TopologyWriter writer{.host = options.host};
  ASSIGN_OR_RETURN(writer.next_port,
                   FindFreePorts(options.host, kFirstPort, process_count * kPortsPerProcess));
  std::string& text = writer.text =
      absl::StrFormat("[cluster]\nplacement = \"%s\"\n", options.placement);
  for (const auto& [role, count] : {std::pair(Role::kGateway, options.gateway_count),
                                    std::pair(Role::kArchiver, kArchiverCount)}) {
    for (int index = 0; index < count; ++index) {
      writer.AppendProcess(role, absl::StrCat(GetRoleName(role), index));
    }
  }
  writer.AppendMetaGroups(kRootGroup, options.meta_group_count);
  for (int rack = 0; rack < options.rack_count; ++rack) {
    absl::StrAppendFormat(&text, "\n[[racks]]\nname = \"r%d\"\nuplink = \"%s\"\n", rack,
                          options.uplink);
    for (int index = 0; index < options.nodes_per_rack; ++index) {
      writer.AppendProcess(Role::kNode, absl::StrCat("r", rack, "n", index));
      absl::StrAppendFormat(&text, "rack = \"r%d\"\nlink = \"%s\"\n", rack, options.node_link);
    }
  }
  return text;
}

}  // namespace stripeline
