#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "gateway/api/attributes.h"
#include "gateway/api/handlers.h"
#include "gateway/api/request_body.h"
#include "gateway/api/xml_response.h"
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
  request.set_allows_partial(true);
  for (const std::string& key : request.keys()) call.LogDeletion(key);
  do {
    const auto response = co_await call.CallMeta(request);
    if (!response.ok()) {
      call.LogFailedDeletions(request.keys_size(), response.status());
      co_return response.status();
    }
    const int key_count = request.keys_size() - static_cast<int>(response->remaining_key_count());
    request.mutable_keys()->DeleteSubrange(0, key_count);
  } while (!request.keys().empty());
  co_return absl::OkStatus();
}

Task<absl::StatusOr<DeleteDocument>> ReadDeleteDocument(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await ReadXmlBody(call));
  co_return ParseDeleteDocument(body);
}

Task<absl::Status> DeleteKey(Call& call, const std::string& key, const FieldMap& conditions) {
  auto request = call.MakeRequest<proto::DeleteObjectsRequest>();
  request.add_keys(key);
  CO_ASSIGN_OR_RETURN(*request.mutable_precondition(), ParsePrecondition(conditions));
  co_return co_await DeleteKeys(call, std::move(request));
}

// `batches` has indexes of `document.objects`, by metadata group. If only some fail, as when a
// group is down, their keys get the error in `statuses`.
Task<absl::Status> DeleteBatches(Call& call, const DeleteDocument& document,
                                 std::map<GroupId, std::vector<size_t>> batches,
                                 std::vector<absl::Status>& statuses) {
  // An empty batch still checks the bucket and the signer.
  if (batches.empty()) batches.try_emplace(kRootGroup);
  std::vector<Task<absl::Status>> deletions;
  for (const auto& [group, indexes] : batches) {
    auto request = call.MakeRequest<proto::DeleteObjectsRequest>();
    for (const size_t index : indexes) request.add_keys(document.objects[index].key);
    deletions.push_back(DeleteKeys(call, std::move(request)));
  }
  const std::vector<absl::Status> results = co_await WhenAll(std::move(deletions));
  if (std::ranges::none_of(results, &absl::Status::ok)) co_return results.front();
  for (auto result = results.begin(); const auto& [group, indexes] : batches) {
    for (const size_t index : indexes) statuses[index] = *result;
    ++result;
  }
  co_return absl::OkStatus();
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
  CO_ASSIGN_OR_RETURN(const DeleteDocument document, co_await ReadDeleteDocument(call));
  // Keys without a condition share transactions.
  std::map<GroupId, std::vector<size_t>> batches;
  std::vector<absl::Status> statuses;
  for (const ObjectToDelete& object : document.objects) {
    absl::Status& status = statuses.emplace_back(ValidateObject(object));
    if (status.ok() && !object.etag) {
      batches[call.backend.meta().GetKeyGroup(call.target.bucket, object.key)].push_back(
          statuses.size() - 1);
    } else if (status.ok()) {
      CO_RETURN_IF_ERROR(call.CheckClientIsConnected());
      status = co_await DeleteKey(call, object.key, {{"if-match", *object.etag}});
    }
  }
  CO_RETURN_IF_ERROR(co_await DeleteBatches(call, document, std::move(batches), statuses));
  XmlWriter xml("DeleteResult");
  for (size_t index = 0; index < statuses.size(); ++index) {
    if (statuses[index].ok() && document.is_quiet) continue;
    AddResult(document.objects[index], statuses[index], xml);
    CO_RETURN_IF_ERROR(co_await FlushXmlIfLarge(call, xml));
  }
  co_return co_await FinishXmlResponse(call, xml);
}

}  // namespace stripeline::gateway
