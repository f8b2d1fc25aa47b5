#include "tests/simulation/meta_server.h"

#include "meta/meta_service.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/planted_bugs.h"

namespace stripeline::simulation {
namespace {

// Short, so that abandoned writes and unknown files are deleted within a schedule.
constexpr Duration kWriteTimeout = 8s;
constexpr Duration kQuarantineDuration = 2s;

}  // namespace

Task<absl::Status> MetaServer::Run() {
  MetaService service(*this, kQuarantineDuration, kWriteTimeout);
  RpcServer server(executor(), nullptr);
  server.Register<proto::MetaRequest>([&](proto::MetaRequest request) {
    ApplyPlantedBug(world_, request);
    return service.Handle(std::move(request));
  });
  for (const ProcessConfig& voter : world_.config.metas)
    CO_RETURN_IF_ERROR(server.Listen(voter.address).status());
  Spawn(service.CollectGarbageForever());
  co_await service.AdvanceTimeForever();
  co_return absl::OkStatus();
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
