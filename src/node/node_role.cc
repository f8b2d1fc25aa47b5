#include "node/node_role.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <memory>
#include <thread>
#include <vector>

#include "net/time_slice.h"
#include "node/file_adoption.h"
#include "node/node_agent.h"
#include "node/node_context.h"
#include "node/node_server.h"
#include "proto/node_history.pb.h"

namespace stripeline {
namespace {

// What one thread encrypts and sends on a slow server's core. See journal/node-threads.md.
constexpr double kBytesPerSecondPerLoop = 10e9 / 8;

// Returns how many event loops serve customers, and how many run tasks. An unused one costs
// nothing.
size_t ChooseLoopCount(double link_bytes_per_s) {
  const double max_count = std::max(std::thread::hardware_concurrency() / 2, 1U);
  return static_cast<size_t>(
      std::clamp(std::ceil(link_bytes_per_s / kBytesPerSecondPerLoop), 1.0, max_count));
}

std::vector<Executor> ListExecutors(const std::vector<EventLoop>& loops) {
  std::vector<Executor> executors(loops.size());
  std::ranges::transform(loops, executors.begin(), &EventLoop::executor);
  return executors;
}

struct Node {
  Node(RoleContext& role, const NodeOptions& options)
      : connection_loops(ChooseLoopCount(role.process.link_bytes_per_s) - 1),
        extra_task_loops(connection_loops.size()),
        context({.customer = role.executor,
                 .task = task_loop.executor(),
                 .connections = ListExecutors(connection_loops),
                 .extra_tasks = ListExecutors(extra_task_loops)},
                role.tls, options, disks, role.metrics),
        server(context),
        agent(role, context, server.tasks()) {
    server.customer_server().Register<proto::AdoptFilesRequest>(
        std::bind_front(ServeAdoptFiles, std::ref(context), std::ref(agent.groups())));
    server.customer_server().Register<proto::SyncHistoryMarkRequest>(
        [this](proto::SyncHistoryMarkRequest /*request*/)
            -> Task<absl::StatusOr<proto::SyncHistoryMarkResponse>> {
          CO_RETURN_IF_ERROR(co_await agent.SyncHistoryMark());
          co_return proto::SyncHistoryMarkResponse();
        });
  }

  EventLoop task_loop;
  std::vector<EventLoop> connection_loops;
  std::vector<EventLoop> extra_task_loops;
  DiskSet disks;
  NodeContext context;
  NodeServer server;
  NodeAgent agent;
};

RackLinks GetRackLinks(const RoleContext& role) {
  const ProcessConfig& self = role.process;
  RackLinks links{.self = {self.address, self.link_bytes_per_s},
                  .uplink_bytes_per_s = role.config.FindRack(self.rack)->uplink_bytes_per_s};
  for (const ProcessConfig& node : role.config.nodes) {
    if (node.rack == self.rack && node.name != self.name) {
      links.peers.push_back({node.address, node.link_bytes_per_s});
    }
  }
  return links;
}

}  // namespace

Task<absl::Status> RunNode(RoleContext& role) {
  CO_ASSIGN_OR_RETURN(NodeOptions options, ParseNodeOptions(role.config));
  options.inbound_bytes_per_s = std::min(
      role.process.link_bytes_per_s, role.config.FindRack(role.process.rack)->uplink_bytes_per_s);
  const auto node = std::make_shared<Node>(role, options);
  // This also keeps the node alive for its background tasks until the process exits.
  role.check_health = [node] { return node->agent.CheckHealth(); };
  role.describe_problems = [node] { return node->agent.disks().DescribeProblems(); };
  // Nothing is served, and so nothing is deleted, before `meta` has accepted a disk.
  CO_RETURN_IF_ERROR(co_await node->agent.Register());
  if (options.yield_to_reads) {
    CO_RETURN_IF_ERROR(co_await BlockingPool(1).Run(
        [&] { return node->context.read_backlog.Start(GetRackLinks(role)); }));
  }
  CO_RETURN_IF_ERROR(node->server.Start(role.process.address));
  const auto start_task_loop = [&](EventLoop& loop) {
    StartBackgroundThread(options.task_priority, [node, &loop] {
      loop.Run(SleepUntil(TimePoint::max()));
    }).detach();
  };
  start_task_loop(node->task_loop);
  std::ranges::for_each(node->extra_task_loops, start_task_loop);
  SetTimeSlice(kReadPathTimeSlice);
  for (EventLoop& loop : node->connection_loops) {
    std::thread([node, &loop] { loop.Run(SleepUntil(TimePoint::max())); }).detach();
  }
  co_return co_await node->agent.Run();
}

}  // namespace stripeline
