#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <memory>

#include "net/async.h"
#include "net/rpc.h"
#include "net/socket.h"
#include "node/node_context.h"
#include "node/task_loops.h"
#include "node/task_run.h"
#include "store/recent_set.h"

namespace stripeline {

// Serves the task requests of proto/node.proto, matches incoming flows with their tasks, and aborts
// tasks whose session has ended. Used from the first task loop. It posts to a task's own loop
// before it suspends, so requests take effect there in the order of their arrival.
class TaskService {
 public:
  explicit TaskService(NodeContext& context);

  void RegisterMethods(RpcServer& server, TaskClass task_class);

  // Serves a connection whose first byte, already read, was kFlowMarker.
  Task<void> AcceptFlow(Socket socket);

  // Applies the reply to a lease request that was sent at `requested_at`. Thread-safe.
  void ApplyRenewal(GrantLease lease, TimePoint requested_at, Duration duration);
  // Returns how long the latest renewal waited, or has been waiting, for the task loop.
  // Thread-safe.
  Duration GetLoopDelay() const;

  // Starts the timers that end leases and idle connections.
  void Start();

 private:
  struct Entry {
    std::shared_ptr<TaskRun> run;
    TaskLoop* loop = nullptr;
  };

  Task<void> WatchLease();
  Task<absl::StatusOr<proto::RunTaskResponse>> RunTask(proto::RunTaskRequest request,
                                                       TaskClass task_class);
  Task<absl::StatusOr<proto::RunTaskResponse>> AwaitTask(uint64_t task_id);
  Task<absl::StatusOr<proto::SetRatesResponse>> SetRates(proto::SetRatesRequest request);
  Task<absl::StatusOr<proto::CancelTasksResponse>> CancelTasks(proto::CancelTasksRequest request);
  static void ApplyGrants(const Entry& entry,
                          google::protobuf::RepeatedPtrField<proto::FlowGrant> grants,
                          uint32_t repetition);

  absl::Status CheckAdmissible(const proto::RunTaskRequest& request) const;
  TaskBufferSizes ChooseBufferSizes() const;
  Task<void> Supervise(uint64_t task_id, Entry entry, uint64_t memory_bytes);
  absl::Status StartTask(proto::RunTaskRequest request, TaskClass task_class);
  // `flow` has a new connection, or else one whose flow has ended.
  Task<void> ServeNextFlow(IncomingFlow flow, bool is_new);
  // Reads the next header of `flow`, and returns its task.
  Task<absl::StatusOr<Entry>> FindTaskOfFlow(IncomingFlow& flow, bool is_new);

  // Fails the task if it still runs, drops its result and refuses its ID from now on.
  void RemoveTask(uint64_t task_id, const absl::Status& cause);
  void RemoveTasksWithoutSession();

  NodeContext& context_;
  std::atomic<TimePoint> renewal_queued_at_ = TimePoint::max();
  std::atomic<Duration> renewal_delay_{};
  // Tasks that run, or whose result the archiver may ask for again.
  absl::flat_hash_map<uint64_t, Entry> tasks_;
  RecentSet<uint64_t> removed_task_ids_;
  TaskLoops loops_;
  uint64_t reserved_memory_bytes_ = 0;
  Condition tasks_changed_;
  Condition lease_changed_;
};

}  // namespace stripeline
