#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <algorithm>
#include <string>
#include <utility>

#include "gateway/api/attributes.h"
#include "gateway/api/handlers.h"
#include "gateway/api/xml_response.h"
#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"

namespace stripeline::gateway {
namespace {

bool IsXmlCharacter(char byte) {
  return !absl::ascii_iscntrl(byte) || byte == '\t' || byte == '\n';
}

// The elements that all listings share. Keys are percent-encoded if the client asks for it.
class ListingWriter : public XmlWriter {
 public:
  static absl::StatusOr<ListingWriter> Create(absl::string_view root_name, const FieldMap& query,
                                              bool encodes_prefix = true) {
    const std::string* encoding = query.Find("encoding-type");
    if (encoding != nullptr && *encoding != "url") {
      return MakeS3Error(kInvalidArgument, "encoding-type must be \"url\"");
    }
    ListingWriter xml(root_name, encoding != nullptr);
    if (encoding != nullptr) xml.Add("EncodingType", *encoding);
    const std::string prefix = query.Get("prefix");
    if (encodes_prefix || !std::ranges::all_of(prefix, IsXmlCharacter)) {
      xml.AddKey("Prefix", prefix);
    } else {
      xml.Add("Prefix", prefix);
    }
    if (!query.Get("delimiter").empty()) xml.AddKey("Delimiter", query.Get("delimiter"));
    return xml;
  }

  void AddKey(absl::string_view name, const std::string& key) {
    Add(name, is_url_encoded_ ? EncodeUriPath(key) : key);
  }

  Task<absl::Status> AddCommonPrefixes(
      Call& call, const google::protobuf::RepeatedPtrField<std::string>& prefixes) {
    for (const std::string& prefix : prefixes) {
      Open("CommonPrefixes");
      AddKey("Prefix", prefix);
      Close();
      CO_RETURN_IF_ERROR(co_await FlushXmlIfLarge(call, *this));
    }
    co_return absl::OkStatus();
  }

 private:
  ListingWriter(absl::string_view root_name, bool is_url_encoded)
      : XmlWriter(root_name), is_url_encoded_(is_url_encoded) {}

  bool is_url_encoded_;
};

struct ObjectListFormat {
  bool with_owner = true;
  bool as_versions = false;
};

void AddObject(const proto::ListedObject& object, ObjectListFormat format, ListingWriter& xml) {
  xml.Open(format.as_versions ? "Version" : "Contents");
  xml.AddKey("Key", object.key());
  if (format.as_versions) {
    xml.Add("VersionId", "null");
    xml.AddBool("IsLatest", true);
  }
  xml.Add("LastModified", FormatTimestamp(object.modified_at_unix_ms()));
  xml.Add("ETag", QuoteEtag(object.etag()));
  xml.Add("Size", object.size());
  if (format.with_owner) AddAccountElement("Owner", xml);
  xml.Add("StorageClass", GetStorageClass(object.archived(), object.storage_class()));
  xml.Close();
}

// Lists one page into `xml` and returns it.
Task<absl::StatusOr<proto::ListObjectsResponse>> AddObjectPage(Call& call, std::string start_after,
                                                               ObjectListFormat format,
                                                               ListingWriter& xml) {
  CO_ASSIGN_OR_RETURN(const uint32_t max_keys,
                      call.GetLimitParameter("max-keys", kMaxListEntryCount));
  auto request = call.MakeRequest<proto::ListObjectsRequest>();
  request.set_prefix(call.target.query.Get("prefix"));
  request.set_delimiter(call.target.query.Get("delimiter"));
  request.set_start_after(std::move(start_after));
  request.set_max_keys(max_keys);
  CO_ASSIGN_OR_RETURN(auto page, co_await call.CallMeta(std::move(request)));
  xml.Add("Name", call.target.bucket);
  xml.Add("MaxKeys", max_keys);
  xml.AddBool("IsTruncated", page.truncated());
  for (const proto::ListedObject& object : page.objects()) {
    AddObject(object, format, xml);
    CO_RETURN_IF_ERROR(co_await FlushXmlIfLarge(call, xml));
  }
  CO_RETURN_IF_ERROR(co_await xml.AddCommonPrefixes(call, page.common_prefixes()));
  co_return page;
}

void AddUpload(const proto::UploadRecord& upload, ListingWriter& xml) {
  xml.Open("Upload");
  xml.AddKey("Key", upload.key());
  xml.Add("UploadId", EncodeHex(upload.upload_id()));
  AddAccountElement("Initiator", xml);
  AddAccountElement("Owner", xml);
  xml.Add("StorageClass", GetStorageClass(false, upload.attributes().storage_class()));
  xml.Add("Initiated", FormatTimestamp(upload.created_at_unix_ms()));
  AddChecksumSettings(upload, xml);
  xml.Close();
}

}  // namespace

Task<absl::Status> ListObjects(Call& call) {
  // botocore decodes every element of this listing but the echoed prefix.
  CO_ASSIGN_OR_RETURN(auto xml, ListingWriter::Create("ListBucketResult", call.target.query,
                                                      /*encodes_prefix=*/false));
  const std::string marker = call.target.query.Get("marker");
  xml.AddKey("Marker", marker);
  CO_ASSIGN_OR_RETURN(const auto page, co_await AddObjectPage(call, marker, {}, xml));
  if (page.truncated()) xml.AddKey("NextMarker", page.next_start_after());
  co_return co_await FinishXmlResponse(call, xml);
}

Task<absl::Status> ListObjectsV2(Call& call) {
  const FieldMap& query = call.target.query;
  if (query.Get("list-type") != "2") co_return MakeS3Error(kInvalidArgument, "list-type must be 2");
  CO_ASSIGN_OR_RETURN(auto xml, ListingWriter::Create("ListBucketResult", query));
  std::string start_after = query.Get("start-after");
  if (query.Contains("start-after")) xml.AddKey("StartAfter", start_after);
  if (const std::string* token = query.Find("continuation-token")) {
    if (!token->empty() && !absl::WebSafeBase64Unescape(*token, &start_after)) {
      co_return MakeS3Error(kInvalidArgument, "continuation-token is not from an earlier page");
    }
    xml.Add("ContinuationToken", *token);
  }
  const ObjectListFormat format{.with_owner = query.Get("fetch-owner") == "true"};
  CO_ASSIGN_OR_RETURN(const auto page, co_await AddObjectPage(call, start_after, format, xml));
  xml.Add("KeyCount", page.objects_size() + page.common_prefixes_size());
  if (page.truncated()) {
    xml.Add("NextContinuationToken", absl::WebSafeBase64Escape(page.next_start_after()));
  }
  co_return co_await FinishXmlResponse(call, xml);
}

// Without versioning, each object has the one version "null".
Task<absl::Status> ListObjectVersions(Call& call) {
  CO_ASSIGN_OR_RETURN(auto xml, ListingWriter::Create("ListVersionsResult", call.target.query));
  const std::string marker = call.target.query.Get("key-marker");
  xml.AddKey("KeyMarker", marker);
  xml.Add("VersionIdMarker", call.target.query.Get("version-id-marker"));
  CO_ASSIGN_OR_RETURN(const auto page,
                      co_await AddObjectPage(call, marker, {.as_versions = true}, xml));
  if (page.truncated()) {
    xml.AddKey("NextKeyMarker", page.next_start_after());
    xml.Add("NextVersionIdMarker", "null");
  }
  co_return co_await FinishXmlResponse(call, xml);
}

Task<absl::Status> ListMultipartUploads(Call& call) {
  const FieldMap& query = call.target.query;
  CO_ASSIGN_OR_RETURN(auto xml, ListingWriter::Create("ListMultipartUploadsResult", query));
  CO_ASSIGN_OR_RETURN(const uint32_t max_uploads,
                      call.GetLimitParameter("max-uploads", kMaxListEntryCount));
  auto request = call.MakeRequest<proto::ListUploadsRequest>();
  request.set_prefix(query.Get("prefix"));
  request.set_delimiter(query.Get("delimiter"));
  request.set_after_key(query.Get("key-marker"));
  request.set_max_uploads(max_uploads);
  const std::string upload_id_marker = query.Get("upload-id-marker");
  if (!upload_id_marker.empty()) {
    const absl::StatusOr<RawId> id = RawId::FromHex(upload_id_marker);
    if (!id.ok()) co_return MakeS3Error(kInvalidArgument, "upload-id-marker is not an upload ID");
    request.set_after_upload_id(id->ToBytes());
  }
  CO_ASSIGN_OR_RETURN(const auto page, co_await call.CallMeta(std::move(request)));
  xml.Add("Bucket", call.target.bucket);
  xml.AddKey("KeyMarker", query.Get("key-marker"));
  xml.Add("UploadIdMarker", upload_id_marker);
  xml.Add("MaxUploads", max_uploads);
  xml.AddBool("IsTruncated", page.truncated());
  if (page.truncated()) {
    xml.AddKey("NextKeyMarker", page.next_after_key());
    xml.Add("NextUploadIdMarker", EncodeHex(page.next_after_upload_id()));
  }
  for (const proto::UploadRecord& upload : page.uploads()) {
    AddUpload(upload, xml);
    CO_RETURN_IF_ERROR(co_await FlushXmlIfLarge(call, xml));
  }
  CO_RETURN_IF_ERROR(co_await xml.AddCommonPrefixes(call, page.common_prefixes()));
  co_return co_await FinishXmlResponse(call, xml);
}

}  // namespace stripeline::gateway
