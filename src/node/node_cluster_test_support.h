#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "archival/plan_compiler.h"
#include "net/async.h"
#include "net/rpc.h"
#include "node/node_server.h"
#include "planning/plan.h"
#include "tests/support/test_data.h"

namespace stripeline {

using TaskRequests = std::map<NodeId, proto::RunTaskRequest>;
using TaskResponses = std::map<NodeId, proto::RunTaskResponse>;

// Returns a random loopback address, which keeps concurrent tests apart.
std::string ChooseLoopbackHost();

// Real node servers on loopback and one event loop, with this class in the place of the archiver.
class NodeCluster {
 public:
  static constexpr GrantLease kLease{.epoch = 1, .session = 1};

  NodeCluster(size_t node_count, const NodeOptions& options,
              std::optional<uint64_t> capacity_bytes = std::nullopt,
              size_t extra_task_loop_count = 0);
  ~NodeCluster();

  template <typename Result>
  Result Run(Task<Result> task) {
    return loop_.Run(std::move(task));
  }

  // Calls the archival port of `node`.
  template <typename Response, typename Request>
  Task<absl::StatusOr<Response>> Call(NodeId node, Request request) {
    return client_.Call<Response>(GetAddress(node).WithPortOffset(kArchivalPortOffset),
                                  std::move(request), {.timeout = 60s});
  }

  // Stores `contents` on the holders of each input, and picks IDs for the plan's new copies.
  PlanBindings StoreInputs(const Plan& plan, const std::vector<std::string>& contents);

  // Gives every flow `wire_bytes_per_s`.
  static TaskRequests CompileRequests(const Plan& plan, const PlanBindings& bindings,
                                      uint64_t wire_bytes_per_s);

  // Returns the final response. A refusal becomes a failure with its code.
  Task<proto::RunTaskResponse> RunTask(NodeId node, proto::RunTaskRequest request);
  // Runs all tasks. The first failure cancels the others.
  Task<TaskResponses> RunTasks(TaskRequests requests);
  Task<void> Cancel(NodeId node, uint64_t task_id);

  absl::StatusOr<std::string> ReadCopy(NodeId node, CopyId copy_id, BlockId block_id,
                                       uint64_t length);

  // Resets the sending end of every flow connection, as a timeout of its kernel does.
  static void BreakFlowConnections();
  double SumOverNodes(const std::function<double(const NodeMetrics&)>& get_value) const;

  // Polls `is_met` for up to a minute.
  static Task<bool> WaitUntil(std::function<bool()> is_met);

  Address GetAddress(NodeId node) const;
  std::filesystem::path GetDirectory(NodeId node) const;
  NodeContext& context(NodeId node) { return nodes_[node]->context; }
  Disk& disk(NodeId node) { return *nodes_[node]->disks.ListDisks().front().disk; }
  TaskService& tasks(NodeId node) { return nodes_[node]->server.tasks(); }

 private:
  struct Node {
    Node(NodeExecutors executors, const TlsContext& tls, const NodeOptions& options,
         std::shared_ptr<Disk> disk)
        : disks(std::move(disk)),
          context(std::move(executors), tls, options, disks, registry),
          server(context) {}

    prometheus::Registry registry;
    DiskSet disks;
    NodeContext context;
    NodeServer server;
  };

  TemporaryDirectory directory_;
  std::string host_;
  TlsContext tls_ = CreateEphemeralTls();
  EventLoop loop_;
  std::vector<EventLoop> extra_loops_;  // Each has a thread, and all nodes share them.
  std::vector<Event> stop_events_;
  std::vector<std::jthread> threads_;
  RpcClient client_;
  std::vector<std::unique_ptr<Node>> nodes_;
};

}  // namespace stripeline
