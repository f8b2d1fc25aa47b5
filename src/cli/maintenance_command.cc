// `stripeline maintenance`: announces that nodes will be off for a time, so that no data moves.

#include <absl/strings/str_format.h>

#include <algorithm>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "cli/disk_selection.h"
#include "cli/maintenance_checks.h"
#include "cli/meta_connection.h"

namespace stripeline {
namespace {

constexpr Duration kMaxDuration = 7 * 24h;

struct MaintenanceArguments {
  std::vector<std::string> names;
  std::string duration;  // Empty to end the maintenance.
};

Task<absl::Status> SetMaintenance(MetaConnection& connection, std::set<NodeId> nodes,
                                  Duration duration) {
  proto::SetMaintenanceRequest request;
  request.mutable_node_ids()->Assign(nodes.begin(), nodes.end());
  request.set_duration_ms(ToMilliseconds(duration));
  co_return (co_await connection.meta.Call(std::move(request))).status();
}

Task<absl::Status> StartMaintenance(const ClientContext& context, MetaConnection& connection,
                                    std::set<NodeId> nodes, Duration duration) {
  CO_RETURN_IF_ERROR(co_await CheckMaintenanceIsSafe(context, connection, nodes));
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  std::map<TimePoint, std::set<NodeId>> nodes_by_previous_end;
  const TimePoint now = Clock::now();
  for (const NodeId node : nodes) {
    const uint64_t remaining_ms = connection.cluster.status(node).maintenance_remaining_ms();
    nodes_by_previous_end[now + std::chrono::milliseconds(remaining_ms)].insert(node);
  }
  CO_RETURN_IF_ERROR(co_await SetMaintenance(connection, nodes, duration));
  // During the first check, stripes may have been committed onto `nodes`, and another maintenance
  // may have started. From now on, `meta` refuses such commits.
  const absl::Status status = co_await CheckMaintenanceIsSafe(context, connection, nodes);
  if (status.ok()) co_return status;
  for (const auto& [end_time, group] : nodes_by_previous_end) {
    const Duration remaining_time = std::max<Duration>(end_time - Clock::now(), 0s);
    CO_RETURN_IF_ERROR(AddContext(co_await SetMaintenance(connection, group, remaining_time),
                                  absl::StrCat(status.message(), "; run `maintenance end`")));
  }
  co_return status;
}

Task<absl::Status> ChangeMaintenance(ClientContext& context, MaintenanceArguments arguments) {
  Duration duration{};
  if (!arguments.duration.empty()) {
    CO_ASSIGN_OR_RETURN(duration, ParseDuration(arguments.duration));
    if (duration < 1s || duration > kMaxDuration) {
      co_return absl::InvalidArgumentError("--for: expected a duration from 1s to 7d");
    }
  }
  MetaConnection connection(context);
  CO_RETURN_IF_ERROR(co_await connection.cluster.Refresh());
  std::set<NodeId> nodes;
  for (const std::string& name : arguments.names) {
    CO_ASSIGN_OR_RETURN(const auto selected, SelectNodes(connection.cluster.topology(), name));
    nodes.insert(selected.begin(), selected.end());
  }
  if (duration > 0s) {
    CO_RETURN_IF_ERROR(co_await StartMaintenance(context, connection, nodes, duration));
  } else {
    CO_RETURN_IF_ERROR(co_await SetMaintenance(connection, nodes, duration));
  }
  if (context.is_json) {
    PrintJson({{"node_count", nodes.size()}, {"duration_s", ToSeconds(duration)}});
  } else if (duration > 0s) {
    absl::PrintF("%d nodes may be off for %s\n", nodes.size(), FormatDuration(duration));
  } else {
    absl::PrintF("%d nodes are out of maintenance\n", nodes.size());
  }
  co_return absl::OkStatus();
}

void DefineMaintenance(CLI::App& root) {
  CLI::App* maintenance =
      root.add_subcommand("maintenance", "Switch nodes off for a time without moving their data");
  maintenance->require_subcommand(1);
  const auto arguments = std::make_shared<MaintenanceArguments>();
  CLI::App* start = maintenance->add_subcommand("start", "Start or extend a maintenance");
  start->add_option("--for", arguments->duration, "Repair starts after this time")
      ->type_name("DURATION")
      ->check([](const std::string& text) { return text.empty() ? "expected a duration" : ""; })
      ->required();
  for (CLI::App* command : {start, maintenance->add_subcommand("end", "End it early")}) {
    command->add_option("names", arguments->names, "Nodes or racks")->required();
    SetClientAction(*command, [arguments](ClientContext& context) {
      return ChangeMaintenance(context, *arguments);
    });
  }
}

const CommandRegistration kMaintenance(DefineMaintenance);

}  // namespace
}  // namespace stripeline
