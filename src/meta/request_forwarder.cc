#include "meta/request_forwarder.h"

#include <utility>

#include "net/rpc_status.h"

namespace stripeline {
namespace {

constexpr Duration kWriterPollInterval = 50ms;
// Below the client's timeout, so that the client does not take this member for unreachable.
constexpr Duration kForwardTimeout = 4500ms;

}  // namespace

Task<absl::StatusOr<proto::MetaResponse>> RequestForwarder::ForwardRequest(
    proto::ForwardedMetaRequest request, MetaService& service) {
  const ProcessConfig* writer = FindRemoteWriter();
  if (writer != nullptr) {
    absl::StatusOr<proto::MetaResponse> response = co_await client_.Call<proto::MetaResponse>(
        writer->address, request, {.timeout = kForwardTimeout});
    if (response.ok() && !response->redirect()) response->set_writer_name(writer->name);
    if (!IsRetryable(response.status())) co_return response;
  }
  // This also notes the client's history mark, which voters without a writer need.
  co_return co_await HandleForwardedRequest(std::move(request), service);
}

Task<absl::StatusOr<proto::MetaResponse>> RequestForwarder::QueryWriter(
    proto::MetaRequest request) {
  const ProcessConfig* writer = FindRemoteWriter();
  if (writer == nullptr) co_return absl::UnavailableError("knows no metadata writer");
  absl::StatusOr<proto::MetaResponse> response = co_await client_.Call<proto::MetaResponse>(
      writer->address, std::move(request), {.timeout = kForwardTimeout});
  // A writer of an earlier release has taken over, and the client's next poll finds that out.
  if (absl::IsUnimplemented(response.status())) {
    co_return absl::AbortedError(response.status().message());
  }
  co_return response;
}

Task<absl::StatusOr<proto::MetaResponse>> HandleForwardedRequest(
    proto::ForwardedMetaRequest request, MetaService& service) {
  proto::MetaRequest& envelope = *request.mutable_request();
  return request.has_node_name() ? service.HandleFromNode(request.node_name(), std::move(envelope))
                                 : service.Handle(std::move(envelope));
}

Task<absl::StatusOr<proto::RelayedBatchResponse>> RequestForwarder::ForwardBatch(
    proto::RelayedBatchRequest batch) {
  const ProcessConfig* writer = FindRemoteWriter();
  if (writer == nullptr) co_return absl::UnavailableError("knows no metadata writer");
  CO_ASSIGN_OR_RETURN(auto answers,
                      co_await client_.Call<proto::RelayedBatchResponse>(
                          writer->address, std::move(batch), {.timeout = kForwardTimeout}));
  for (proto::MetaResponse& response : *answers.mutable_responses()) {
    response.set_writer_name(writer->name);
  }
  co_return answers;
}

const ProcessConfig* RequestForwarder::FindRemoteWriter() const {
  const std::optional<WriterInfo> writer = store_.GetWriter();
  return writer && !writer->is_local ? config_.FindProcess(writer->name) : nullptr;
}

Task<void> RequestForwarder::WatchWriterForever() {
  while (true) {
    const ProcessConfig* writer = FindRemoteWriter();
    co_await Sleep(kWriterPollInterval);
    if (writer != nullptr && writer != FindRemoteWriter()) client_.Disconnect(writer->address);
  }
}

}  // namespace stripeline
