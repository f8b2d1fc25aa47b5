#include "tests/simulation/meta_server.h"

#include <spdlog/spdlog.h>

#include "metadata/groups.h"
#include "metadata/history.h"
#include "metalog/identity.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/lifecycle_invariants.h"
#include "tests/simulation/loss_invariant.h"
#include "tests/simulation/move_invariants.h"
#include "tests/simulation/moves.h"
#include "tests/simulation/namespace_invariants.h"
#include "tests/simulation/planted_bugs.h"

namespace stripeline::simulation {
namespace {

// Short, so that abandoned writes are deleted within a schedule.
constexpr Duration kWriteTimeout = 8s;
// Message faults alone leave few commits unanswered.
constexpr double kLateCommitProbability = 0.1;

void LogChanges(uint64_t index, const BufferedTransaction& transaction) {
  for (const auto& [key, value] : transaction.writes()) {
    if (key.front() == static_cast<char>(metadata::Table::kForward) && value) {
      spdlog::debug("index={} block_id={} replaces block_id={}", index,
                    EncodeHex(metadata::ParseRecord<proto::ForwardRecord>(*value).block_id()),
                    EncodeHex(key.substr(1)));
    }
    if (key.front() != static_cast<char>(metadata::Table::kCopy) || !value) continue;
    auto copy = metadata::ParseRecord<proto::CopyRecord>(*value);
    for (std::string* id : {copy.mutable_copy_id(), copy.mutable_block_id(),
                            copy.mutable_operation_id(), copy.mutable_job_id()})
      *id = EncodeHex(*id);
    spdlog::debug("index={} time_s={:.3f} {}", index,
                  ToSeconds(Timeline::GetInstance().now().time_since_epoch()),
                  copy.ShortDebugString());
  }
}

}  // namespace

Duration MetaServer::GetQuarantineDuration() const {
  return world_.bug == PlantedBug::kSkipQuarantine ? 0s : world_.quarantine_duration;
}

void MetaServer::InitializeStore() {
  metalog::EnsureClusterId(*store_);
  if (group_ != kRootGroup) return;
  // As a stored cluster that has got further groups.
  const bool keeps_all_slots = world_.has_moves && timeline().DrawChance(0.5);
  metadata::InitializeGroups(*store_, keeps_all_slots ? 1 : world_.group_count);
}

void MetaServer::RollBack(const Snapshot& snapshot, RollbackKind kind, Duration downtime) {
  spdlog::warn("rollback: group={} kind={} index={} of {}", group_, static_cast<int>(kind),
               snapshot.index, index_);
  Crash();
  has_rolled_back_ = true;
  store_ = std::make_shared<MemoryKeyValueStore>(*snapshot.store);
  index_ = snapshot.index;
  if (kind == RollbackKind::kRestore) {
    StartRecoveredBranch(*store_, index_++, RawId::Generate().ToBytes());
  } else if (kind != RollbackKind::kMemorySnapshot) {
    StartBranch(*store_, index_++, RawId::Generate().ToBytes());
  }
  downtime_end_ = timeline().now() + downtime;
  timeline().Schedule(downtime, [this] { Restart(); });
}

Task<absl::Status> MetaServer::RunAfterDowntime() {
  if (timeline().now() < downtime_end_) {
    // The restart of an earlier fault has come first.
    co_await Sleep(downtime_end_ - timeline().now());
  } else if (timeline().now() > downtime_end_ && timeline().DrawChance(0.5)) {
    CO_RETURN_IF_ERROR(ApplyTransaction([this](KeyValueTransaction& transaction) {
      StartBranch(transaction, index_, RawId::Generate().ToBytes());
      return absl::OkStatus();
    }));
  }
  co_return co_await Run();
}

proto::HistoryMark MetaServer::GetHistoryMark() {
  proto::HistoryMark mark;
  mark.set_cluster_id(
      EncodeHex(state().GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey).cluster_id()));
  mark.set_branch_id(GetBranchId(*store_));
  mark.set_index(index_);
  mark.set_unix_ms(GetMarkUnixMs(*store_, GetUnixMilliseconds()));
  return mark;
}

Task<absl::StatusOr<bool>> MetaServer::FreezeIfLost(const proto::HistoryMark& mark) {
  const MarkState mark_state = GetMarkState(*store_, index_, mark);
  if (mark_state != MarkState::kLost) co_return mark_state == MarkState::kLossRecorded;
  world_.Count("loss_detected");
  const auto record_loss = [&](KeyValueTransaction& transaction) {
    RecordLoss(transaction, index_, mark, RawId::Generate().ToBytes());
    return absl::OkStatus();
  };
  CO_RETURN_IF_ERROR(co_await Execute(record_loss, {}));
  co_return true;
}

Task<absl::Status> MetaServer::Run() {
  // This member is always the writer.
  MetaGroups clients(executor(), nullptr, world_.config);
  MetaService service(*this, /*query_writer=*/nullptr, GetQuarantineDuration(), kWriteTimeout,
                      {.group = group_, .group_count = world_.group_count, .clients = &clients});
  RpcServer server(executor(), nullptr);
  server.Register<proto::MetaRequest>([&](proto::MetaRequest request, const ServerCall& call) {
    // Only nodes have a certificate name.
    return call.peer->name.empty() ? HandleRequest(service, std::move(request))
                                   : service.HandleFromNode(call.peer->name, std::move(request));
  });
  for (const ProcessConfig& voter : voters_)
    CO_RETURN_IF_ERROR(server.Listen(voter.address).status());
  Spawn(service.CollectGarbageForever());
  Spawn(service.ExpireRecordsForever());
  Spawn(service.MigrateRecordsForever());
  if (world_.group_count > 1) {
    Spawn(service.groups().RunForever());
    Spawn(service.MoveSlotsForever());
  }
  co_await service.AdvanceTimeForever();
  co_return absl::OkStatus();
}

Task<absl::StatusOr<proto::MetaResponse>> MetaServer::HandleRequest(MetaService& service,
                                                                    proto::MetaRequest request) {
  CO_RETURN_IF_ERROR(service.groups().CheckAddressee(request));
  ApplyPlantedBug(world_, request);
  if (request.method() == proto::CommitStripesRequest::descriptor()->name() &&
      timeline().now() < world_.fault_end_time && timeline().DrawChance(kLateCommitProbability)) {
    Spawn(RunLateCommit(service, std::move(request)));
    co_return absl::UnavailableError("the outcome is unknown");
  }
  CO_ASSIGN_OR_RETURN(proto::MetaResponse response, co_await service.Handle(request));
  ApplyPlantedBug(world_, request, response);
  co_return response;
}

Task<void> MetaServer::RunLateCommit(MetaService& service, proto::MetaRequest request) {
  co_await SleepBetween({}, timeline().DrawChance(0.5) ? 5ms : 4s);
  (co_await service.Handle(std::move(request))).IgnoreError();
}

Task<absl::Status> MetaServer::Execute(TransactionFunction function,
                                       TransactionOptions /*options*/) {
  const absl::Status status = ApplyTransaction(function);
  co_await SleepBetween(1ms, 10ms);  // A crash in this time leaves the outcome unknown.
  co_return status;
}

absl::Status MetaServer::ApplyTransaction(const TransactionFunction& function) {
  BufferedTransaction transaction(*store_);
  RETURN_IF_ERROR(function(transaction));
  if (transaction.writes().empty()) return absl::OkStatus();
  if (spdlog::should_log(spdlog::level::debug)) LogChanges(index_ + 1, transaction);
  world_.invariants->CheckTransaction(group_, state(), transaction);
  world_.namespace_invariants->CheckTransaction(state(), transaction);
  if (world_.lifecycle_invariants)
    world_.lifecycle_invariants->CheckTransaction(state(), transaction);
  world_.loss_invariant->RecordTransaction(group_, state(), transaction);
  const WriteSet writes = world_.has_moves ? transaction.writes() : WriteSet();
  if (world_.has_moves) {
    world_.move_invariants->CheckTransaction(group_, state(), transaction);
    DisturbMoveStep(world_, *this, writes);
  }
  const bool has_readers = store_.use_count() > 1;
  const auto next = has_readers ? std::make_shared<MemoryKeyValueStore>(*store_)
                                : std::make_shared<MemoryKeyValueStore>(std::move(*store_));
  transaction.CommitTo(*next);
  store_ = next;
  ++index_;
  if (world_.has_moves) DisturbMoveStep(world_, *this, writes);
  return absl::OkStatus();
}

absl::StatusOr<std::string> MetaServer::RunMessage(const google::protobuf::Message& request) {
  proto::MetaRequest envelope;
  envelope.set_method(request.GetDescriptor()->name());
  envelope.set_body(request.SerializeAsString());
  envelope.set_request_id(RawId::Generate().ToBytes());
  envelope.set_group_id(group_);
  envelope.set_is_partitioned(world_.group_count > 1);
  envelope.set_issued_at_unix_ms(GetUnixMilliseconds());
  absl::StatusOr<std::string> response;
  RETURN_IF_ERROR(ApplyTransaction([&](KeyValueTransaction& transaction) {
    response = metadata::RunTransaction(transaction,
                                        {.now_unix_ms = GetUnixMilliseconds(),
                                         .group_id = group_,
                                         .quarantine_duration = GetQuarantineDuration()},
                                        envelope);
    return response.status();
  }));
  return response;
}

}  // namespace stripeline::simulation
