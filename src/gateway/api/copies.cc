#include <utility>

#include "gateway/api/copy_source.h"
#include "gateway/api/handlers.h"
#include "gateway/api/keep_alive.h"
#include "gateway/api/uploads.h"
#include "gateway/s3/error.h"

namespace stripeline::gateway {
namespace {

// If the source changes during each of this many attempts, the client gets a 503.
constexpr int kMaxCopyAttemptCount = 8;

using CopyFunction = Task<absl::StatusOr<UploadResult>> (*)(Call&, Upload, CopySource&);

Task<absl::StatusOr<HttpResponse>> FormatCopyResult(absl::string_view root_name,
                                                    Task<absl::StatusOr<UploadResult>> copy) {
  CO_ASSIGN_OR_RETURN(const UploadResult result, co_await std::move(copy));
  XmlWriter xml(root_name);
  xml.Add("LastModified", FormatTimestamp(result.modified_at_unix_ms));
  xml.Add("ETag", QuoteEtag(result.etag));
  AddChecksumElements(result.checksums, xml);
  co_return xml.Finish();
}

// Copies an object onto itself without rewriting its data, which may be archived.
Task<absl::StatusOr<UploadResult>> ReplaceAttributes(Call& call, const CopySource& source,
                                                     proto::ObjectAttributes attributes) {
  const proto::ObjectRecord& object = source.object();
  auto request = call.MakeRequest<proto::UpdateObjectRequest>();
  *attributes.mutable_checksums() = object.attributes().checksums();
  attributes.set_storage_class(object.attributes().storage_class());
  *request.mutable_attributes() = std::move(attributes);
  *request.mutable_source() = source.GetVersion();
  CO_ASSIGN_OR_RETURN(const auto updated, co_await call.CallMeta(std::move(request)));
  co_return UploadResult{.etag = object.etag(),
                         .checksums = object.attributes().checksums(),
                         .modified_at_unix_ms = updated.modified_at_unix_ms()};
}

Task<absl::StatusOr<UploadResult>> StoreCopy(Call& call, Upload upload, CopySource& source) {
  const std::string directive = call.headers.Get("x-amz-metadata-directive");
  const bool keeps_attributes = directive.empty() || directive == "COPY";
  if (!keeps_attributes && directive != "REPLACE") {
    co_return MakeS3Error(kInvalidArgument, "x-amz-metadata-directive must be COPY or REPLACE");
  }
  const proto::ObjectRecord& object = source.object();
  const bool is_onto_itself = source.target().path == call.target.path;
  // Unlike the other attributes, the class is that of the request.
  const std::string storage_class = upload.attributes.storage_class();
  const std::string& previous_class = object.attributes().storage_class();
  const bool changes_class = call.headers.Contains("x-amz-storage-class") &&
                             storage_class != previous_class &&
                             !(previous_class.empty() && source.is_archived());
  const bool needs_rewrite = changes_class || upload.checksum_algorithm != nullptr ||
                             upload.destination.precondition().ByteSizeLong() > 0;
  if (is_onto_itself && !needs_rewrite && !keeps_attributes) {
    co_return co_await ReplaceAttributes(call, source, std::move(upload.attributes));
  }
  if (is_onto_itself && !needs_rewrite && !call.headers.Contains("x-amz-storage-class")) {
    co_return MakeS3Error(kInvalidRequest, "a copy of an object onto itself must change something");
  }
  if (keeps_attributes) {
    const bool is_public = upload.attributes.is_public();  // An ACL is never copied.
    upload.attributes = object.attributes();
    upload.attributes.set_is_public(is_public);
    upload.attributes.set_storage_class(storage_class);
  }
  if (upload.checksum_algorithm == nullptr) {
    upload.checksum_algorithm = GetChecksumAlgorithm(object.attributes().checksums());
  }
  co_return co_await Store(call, std::move(upload), source, {.size = source.size()});
}

Task<absl::StatusOr<UploadResult>> StorePartCopy(Call& call, Upload upload, CopySource& source) {
  return Store(call, std::move(upload), source, {.size = source.size()});
}

// A copy takes effect at its commit, which requires the source to be still the one that it read.
Task<absl::StatusOr<UploadResult>> CopyCurrentSource(Call& call, Upload upload, CopyFunction copy,
                                                     std::unique_ptr<CopySource> source) {
  for (int attempt_count = 1;; ++attempt_count) {
    *upload.destination.mutable_source() = source->GetVersion();
    absl::StatusOr<UploadResult> result = co_await copy(call, upload, *source);
    if (result.status() != MakeSourceChangedError() || attempt_count == kMaxCopyAttemptCount) {
      co_return result;
    }
    CO_ASSIGN_OR_RETURN(source, co_await CopySource::Open(call));
  }
}

Task<absl::Status> RunCopy(Call& call, Upload upload, CopyFunction copy,
                           absl::string_view root_name) {
  // The first lookup precedes the keep-alive, so that its errors always get their status codes.
  CO_ASSIGN_OR_RETURN(auto source, co_await CopySource::Open(call));
  co_return co_await SendWithKeepAlive(
      call, FormatCopyResult(root_name,
                             CopyCurrentSource(call, std::move(upload), copy, std::move(source))));
}

}  // namespace

Task<absl::Status> CopyObject(Call& call) {
  if (call.headers.Contains("x-amz-copy-source-range")) {
    co_return MakeS3Error(kInvalidRequest, "x-amz-copy-source-range needs a multipart upload");
  }
  CO_ASSIGN_OR_RETURN(Upload upload, DescribeObjectUpload(call));
  co_return co_await RunCopy(call, std::move(upload), StoreCopy, "CopyObjectResult");
}

Task<absl::Status> UploadPartCopy(Call& call) {
  CO_ASSIGN_OR_RETURN(Upload upload, co_await DescribePartUpload(call));
  co_return co_await RunCopy(call, std::move(upload), StorePartCopy, "CopyPartResult");
}

}  // namespace stripeline::gateway
