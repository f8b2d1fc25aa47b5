#include "gateway/api/service.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "gateway/api/request_body.h"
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
  std::string_view operation = "Invalid";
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
  if (call.status_code == 0) co_return;  // It was not admitted.
  recorder_.RecordRequest(operation, call.status_code, Clock::now() - start_time);
}

Task<absl::Status> S3Service::Dispatch(Call& call, std::string_view& operation) {
  const HttpRequest& request = call.exchange.request();
  CO_ASSIGN_OR_RETURN(const Target signed_target, ParseTarget(request.target));
  call.target = signed_target;
  call.headers = request.headers;
  RemovePlaceholderChecksum(call.target.query);
  const absl::Status query_status = MoveQueryToHeaders(call.target, call.headers);
  CO_ASSIGN_OR_RETURN(const Route* route, FindRoute(request.method, call.target, call.headers));
  operation = route->operation;
  CO_RETURN_IF_ERROR(co_await Authenticate(call, signed_target));
  std::optional<GroupId> group;
  if (route->scope == Scope::kObject) {
    group = backend_.meta().GetKeyGroup(call.target.bucket, call.target.key);
  }
  CO_ASSIGN_OR_RETURN(const GroupMonitor::Ticket ticket,
                      backend_.group_monitor().AdmitRequest(group));
  if (!co_await call.exchange.Admit(call.key->access_key())) co_return absl::OkStatus();
  if (call.key->read_only() && !route->IsRead()) {
    co_return MakeS3Error(kAccessDenied, "the access key is read-only");
  }
  if (route->scope != Scope::kService) {
    CO_RETURN_IF_ERROR(ValidateBucketName(call.target.bucket));
    CO_RETURN_IF_ERROR(call.CheckBucketAccess(call.target.bucket));
  }
  if (!route->IsRead()) {
    CO_RETURN_IF_ERROR(query_status);
    if (!route->HasBody()) CO_RETURN_IF_ERROR(co_await VerifyEmptyBody(call));
  }
  co_return co_await route->handler(call);
}

Task<absl::Status> S3Service::Authenticate(Call& call, const Target& signed_target) {
  std::string uncached_access_key;
  const auto find_secret = [&](absl::string_view access_key) -> absl::StatusOr<std::string> {
    if (call.key == nullptr) call.key = keys_.FindKey(ToStd(access_key));
    if (call.key == nullptr) uncached_access_key = ToStd(access_key);
    if (call.key == nullptr || call.key->revoked()) {
      return MakeS3Error(kInvalidAccessKeyId, "the access key is unknown or revoked");
    }
    return call.key->secret_key();
  };
  const auto authenticate = [&] {
    return authenticator_.Authenticate(call.exchange.request(), signed_target, find_secret,
                                       absl::FromUnixMillis(GetUnixMilliseconds()));
  };
  auto signatures = authenticate();
  if (!uncached_access_key.empty()) {
    CO_ASSIGN_OR_RETURN(call.key, co_await keys_.FetchKey(uncached_access_key));
    signatures = authenticate();
  }
  CO_ASSIGN_OR_RETURN(call.signatures, std::move(signatures));
  co_return absl::OkStatus();
}

}  // namespace stripeline::gateway
