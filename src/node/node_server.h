#pragma once

#include "base/address.h"
#include "net/rpc.h"
#include "net/socket.h"
#include "node/node_context.h"
#include "node/piece_service.h"
#include "node/task_service.h"

namespace stripeline {

// A node's three ports and the services behind them. It knows neither `meta` nor the archiver. Once
// started, it must live as long as its event loops run.
class NodeServer {
 public:
  explicit NodeServer(NodeContext& context);
  NodeServer(const NodeServer&) = delete;
  NodeServer& operator=(const NodeServer&) = delete;

  // Listens on `address` and on the archival and repair ports after it. Call it before the task
  // loop runs on another thread.
  absl::Status Start(const Address& address);

  TaskService& tasks() { return tasks_; }
  RpcServer& customer_server() { return customer_server_; }

 private:
  absl::Status ListenForTasks(const Address& address, TaskClass task_class, RpcServer& server);
  // Passes the connection to `server`, or to the task service if it is a flow.
  Task<void> RouteConnection(Socket socket, RpcServer& server);

  NodeContext& context_;
  PieceService pieces_;
  TaskService tasks_;
  RpcServer customer_server_;
  RpcServer archival_server_;
  RpcServer repair_server_;
};

}  // namespace stripeline
