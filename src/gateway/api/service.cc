#include "gateway/api/service.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <spdlog/spdlog.h>

#include "gateway/api/form_body.h"
#include "gateway/api/form_uploads.h"
#include "gateway/api/handlers.h"
#include "gateway/api/public_access.h"
#include "gateway/api/request_body.h"
#include "gateway/api/router.h"
#include "gateway/s3/acl.h"
#include "gateway/s3/error.h"
#include "gateway/s3/payload.h"

namespace stripeline::gateway {
namespace {

bool IsServerFailure(const S3Error& error) {
  return error.status_code >= kInternalError.status_code && error.code != kNotImplemented.code;
}

absl::Time GetClusterTime() { return absl::FromUnixMillis(GetUnixMilliseconds()); }

// A browser may cache the response to a plain link, and reuse it for a script. So even a request
// without Origin needs the bucket's CORS rules, for Vary.
bool MayComeFromBrowser(const HttpRequest& request) {
  const std::string* authorization = request.headers.Find("authorization");
  const bool has_authorization = authorization != nullptr && !authorization->empty();
  return request.headers.Contains("origin") || !has_authorization;
}

// Errors also get CORS headers, so this precedes the authentication.
Task<absl::Status> LoadCorsRules(Call& call) {
  if (!ValidateBucketName(call.target.bucket).ok()) co_return absl::OkStatus();
  const absl::Status status = co_await call.LoadBucket();
  co_return absl::IsUnavailable(status) ? status : absl::OkStatus();
}

}  // namespace

Task<void> S3Service::Handle(HttpExchange& exchange) {
  const TimePoint start_time = Clock::now();
  ++last_request_id_.low;
  Call call{.exchange = exchange,
            .backend = backend_,
            .buckets = resources_.buckets,
            .request_id = last_request_id_.ToHex()};
  std::string_view operation = "Invalid";
  S3Error error;
  if (const absl::Status status = co_await Dispatch(call, operation); !status.ok()) {
    error = ToS3Error(status);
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
  const Duration duration = Clock::now() - start_time;
  recorder_.RecordRequest(operation, call.status_code, duration);
  if (call.is_metered && error.code != kNoSuchBucket.code) {
    const std::string& method = exchange.request().method;
    traffic_.RecordRequest(call.target.bucket,
                           method == "GET" || method == "HEAD" || method == "OPTIONS",
                           exchange.received_body_bytes(), exchange.sent_body_bytes());
  }
  if (resources_.access_log != nullptr) {
    resources_.access_log->Write(call, operation, error.code, duration);
  }
}

Task<absl::Status> S3Service::Dispatch(Call& call, std::string_view& operation) {
  const HttpRequest& request = call.exchange.request();
  CO_ASSIGN_OR_RETURN(const Target signed_target, ParseRequestTarget(request, resources_.domains));
  call.target = signed_target;
  call.headers = request.headers;
  RemovePlaceholderChecksum(call.target.query);
  const absl::Status query_status = MoveQueryToHeaders(call.target, call.headers);
  if (MayComeFromBrowser(request)) CO_RETURN_IF_ERROR(co_await LoadCorsRules(call));
  CO_ASSIGN_OR_RETURN(const Route* route, FindRoute(request.method, call.target, call.headers));
  operation = route->operation;
  if (route->handler == AnswerPreflight) {
    CO_RETURN_IF_ERROR(ValidateBucketName(call.target.bucket));
    co_return co_await AnswerPreflight(call);
  }
  if (route->handler == PostObject) {
    CO_ASSIGN_OR_RETURN(call.form, co_await FormBody::Open(call.exchange));
    CO_RETURN_IF_ERROR(co_await Authenticate(call, signed_target));
    CO_RETURN_IF_ERROR(ApplyForm(call, GetClusterTime()));
  } else if (route->handler == GetObject && !IsSigned(request, signed_target)) {
    CO_RETURN_IF_ERROR(co_await AuthorizeAnonymousRead(call));
  } else {
    CO_RETURN_IF_ERROR(co_await Authenticate(call, signed_target));
  }
  std::optional<GroupId> group;
  if (!call.target.key.empty()) {
    group = backend_.meta().GetKeyGroup(call.target.bucket, call.target.key);
  }
  CO_ASSIGN_OR_RETURN(const GroupMonitor::Ticket ticket,
                      backend_.group_monitor().AdmitRequest(group));
  if (!co_await call.exchange.Admit(call.key->access_key())) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(call.CheckPermissions(route->permissions));
  if (route->scope != Scope::kService) {
    CO_RETURN_IF_ERROR(ValidateBucketName(call.target.bucket));
    CO_RETURN_IF_ERROR(call.CheckBucketAccess(call.target.bucket));
    call.is_metered = true;
  }
  if (!route->IsRead()) {
    CO_RETURN_IF_ERROR(query_status);
    if (!route->HasBody()) CO_RETURN_IF_ERROR(co_await VerifyEmptyBody(call));
    const std::string* acl = call.headers.Find(kAclHeader);
    if (acl != nullptr && route->handler != CreateBucket) {
      CO_RETURN_IF_ERROR(co_await PrepareAcl(call, *acl));
    }
  }
  co_return co_await route->handler(call);
}

Task<absl::Status> S3Service::Authenticate(Call& call, const Target& signed_target) {
  std::string uncached_access_key;
  const auto find_secret = [&](absl::string_view access_key) -> absl::StatusOr<std::string> {
    if (call.key == nullptr) call.key = resources_.keys.Find(ToStd(access_key));
    if (call.key == nullptr) uncached_access_key = ToStd(access_key);
    if (call.key == nullptr || call.key->revoked()) {
      return MakeS3Error(kInvalidAccessKeyId, "the access key is unknown or revoked");
    }
    return call.key->secret_key();
  };
  const auto authenticate = [&]() -> absl::StatusOr<std::optional<SignatureChain>> {
    if (call.form == nullptr) {
      return authenticator_.Authenticate(call.exchange.request(), signed_target, find_secret,
                                         GetClusterTime());
    }
    RETURN_IF_ERROR(AuthenticateForm(call.form->header().fields, find_secret));
    return std::nullopt;
  };
  auto signatures = authenticate();
  if (!uncached_access_key.empty() && resources_.keys.IsPlausible(uncached_access_key)) {
    CO_ASSIGN_OR_RETURN(call.key, co_await resources_.keys.Fetch(uncached_access_key));
    signatures = authenticate();
  }
  CO_ASSIGN_OR_RETURN(call.signatures, std::move(signatures));
  co_return absl::OkStatus();
}

}  // namespace stripeline::gateway
