#include <utility>

#include "gateway/api/attributes.h"
#include "gateway/api/handlers.h"
#include "gateway/api/request_body.h"
#include "gateway/s3/error.h"
#include "gateway/s3/xml_parser.h"

namespace stripeline::gateway {
namespace {

absl::Status ValidateObject(const ObjectToDelete& object) {
  if (!object.version_id.empty() && object.version_id != "null") {
    return MakeS3Error(kNotImplemented, "the only supported VersionId is \"null\"");
  }
  return ValidateKey(object.key);
}

Task<absl::Status> DeleteKeys(Call& call, proto::DeleteObjectsRequest request) {
  const absl::Status status = (co_await call.CallMeta(request)).status();
  // A delete that timed out may still have taken effect.
  if (status.ok() || absl::IsDeadlineExceeded(status)) {
    for (const std::string& key : request.keys()) call.LogDeletion(key);
  }
  co_return status;
}

Task<absl::Status> DeleteKey(Call& call, const std::string& key, const FieldMap& conditions) {
  auto request = call.MakeRequest<proto::DeleteObjectsRequest>();
  request.add_keys(key);
  CO_ASSIGN_OR_RETURN(*request.mutable_precondition(), ParsePrecondition(conditions));
  co_return co_await DeleteKeys(call, std::move(request));
}

void AddResult(const ObjectToDelete& object, const absl::Status& status, XmlWriter& xml) {
  xml.Open(status.ok() ? "Deleted" : "Error");
  xml.Add("Key", object.key);
  if (!object.version_id.empty()) xml.Add("VersionId", object.version_id);
  if (!status.ok()) {
    const S3Error error = ToS3Error(status);
    xml.Add("Code", error.code);
    xml.Add("Message", error.message);
  }
  xml.Close();
}

}  // namespace

Task<absl::Status> DeleteObject(Call& call) {
  CO_RETURN_IF_ERROR(co_await DeleteKey(call, call.target.key, call.headers));
  co_return co_await call.Send({.status_code = 204});
}

Task<absl::Status> DeleteObjects(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await ReadXmlBody(call));
  CO_ASSIGN_OR_RETURN(const DeleteDocument document, ParseDeleteDocument(body));
  // Keys without a condition share one transaction.
  auto batch = call.MakeRequest<proto::DeleteObjectsRequest>();
  XmlWriter xml("DeleteResult");
  for (const ObjectToDelete& object : document.objects) {
    absl::Status status = ValidateObject(object);
    if (status.ok() && !object.etag) {
      batch.add_keys(object.key);
    } else if (status.ok()) {
      status = co_await DeleteKey(call, object.key, {{"if-match", *object.etag}});
    }
    if (!status.ok() || !document.is_quiet) AddResult(object, status, xml);
  }
  CO_RETURN_IF_ERROR(co_await DeleteKeys(call, std::move(batch)));
  co_return co_await call.Send(xml.Finish());
}

}  // namespace stripeline::gateway
