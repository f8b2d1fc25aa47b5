#include "gateway/api/keep_alive.h"

#include <absl/strings/strip.h>

#include <utility>
#include <vector>

#include "gateway/s3/xml_writer.h"

namespace stripeline::gateway {
namespace {

constexpr Duration kKeepAliveInterval = 3s;

Task<void> RunOperation(Task<absl::StatusOr<HttpResponse>> operation,
                        absl::StatusOr<HttpResponse>& result, Event& finished) {
  result = co_await std::move(operation);
  finished.Set();
}

Task<void> SendWhitespace(Call& call, Event& finished, absl::Status& status) {
  if (co_await finished.WaitFor(kKeepAliveInterval)) co_return;
  status = co_await call.Send({.headers = {{"Content-Type", "application/xml"}},
                               .body = std::string(kXmlDeclaration),
                               .is_chunked = true});
  while (status.ok() && !co_await finished.WaitFor(kKeepAliveInterval)) {
    status = co_await call.exchange.WriteBody(" ");
  }
}

}  // namespace

Task<absl::Status> SendWithKeepAlive(Call& call, Task<absl::StatusOr<HttpResponse>> operation) {
  absl::StatusOr<HttpResponse> result;
  absl::Status send_status;
  Event finished;
  std::vector<Task<void>> tasks;
  tasks.push_back(RunOperation(std::move(operation), result, finished));
  tasks.push_back(SendWhitespace(call, finished, send_status));
  co_await WhenAll(std::move(tasks));
  CO_RETURN_IF_ERROR(send_status);
  if (!call.exchange.has_sent_response()) {
    CO_RETURN_IF_ERROR(result.status());
    co_return co_await call.Send(*std::move(result));
  }
  const std::string document = std::string(
      result.ok() ? result->body : call.MakeErrorResponse(ToS3Error(result.status())).body);
  CO_RETURN_IF_ERROR(
      co_await call.exchange.WriteBody(absl::StripPrefix(document, kXmlDeclaration)));
  CO_RETURN_IF_ERROR(co_await call.exchange.WriteBody(""));
  co_return result.status();
}

}  // namespace stripeline::gateway
