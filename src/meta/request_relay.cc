#include "meta/request_relay.h"

#include <functional>
#include <utility>

#include "metadata/state_machine.h"
#include "net/metric_factory.h"

namespace stripeline {
namespace {

using metadata::IsMethod;

constexpr Duration kBatchInterval = 25ms;
// These keep a batch and its response within one RPC.
constexpr int kMaxBatchSize = 500;
constexpr size_t kMaxRequestBytes = 16384;

}  // namespace

RequestRelay::RequestRelay(RoleContext& context, RpcServer& server, RequestForwarder& forwarder,
                           MetaService& service)
    : executor_(context.executor),
      forwarder_(forwarder),
      service_(service),
      relayed_count_(
          MetricFactory(context.metrics, "stripeline_")
              .AddCounter("meta_relayed_requests_total",
                          "Heartbeats and polls that the writer answered through this member")) {
  server.Register<proto::RelayRequest>(std::bind_front(&RequestRelay::RelayRequest, this));
  server.AllowStorageNodes<proto::RelayRequest>();
  server.Register<proto::RelayedBatchRequest>(std::bind_front(&RequestRelay::AnswerBatch, this));
}

Task<absl::StatusOr<proto::MetaResponse>> RequestRelay::RelayRequest(proto::RelayRequest request,
                                                                     ServerCall& call) {
  const bool is_node = !call.peer->has_control_privilege;
  if (!(is_node ? IsMethod<proto::NodeHeartbeatRequest>(request.request())
                : IsMethod<proto::GetClusterViewRequest>(request.request())) ||
      request.ByteSizeLong() > kMaxRequestBytes) {
    co_return absl::InvalidArgumentError(
        absl::StrCat("relays only heartbeats and polls of at most ", kMaxRequestBytes, " bytes"));
  }
  if (next_batch_ == nullptr || next_batch_->request.requests_size() == kMaxBatchSize) {
    next_batch_ = std::make_shared<Batch>();
    Spawn(executor_, SendBatch(next_batch_));
  }
  const std::shared_ptr<Batch> batch = next_batch_;
  const int index = batch->request.requests_size();
  proto::ForwardedMetaRequest& forwarded = *batch->request.add_requests();
  *forwarded.mutable_request() = std::move(*request.mutable_request());
  if (is_node) forwarded.set_node_name(call.peer->name);
  co_await batch->is_answered.Wait();
  CO_RETURN_IF_ERROR(batch->response.status());
  if (index >= batch->response->responses_size() || !batch->response->responses(index).has_mark()) {
    co_return absl::UnavailableError("the writer expects this request directly");
  }
  relayed_count_.Increment();
  co_return std::move(*batch->response->mutable_responses(index));
}

Task<void> RequestRelay::SendBatch(std::shared_ptr<Batch> batch) {
  co_await SleepUntil(last_send_time_ + kBatchInterval);
  last_send_time_ = Clock::now();
  if (next_batch_ == batch) next_batch_ = nullptr;
  batch->response = co_await forwarder_.ForwardBatch(std::move(batch->request));
  batch->is_answered.Set();
}

Task<absl::StatusOr<proto::RelayedBatchResponse>> RequestRelay::AnswerBatch(
    proto::RelayedBatchRequest batch) {
  proto::RelayedBatchResponse answers;
  // Heartbeats come first, because a poll may wait.
  for (const proto::ForwardedMetaRequest& forwarded : batch.requests()) {
    proto::MetaResponse& response = *answers.add_responses();
    if (!forwarded.has_node_name()) continue;
    response = service_.AnswerRelayedHeartbeat(forwarded.node_name(), forwarded.request())
                   .value_or(proto::MetaResponse());
  }
  for (int index = 0; index < batch.requests_size(); ++index) {
    proto::ForwardedMetaRequest& forwarded = *batch.mutable_requests(index);
    if (forwarded.has_node_name()) continue;
    auto response = co_await service_.Handle(std::move(*forwarded.mutable_request()));
    if (!response.ok()) break;
    *answers.mutable_responses(index) = *std::move(response);
  }
  co_return answers;
}

}  // namespace stripeline
