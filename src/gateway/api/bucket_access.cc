// A bucket's policy, its public access block, and its CORS and lifecycle rules.

#include <utility>

#include "gateway/api/handlers.h"
#include "gateway/api/request_body.h"
#include "gateway/s3/acl.h"
#include "gateway/s3/bucket_policy.h"
#include "gateway/s3/cors.h"
#include "gateway/s3/lifecycle_document.h"
#include "gateway/s3/xml_writer.h"

namespace stripeline::gateway {
namespace {

HttpResponse FormatPolicy(const proto::BucketPolicy& policy) {
  return {.headers = {{"Content-Type", "application/json"}},
          .body = std::string(policy.document())};
}

template <typename Setting>
Task<absl::Status> SendSetting(Call& call, HttpResponse (*format)(const Setting&),
                               S3ErrorKind absence) {
  CO_ASSIGN_OR_RETURN(const proto::BucketRecord bucket, co_await call.ReadBucketRecord());
  const std::optional<Setting> setting = metadata::FindBucketSetting<Setting>(bucket);
  if (!setting) co_return MakeS3Error(absence, "the bucket does not have this setting");
  co_return co_await call.Send(format(*setting));
}

template <typename Setting>
Task<absl::Status> PutSetting(Call& call, absl::StatusOr<Setting> (*parse)(absl::string_view)) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await ReadXmlBody(call));
  CO_ASSIGN_OR_RETURN(const Setting setting, parse(body));
  CO_RETURN_IF_ERROR(co_await call.StoreSetting(setting));
  co_return co_await call.Send({});
}

template <typename Setting>
Task<absl::Status> DeleteSetting(Call& call) {
  CO_RETURN_IF_ERROR(co_await call.RemoveSetting<Setting>());
  co_return co_await call.Send({.status_code = 204});
}

}  // namespace

Task<absl::Status> GetBucketPolicy(Call& call) {
  return SendSetting(call, FormatPolicy, kNoSuchBucketPolicy);
}

Task<absl::Status> PutBucketPolicy(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await ReadXmlBody(call));
  CO_RETURN_IF_ERROR(co_await call.RefreshBucket());
  CO_ASSIGN_OR_RETURN(const proto::BucketPolicy policy,
                      ParseBucketPolicy(body, call.target.bucket));
  if (call.bucket->public_access.block.block_public_policy()) {
    co_return MakeS3Error(kAccessDenied, "the bucket has BlockPublicPolicy");
  }
  CO_RETURN_IF_ERROR(co_await call.StoreSetting(policy));
  co_return co_await call.Send({.status_code = 204});
}

Task<absl::Status> DeleteBucketPolicy(Call& call) {
  return DeleteSetting<proto::BucketPolicy>(call);
}

Task<absl::Status> GetBucketPolicyStatus(Call& call) {
  CO_RETURN_IF_ERROR(co_await call.RefreshBucket());
  const metadata::PublicAccess& access = call.bucket->public_access;
  XmlWriter xml("PolicyStatus");
  xml.AddBool("IsPublic", access.has_public_acl || !access.policy.key_patterns().empty());
  co_return co_await call.Send(xml.Finish());
}

Task<absl::Status> GetPublicAccessBlock(Call& call) {
  return SendSetting(call, FormatAccessBlockDocument, kNoSuchPublicAccessBlock);
}

Task<absl::Status> PutPublicAccessBlock(Call& call) {
  return PutSetting(call, ParseAccessBlockDocument);
}

Task<absl::Status> DeletePublicAccessBlock(Call& call) {
  return DeleteSetting<proto::PublicAccessBlock>(call);
}

Task<absl::Status> GetBucketCors(Call& call) {
  return SendSetting(call, FormatCorsDocument, kNoSuchCorsConfiguration);
}

Task<absl::Status> PutBucketCors(Call& call) { return PutSetting(call, ParseCorsDocument); }

Task<absl::Status> DeleteBucketCors(Call& call) {
  return DeleteSetting<proto::CorsConfiguration>(call);
}

Task<absl::Status> GetBucketLifecycle(Call& call) {
  return SendSetting(call, FormatLifecycleDocument, kNoSuchLifecycleConfiguration);
}

Task<absl::Status> PutBucketLifecycle(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await ReadXmlBody(call));
  CO_ASSIGN_OR_RETURN(proto::LifecycleConfiguration lifecycle, ParseLifecycleDocument(body));
  lifecycle.set_day_ms(ToMilliseconds(call.backend.lifecycle_day()));
  CO_RETURN_IF_ERROR(co_await call.StoreSetting(lifecycle));
  co_return co_await call.Send({});
}

Task<absl::Status> DeleteBucketLifecycle(Call& call) {
  return DeleteSetting<proto::LifecycleConfiguration>(call);
}

Task<absl::Status> AnswerPreflight(Call& call) {
  const HttpRequest& request = call.exchange.request();
  if (!request.headers.Contains("origin") ||
      !request.headers.Contains("access-control-request-method")) {
    co_return MakeS3Error(kBadRequest, "OPTIONS needs Origin and Access-Control-Request-Method");
  }
  const auto is_allowed = [&] {
    return call.bucket && MakeCorsHeaders(call.bucket->cors, request).Contains(kAllowOriginHeader);
  };
  if (!is_allowed()) CO_RETURN_IF_ERROR(co_await call.RefreshBucket());
  if (!is_allowed()) {
    co_return MakeS3Error(kAccessForbidden,
                          "no CORS rule of the bucket allows this origin, method and headers");
  }
  call.is_metered = true;
  co_return co_await call.Send({});
}

}  // namespace stripeline::gateway
