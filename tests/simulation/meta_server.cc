#include "tests/simulation/meta_server.h"

#include "tests/simulation/invariants.h"
#include "tests/simulation/planted_bugs.h"

namespace stripeline::simulation {
namespace {

// Short, so that abandoned writes and unknown files are deleted within a schedule.
constexpr Duration kWriteTimeout = 8s;
constexpr Duration kQuarantineDuration = 2s;
// Message faults alone leave few commits unanswered.
constexpr double kLateCommitProbability = 0.1;

}  // namespace

Task<absl::Status> MetaServer::Run() {
  // This member is always the writer.
  MetaService service(*this, /*query_writer=*/nullptr, kQuarantineDuration, kWriteTimeout);
  RpcServer server(executor(), nullptr);
  server.Register<proto::MetaRequest>(
      [&](proto::MetaRequest request) { return HandleRequest(service, std::move(request)); });
  for (const ProcessConfig& voter : world_.config.metas)
    CO_RETURN_IF_ERROR(server.Listen(voter.address).status());
  Spawn(service.CollectGarbageForever());
  co_await service.AdvanceTimeForever();
  co_return absl::OkStatus();
}

Task<absl::StatusOr<proto::MetaResponse>> MetaServer::HandleRequest(MetaService& service,
                                                                    proto::MetaRequest request) {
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
                                       TransactionFunction /*dry_run*/) {
  const absl::Status status = ApplyTransaction(function);
  co_await SleepBetween(1ms, 10ms);  // A crash in this time leaves the outcome unknown.
  co_return status;
}

absl::Status MetaServer::ApplyTransaction(const TransactionFunction& function) {
  BufferedTransaction transaction(*store_);
  RETURN_IF_ERROR(function(transaction));
  if (transaction.writes().empty()) return absl::OkStatus();
  world_.invariants->CheckTransaction(state(), transaction);
  const bool has_readers = store_.use_count() > 1;
  const auto next = has_readers ? std::make_shared<MemoryKeyValueStore>(*store_)
                                : std::make_shared<MemoryKeyValueStore>(std::move(*store_));
  transaction.CommitTo(*next);
  store_ = next;
  return absl::OkStatus();
}

absl::StatusOr<std::string> MetaServer::RunMessage(const google::protobuf::Message& request) {
  proto::MetaRequest envelope;
  envelope.set_method(request.GetDescriptor()->name());
  envelope.set_body(request.SerializeAsString());
  envelope.set_request_id(RawId::Generate().ToBytes());
  envelope.set_issued_at_unix_ms(GetUnixMilliseconds());
  absl::StatusOr<std::string> response;
  RETURN_IF_ERROR(ApplyTransaction([&](KeyValueTransaction& transaction) {
    response =
        metadata::RunTransaction(transaction, {.now_unix_ms = GetUnixMilliseconds()}, envelope);
    return response.status();
  }));
  return response;
}

}  // namespace stripeline::simulation
