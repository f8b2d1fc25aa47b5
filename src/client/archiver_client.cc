#include "client/archiver_client.h"

#include <utility>

#include "net/async.h"
#include "net/rpc_status.h"

namespace stripeline {
namespace {

constexpr Duration kRoundInterval = 100ms;

// One request to all archivers.
struct SharedCall {
  std::unique_ptr<google::protobuf::Message> request;
  std::unique_ptr<google::protobuf::Message> response;
  absl::Status status = absl::UnavailableError("no answer");
  Event is_answered;
};

// Repeats the request until any archiver has answered or `deadline` has passed.
Task<void> CallArchiver(std::shared_ptr<RpcClient> client, Address address,
                        std::shared_ptr<SharedCall> call, Duration attempt_timeout,
                        TimePoint deadline) {
  std::unique_ptr<google::protobuf::Message> response(call->response->New());
  while (!call->is_answered.is_set() && Clock::now() < deadline) {
    absl::Status status =
        co_await client->Invoke(address, *call->request, *response, {.timeout = attempt_timeout});
    if (call->is_answered.is_set()) break;
    call->status = std::move(status);
    if (!IsRetryable(call->status)) {
      call->response = std::move(response);
      call->is_answered.Set();
      break;
    }
    co_await Sleep(kRoundInterval);
  }
}

}  // namespace

ArchiverClient::ArchiverClient(const Executor& executor, TlsContext tls,
                               const ClusterConfig& config)
    : executor_(executor), client_(std::make_shared<RpcClient>(executor, std::move(tls))) {
  for (const ProcessConfig& archiver : config.archivers) {
    addresses_.push_back(archiver.address);
  }
}

void ArchiverClient::AnnounceShare(const proto::SetShareRequest& request) {
  for (const Address& address : addresses_) {
    Spawn(executor_, [client = client_, address, request]() -> Task<void> {
      const auto response = co_await client->Call<proto::SetShareResponse>(
          address, request, {.timeout = ArchiverCallOptions().attempt_timeout});
      response.IgnoreError();
    });
  }
}

Task<absl::Status> ArchiverClient::Invoke(const google::protobuf::Message& request,
                                          google::protobuf::Message& response,
                                          ArchiverCallOptions options) {
  if (addresses_.empty()) co_return absl::FailedPreconditionError("no archiver is configured");
  const TimePoint deadline = Clock::now() + options.total_timeout;
  const auto call = std::make_shared<SharedCall>();
  call->request.reset(request.New());
  call->request->CopyFrom(request);
  call->response.reset(response.New());
  for (const Address& address : addresses_) {
    Spawn(executor_, CallArchiver(client_, address.WithPortOffset(kJobControlPortOffset), call,
                                  options.attempt_timeout, deadline));
  }
  if (!co_await call->is_answered.WaitUntil(deadline)) {
    co_return absl::UnavailableError(absl::StrCat("no archiver leader answered within ",
                                                  FormatDuration(options.total_timeout), ": ",
                                                  call->status.message()));
  }
  response.CopyFrom(*call->response);
  co_return call->status;
}

}  // namespace stripeline
