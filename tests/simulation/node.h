#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/meta_groups.h"
#include "node/heartbeat_history.h"
#include "pacing/grant_holder.h"
#include "proto/meta.pb.h"
#include "proto/node.pb.h"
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
    uint64_t epoch;
  };

  Node(World& world, NodeId id) : Process(world.timeline), world_(world), id_(id) {}

  Disk& disk() { return disk_; }
  // Makes a node that is down forget the last log entry that it has seen.
  void EraseHistoryMark() { stored_mark_.Clear(); }
  proto::RegisterNodeRequest MakeRegistration() const;
  // The flows that may be on the wire right now.
  std::vector<ActiveFlow> ListActiveFlows() const;
  bool IsRunningTask(uint64_t task_id) const { return running_task_ids_.contains(task_id); }
  // Returns whether the task has started and its lease plus kMaxRetransmissionTime has not expired.
  bool IsWithinLeaseBound(uint64_t task_id) const;

 private:
  using Rows = std::vector<std::string>;

  struct TaskState {
    proto::RunTaskRequest request;
    TrafficClass traffic_class = TrafficClass::kArchival;
    // Of its own session, after which it cannot have written. The minimum until the task starts.
    TimePoint lease_expiry = TimePoint::min();
    bool is_cancelled = false;
    std::map<uint32_t, double> rates;         // By flow index.
    std::map<uint32_t, NodeId> active_flows;  // Their destinations, by flow index.
    std::map<uint32_t, Rows> received_rows;   // By flow index.
    Rows outputs;
    int running_step_count = 0;
    std::optional<proto::RunTaskResponse> response;
    Condition changed;
  };

  void OnStart() override;
  void OnCrash() override;
  Task<absl::Status> Run();
  void RegisterHandlers(RpcServer& server, TrafficClass traffic_class);
  Task<void> SendHeartbeats();
  Task<void> RenewLeases();
  Task<void> ReconcileForever(GroupId group);
  Task<absl::Status> Reconcile(GroupId group, bool checks_lengths);

  // The service of proto/node.proto.
  Task<absl::StatusOr<proto::AppendPieceResponse>> AppendPiece(proto::AppendPieceRequest request,
                                                               ServerCall& call);
  Task<absl::StatusOr<proto::ReadPieceResponse>> ReadPiece(proto::ReadPieceRequest request,
                                                           ServerCall& call);
  Task<absl::StatusOr<proto::DeleteCopiesResponse>> DeleteCopies(
      proto::DeleteCopiesRequest request);
  Task<absl::StatusOr<proto::WritePieceResponse>> WritePiece(proto::WritePieceRequest request,
                                                             ServerCall& call);
  Task<absl::StatusOr<proto::GetFileDigestsResponse>> GetFileDigests(
      proto::GetFileDigestsRequest request);
  Task<absl::StatusOr<proto::ListPiecesResponse>> ListPieces(proto::ListPiecesRequest request);
  Task<absl::StatusOr<proto::AdoptFilesResponse>> AdoptFiles(proto::AdoptFilesRequest request);
  Task<absl::StatusOr<proto::VerifyCopiesResponse>> VerifyCopies(
      proto::VerifyCopiesRequest request);
  Task<absl::StatusOr<proto::RunTaskResponse>> RunTask(TrafficClass traffic_class,
                                                       proto::RunTaskRequest request);
  Task<absl::StatusOr<proto::SetRatesResponse>> SetRates(proto::SetRatesRequest request);
  Task<absl::StatusOr<proto::CancelTasksResponse>> CancelTasks(proto::CancelTasksRequest request);
  Task<absl::StatusOr<proto::ShortenCopyResponse>> ShortenCopy(proto::ShortenCopyRequest request);

  // Adds the files of `request` that `group` owns to `response`.
  Task<absl::Status> OfferFiles(GroupId group, const proto::AdoptFilesRequest& request,
                                proto::AdoptFilesResponse& response);
  Task<void> SyncCopy(std::string copy_id);
  Task<absl::Status> StoreCopy(proto::OutputCopy output, std::string payload);
  bool KeepsFile(const std::string& copy_id, const proto::DeleteCondition& condition);
  // Returns the first `length` bytes, unless the copy is absent, corrupt or shorter.
  std::optional<std::string> ReadCopy(const std::string& copy_id, uint64_t length) const;
  TaskState& GetTask(uint64_t task_id);
  bool HoldsLease(const TaskState& task) const;
  void ApplyGrants(TaskState& task,
                   const google::protobuf::RepeatedPtrField<proto::FlowGrant>& grants,
                   uint32_t repetition);
  // Fails the task if it has been cancelled or has lost its session.
  bool CanContinue(TaskState& task);
  void FailTask(TaskState& task, const proto::TaskFailure& failure);
  Task<void> ExecuteTask(TaskState& task);
  Task<void> RunStep(TaskState& task, const proto::TaskStep& step);
  // Adds `input` to `rows` once it is there. Returns false if the task has failed.
  Task<bool> FoldInput(TaskState& task, const proto::TaskStep& step, const proto::StepInput& input,
                       Rows& rows);
  void DeliverRows(TaskState& task, const proto::TaskStep& step, const Rows& rows);
  void ReportCopies(TaskState& task);

  World& world_;
  const NodeId id_;
  Disk disk_;
  const RawId disk_id_ = RawId::Generate();
  proto::HistoryMark stored_mark_;
  // Lost in a crash.
  uint64_t incarnation_ = 0;
  uint32_t disk_generation_ = 0;
  uint64_t latest_epoch_ = 0;
  std::optional<HeartbeatHistory> heartbeats_;
  TimePoint last_heartbeat_time_;
  MetaGroups* meta_ = nullptr;
  std::optional<Address> leader_address_;
  std::set<std::string> open_copy_ids_;
  GrantHolder grants_;
  std::map<uint64_t, TaskState> tasks_;
  std::set<uint64_t> running_task_ids_;
  std::set<std::string> deleted_copy_ids_;
};

}  // namespace stripeline::simulation
