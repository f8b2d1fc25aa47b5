#include "gateway/api/service.h"

#include <absl/strings/escaping.h>
#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include "gateway/api/router.h"
#include "gateway/s3/error.h"
#include "gateway/s3/payload.h"

namespace stripeline::gateway {
namespace {

bool IsServerFailure(const S3Error& error) {
  return error.status_code >= kInternalError.status_code && error.code != kNotImplemented.code;
}

}  // namespace

Task<void> S3Service::Handle(HttpExchange& exchange) {
  const TimePoint start_time = Clock::now();
  ++last_request_id_.low;
  Call call{.exchange = exchange, .backend = backend_, .request_id = last_request_id_.ToHex()};
  std::string operation = "Invalid";
  if (const absl::Status status = co_await Dispatch(call, operation); !status.ok()) {
    const S3Error error = ToS3Error(status);
    if (IsServerFailure(error)) {
      spdlog::warn("{} failed: request_id={} path={}: {}", operation, call.request_id,
                   EncodeUriPath(call.target.path), absl::CHexEscape(error.message));
    }
    if (!exchange.has_sent_response()) {
      (co_await call.Send(call.MakeErrorResponse(error))).IgnoreError();
    }
    call.status_code = error.status_code;
  }
  backend_.metrics().RecordRequest(operation, call.status_code, Clock::now() - start_time);
}

Task<absl::Status> S3Service::Dispatch(Call& call, std::string& operation) {
  const HttpRequest& request = call.exchange.request();
  CO_ASSIGN_OR_RETURN(const Target signed_target, ParseTarget(request.target));
  call.target = signed_target;
  call.headers = request.headers;
  RemovePlaceholderChecksum(call.target.query);
  MoveQueryToHeaders(call.target, call.headers);
  CO_ASSIGN_OR_RETURN(const Route* route, FindRoute(request.method, call.target, call.headers));
  operation = route->operation;
  CO_ASSIGN_OR_RETURN(call.signatures,
                      authenticator_.Authenticate(request, signed_target, absl::Now()));
  if (route->scope != Scope::kService) CO_RETURN_IF_ERROR(ValidateBucketName(call.target.bucket));
  co_return co_await route->handler(call);
}

}  // namespace stripeline::gateway
