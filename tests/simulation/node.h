#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "proto/meta.pb.h"
#include "proto/node.pb.h"
#include "protocol/grant_holder.h"
#include "tests/simulation/disk.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

enum class TrafficClass : uint8_t { kArchival, kRepair };

// A storage node. It runs compiled tasks on whole rows instead of streams; a flow takes a random
// time, during which it is taken to send at its granted rate.
class Node final : public Process {
 public:
  struct ActiveFlow {
    TrafficClass traffic_class;
    NodeId destination;
    double rate;
  };

  Node(World& world, NodeId id) : Process(world.timeline), world_(world), id_(id) {}

  Disk& disk() { return disk_; }
  proto::RegisterNodeRequest MakeRegistration() const;
  // Returns the lease under which the node may send right now.
  GrantLease GetLease() const { return grants_.GetLease(now()); }
  // The flows that may be on the wire right now.
  std::vector<ActiveFlow> ListActiveFlows() const;
  // Returns whether the task has started and its lease plus kMaxRetransmissionTime has not expired.
  bool IsWithinLeaseBound(uint64_t task_id) const;

  // The service of proto/node.proto. An integer result is the incarnation.
  Coroutine<absl::StatusOr<uint64_t>> WritePiece(std::string copy_id, std::string payload);
  Coroutine<absl::StatusOr<uint64_t>> DeleteCopies(std::vector<std::string> copy_ids);
  void CancelTask(uint64_t task_id);
  Coroutine<absl::StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(
      proto::VerifyCopiesRequest request);
  Coroutine<absl::StatusOr<proto::RunTaskResponse>> RunTask(proto::RunTaskRequest request,
                                                            TrafficClass traffic_class);
  // Ignores a `sequence` lower than an earlier one, as the order of a connection would.
  Coroutine<absl::StatusOr<uint64_t>> SetRates(uint64_t task_id, uint64_t sequence,
                                               std::vector<proto::FlowGrant> grants);

 private:
  using Rows = std::vector<std::string>;

  struct Task {
    explicit Task(Process& process) : changed(process) {}

    proto::RunTaskRequest request;
    TrafficClass traffic_class = TrafficClass::kArchival;
    // Of its own session, after which it cannot have written. The minimum until the task starts.
    TimePoint lease_expiry = TimePoint::min();
    bool is_cancelled = false;
    uint64_t rate_sequence = 0;
    std::map<uint32_t, double> rates;         // By flow index.
    std::map<uint32_t, NodeId> active_flows;  // Their destinations, by flow index.
    std::map<uint32_t, Rows> received_rows;   // By flow index.
    Rows outputs;
    int running_step_count = 0;
    std::optional<proto::RunTaskResponse> response;
    Signal changed;
  };

  void OnStart() override;
  void OnCrash() override;
  Coroutine<> Register();
  Coroutine<> SendHeartbeats();
  Coroutine<> RenewLeases();
  Coroutine<> ReconcileForever();
  Coroutine<absl::Status> Reconcile();

  Coroutine<absl::Status> StoreCopy(std::string copy_id, std::string payload);
  const std::string* ReadCopy(const std::string& copy_id) const;
  Task& GetTask(uint64_t task_id);
  bool HoldsLease(const Task& task) const;
  // Fails the task if it has been cancelled or has lost its lease.
  bool CanContinue(Task& task);
  void FailTask(Task& task, const proto::TaskFailure& failure);
  Coroutine<> ExecuteTask(Task& task);
  Coroutine<> RunStep(Task& task, const proto::TaskStep& step);
  // Adds `input` to `rows` once it is there. Returns false if the task has failed.
  Coroutine<bool> FoldInput(Task& task, const proto::TaskStep& step, const proto::StepInput& input,
                            Rows& rows);
  void DeliverRows(Task& task, const proto::TaskStep& step, const Rows& rows);
  void ReportCopies(Task& task);

  World& world_;
  const NodeId id_;
  Disk disk_;
  // Lost in a crash.
  uint64_t incarnation_ = 0;
  std::optional<size_t> leader_index_;
  GrantHolder grants_;
  std::map<uint64_t, Task> tasks_;
  std::set<uint64_t> running_task_ids_;
  std::set<std::string> deleted_copy_ids_;
};

}  // namespace stripeline::simulation
