#include "gateway/api/call.h"

#include <absl/algorithm/container.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"
#include "gateway/s3/xml_writer.h"

namespace stripeline::gateway {

Task<absl::Status> Call::Send(HttpResponse response) {
  status_code = response.status_code;
  response.headers.Set("x-amz-request-id", request_id);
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
      return MakeS3Error(kBucketNotEmpty, absl::StrCat("the bucket has objects: ", target.bucket));
    case proto::OBJECT_PRECONDITION_FAILED:
      return MakeS3Error(kPreconditionFailed, "a precondition does not hold");
    case proto::OBJECT_INVALID_PART:
      return MakeS3Error(kInvalidPart, "a part was replaced while the upload was being completed");
    case proto::OBJECT_SOURCE_CHANGED:
      return MakeSourceChangedError();
    case proto::OBJECT_SIGNER_REVOKED:
      return MakeS3Error(kInvalidAccessKeyId, "the access key is revoked");
    default:
      return absl::InternalError(absl::StrCat("unknown outcome from meta: outcome=", outcome));
  }
}

absl::Status Call::CheckBucketAccess(const std::string& bucket) const {
  if (key->buckets().empty() || absl::c_linear_search(key->buckets(), bucket))
    return absl::OkStatus();
  return MakeS3Error(kAccessDenied, "the access key does not permit bucket=" + bucket);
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

Task<absl::Status> Call::CheckBucketExists() {
  CO_ASSIGN_OR_RETURN(const auto found,
                      co_await backend.meta().Call(MakeRequest<proto::ListBucketsRequest>()));
  co_return CheckOutcome(found.buckets().empty() ? proto::OBJECT_NO_SUCH_BUCKET : proto::OBJECT_OK);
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
