// `stripeline drain NODE`: retires a node. The archiver leader moves the copies, so the drain
// outlives the command.

#include <absl/strings/str_format.h>

#include <memory>
#include <nlohmann/json.hpp>

#include "cli/meta_connection.h"
#include "cli/metadata_output.h"
#include "maintenance/group_lookup.h"
#include "maintenance/options.h"
#include "pricing/link_prices.h"
#include "protocol/repair/repair_step.h"

namespace stripeline {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kProgressInterval = 5s;

struct DrainArguments {
  std::string node_name;
  bool cancel = false;
  bool no_wait = false;
};

// Plans the moves of the node's first copies as the archiver would. Returns the cause if there is
// no node for any of them.
Task<absl::Status> CheckDrainCanProgress(const ClusterConfig& config, MetaConnection& connection,
                                         NodeId node) {
  CO_ASSIGN_OR_RETURN(const MaintenanceOptions options, ParseMaintenanceOptions(config));
  proto::ListNodeCopiesRequest request;
  request.set_node_id(node);
  request.set_limit(kGroupPageSize);
  CO_ASSIGN_OR_RETURN(const auto page, co_await connection.meta.Call(request));
  CO_ASSIGN_OR_RETURN(const std::vector<ProtectionGroup> groups,
                      co_await LookupBlockGroups(connection.meta, ListBlockIds(page)));
  const Topology& topology = connection.cluster.topology();
  const ReplicaPlacer placer(topology, options.placement);
  const LinkPrices prices = ComputeIdlePrices(topology, topology.GetLinkCaps());
  const RepairContext context{.planning = {.topology = &topology,
                                           .prices = prices,
                                           .max_pieces_per_rack = options.max_pieces_per_rack},
                              .placer = &placer};
  absl::Status planning_status;
  for (const ProtectionGroup& group : groups) {
    planning_status =
        AddContext(ChooseRepairStep(group, context).status(),
                   (group.stripe ? "stripe_id=" : "block_id=") + EncodeHex(group.id()));
    if (planning_status.ok()) break;
  }
  co_return AddContext(planning_status, "the drain cannot progress now, and stays in force");
}

Task<absl::Status> WaitUntilDrained(ClientContext& context, MetaConnection& connection,
                                    NodeId node) {
  const ClusterViewWatcher& cluster = connection.cluster;
  TimePoint next_report_time = Clock::now() + kProgressInterval;
  while (cluster.node(node).mode() == proto::NODE_DRAINING) {
    if (Clock::now() >= next_report_time) {
      next_report_time = Clock::now() + kProgressInterval;
      CO_RETURN_IF_ERROR(co_await CheckDrainCanProgress(context.config, connection, node));
      if (!context.is_json && cluster.status(node).alive()) {
        const proto::NodeLoad& load = cluster.status(node).load();
        absl::FPrintF(stderr, "%d copies (%s) left\n", load.copy_count(),
                      FormatByteSize(load.used_bytes()));
      }
    }
    co_await Sleep(kPollInterval);
    CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  }
  if (cluster.node(node).mode() == proto::NODE_DRAINED) co_return absl::OkStatus();
  co_return absl::CancelledError("the drain was cancelled");
}

Task<absl::Status> Drain(ClientContext& context, DrainArguments arguments) {
  MetaConnection connection(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  const std::optional<NodeId> node = connection.cluster.topology().FindNode(arguments.node_name);
  if (!node) co_return absl::NotFoundError("no registered node named " + arguments.node_name);
  if (arguments.cancel || connection.cluster.node(*node).mode() == proto::NODE_ACTIVE) {
    proto::SetNodeModeRequest request;
    request.set_node_id(*node);
    request.set_mode(arguments.cancel ? proto::NODE_ACTIVE : proto::NODE_DRAINING);
    CO_RETURN_IF_ERROR((co_await connection.meta.Call(request)).status());
    CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  }
  if (!arguments.cancel && !arguments.no_wait) {
    CO_RETURN_IF_ERROR(co_await WaitUntilDrained(context, connection, *node));
  }
  const std::string state = GetNodeStateName(connection.cluster, *node);
  if (context.is_json) {
    PrintJson({{"name", arguments.node_name}, {"state", state}});
  } else {
    absl::PrintF("%s is %s\n", arguments.node_name, state);
  }
  co_return absl::OkStatus();
}

void DefineDrain(CLI::App& root) {
  CLI::App* command = root.add_subcommand("drain", "Move every copy off a node, to retire it");
  const auto arguments = std::make_shared<DrainArguments>();
  command->add_option("node", arguments->node_name, "The node's name")->required();
  command->add_flag("--cancel", arguments->cancel,
                    "Put a draining or drained node back in service");
  command->add_flag("--no-wait", arguments->no_wait, "Return as soon as the drain has started");
  SetClientAction(*command,
                  [arguments](ClientContext& context) { return Drain(context, *arguments); });
}

const CommandRegistration kDrain(DefineDrain);

}  // namespace
}  // namespace stripeline
