#include "gateway/api/call.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/version.h"
#include "gateway/s3/cors.h"
#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"
#include "gateway/s3/xml_writer.h"

namespace stripeline::gateway {

Task<absl::Status> Call::Send(HttpResponse response) {
  status_code = response.status_code;
  response.headers.Set("x-amz-request-id", request_id);
  if (!expiration.empty() && status_code < kInvalidRequest.status_code) {
    response.headers.Set("x-amz-expiration", expiration);
  }
  if (bucket != nullptr) {
    for (const auto& [name, value] : MakeCorsHeaders(bucket->cors, exchange.request())) {
      response.headers.Set(name, value);
    }
  }
  return exchange.SendResponse(std::move(response));
}

HttpResponse Call::MakeErrorResponse(const S3Error& error) const {
  XmlWriter xml("Error");
  xml.Add("Code", error.code);
  xml.Add("Message", error.message);
  // The JavaScript SDK overlooks an error after a 200 if its document exceeds 3,000 bytes.
  if (!exchange.has_sent_response()) xml.Add("Resource", EncodeUriPath(target.path));
  xml.Add("RequestId", request_id);
  HttpResponse response = xml.Finish(error.status_code);
  if (error.code == kNoSuchKey.code) response.headers.Set("x-amz-delete-marker", "false");
  return response;
}

absl::Status Call::CheckOutcome(proto::ObjectOutcome outcome) const {
  switch (outcome) {
    case proto::OBJECT_OK:
    case proto::OBJECT_BUCKET_EXISTS:  // Creating one's own bucket again succeeds, as in us-east-1.
      return absl::OkStatus();
    case proto::OBJECT_NO_SUCH_BUCKET:
      return MakeS3Error(kNoSuchBucket, "the bucket does not exist");
    case proto::OBJECT_NO_SUCH_KEY:
      return MakeS3Error(kNoSuchKey, "the key does not exist");
    case proto::OBJECT_NO_SUCH_UPLOAD:
      return MakeS3Error(kNoSuchUpload, "the upload does not exist, or is completed or aborted");
    case proto::OBJECT_BUCKET_NOT_EMPTY:
      return MakeS3Error(
          kBucketNotEmpty,
          absl::StrCat("the bucket has objects, or retains deleted ones: ", target.bucket));
    case proto::OBJECT_PRECONDITION_FAILED:
      return MakeS3Error(kPreconditionFailed, "a precondition does not hold");
    case proto::OBJECT_INVALID_PART:
      return MakeS3Error(kInvalidPart, "a part was replaced while the upload was being completed");
    case proto::OBJECT_SOURCE_CHANGED:
      return MakeSourceChangedError();
    case proto::OBJECT_SIGNER_REVOKED:
      return MakeS3Error(kInvalidAccessKeyId, "the access key is revoked");
    case proto::OBJECT_POLICY_SUSPENDED:
      return absl::UnavailableError("access keys are suspended after a recovery of the metadata");
    default:
      return absl::InternalError(absl::StrCat("unknown outcome from meta: outcome=", outcome));
  }
}

absl::Status Call::CheckBucketAccess(const std::string& name) const {
  if (key->buckets().empty() || absl::c_linear_search(key->buckets(), name))
    return absl::OkStatus();
  return MakeS3Error(kAccessDenied, "the access key does not permit bucket=" + name);
}

absl::Status Call::CheckClientIsConnected() const {
  return exchange.IsAbandoned() ? absl::CancelledError("the client has left") : absl::OkStatus();
}

void Call::LogDeletion(absl::string_view object_key) const {
  spdlog::info("deleting: access_key={} request_id={} path={}", key->access_key(), request_id,
               EncodeUriPath(absl::StrCat("/", target.bucket, "/", object_key)));
}

void Call::LogFailedDeletions(int count, const absl::Status& cause) const {
  spdlog::info("deletion failed: request_id={} count={} error={}", request_id, count,
               std::string(ToS3Error(cause).code));
}

absl::Status Call::CheckPermissions(Permissions required) const {
  const Permissions missing = required & ~GetPermissions(*key);
  if (missing == 0) return absl::OkStatus();
  return MakeS3Error(kAccessDenied, "the access key lacks permissions: " +
                                        absl::StrJoin(ListPermissionNames(missing), ","));
}

absl::Status Call::CheckClusterIsUpgraded() const {
  if (backend.cluster().GetClusterVersion() > kPreviousProtocolVersion) return absl::OkStatus();
  return MakeS3Error(kNotImplemented,
                     absl::StrCat("this needs version ", kVersion, " in every process"));
}

Task<absl::Status> Call::LoadBucket() {
  if (bucket == nullptr) bucket = buckets.Find(target.bucket);
  co_return bucket == nullptr ? co_await RefreshBucket() : absl::OkStatus();
}

Task<absl::Status> Call::RefreshBucket() {
  CO_ASSIGN_OR_RETURN(bucket, co_await buckets.Fetch(target.bucket));
  co_return CheckOutcome(bucket == nullptr ? proto::OBJECT_NO_SUCH_BUCKET : proto::OBJECT_OK);
}

Task<void> Call::WaitForCaches(proto::BucketRecord before, proto::BucketRecord after) {
  const TimePoint expiry_time = Clock::now() + BucketCache::kMaxAge;
  const bool is_withdrawal =
      IsWithdrawal(metadata::GetPublicAccess(before), metadata::GetPublicAccess(after));
  const bool is_refreshed = (co_await buckets.Fetch(target.bucket)).ok();
  if (is_withdrawal && (backend.config().gateways.size() > 1 || !is_refreshed)) {
    co_await SleepUntil(expiry_time);
  }
}

Task<absl::StatusOr<proto::BucketRecord>> Call::ReadBucketRecord() {
  CO_ASSIGN_OR_RETURN(auto found,
                      co_await backend.meta().Call(MakeRequest<proto::ListBucketsRequest>()));
  if (found.buckets().empty()) co_return CheckOutcome(proto::OBJECT_NO_SUCH_BUCKET);
  co_return std::move(*found.mutable_buckets(0));
}

Task<absl::Status> Call::ChangeSetting(proto::PutBucketSettingRequest request) {
  CO_RETURN_IF_ERROR(CheckClusterIsUpgraded());
  request.set_signer_access_key(key->access_key());
  CO_ASSIGN_OR_RETURN(proto::BucketRecord before, co_await ReadBucketRecord());
  proto::BucketRecord after = before;
  metadata::SetBucketSetting(after, request, /*settings_id=*/"");
  const auto response = co_await backend.meta().Call(std::move(request));
  if (absl::IsInvalidArgument(response.status())) {
    co_return MakeS3Error(kInvalidRequest, response.status().message());
  }
  CO_RETURN_IF_ERROR(response.status());
  CO_RETURN_IF_ERROR(CheckOutcome(response->outcome()));
  co_await WaitForCaches(std::move(before), std::move(after));
  co_return absl::OkStatus();
}

absl::StatusOr<uint32_t> Call::GetLimitParameter(absl::string_view name, uint32_t maximum) const {
  const std::string* text = target.query.Find(name);
  if (text == nullptr || text->empty()) return maximum;
  const std::optional<uint64_t> value = ParseDecimal(*text);
  if (!value) {
    return MakeS3Error(kInvalidArgument, absl::StrCat(name, " must be a non-negative integer"));
  }
  return std::min<uint64_t>(*value, maximum);
}

absl::StatusOr<uint32_t> Call::GetPartNumber() const {
  const std::string* text = target.query.Find("partNumber");
  if (text == nullptr) return 0;
  const uint64_t number = ParseDecimal(*text).value_or(0);
  if (number >= 1 && number <= kMaxPartCount) return number;
  return MakeS3Error(kInvalidArgument,
                     absl::StrCat("partNumber must be an integer from 1 to ", kMaxPartCount));
}

absl::StatusOr<std::string> Call::GetUploadId() const {
  const absl::StatusOr<RawId> id = RawId::FromHex(target.query.Get("uploadId"));
  if (!id.ok()) return CheckOutcome(proto::OBJECT_NO_SUCH_UPLOAD);
  return id->ToBytes();
}

}  // namespace stripeline::gateway
