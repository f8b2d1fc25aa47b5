#include "gateway/api/attributes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <vector>

#include "gateway/http/date.h"
#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"

namespace stripeline::gateway {
namespace {

constexpr absl::string_view kUserMetadataPrefix = "x-amz-meta-";

// "aws-chunked" describes the request, not the object.
std::string RemoveAwsChunked(absl::string_view content_encoding) {
  std::vector<absl::string_view> encodings = absl::StrSplit(content_encoding, ',');
  std::erase_if(encodings, [](absl::string_view encoding) {
    return absl::StripAsciiWhitespace(encoding) == "aws-chunked";
  });
  return std::string(absl::StripAsciiWhitespace(absl::StrJoin(encodings, ",")));
}

absl::Status ValidateStorageClass(const FieldMap& headers) {
  const std::string* name = headers.Find("x-amz-storage-class");
  if (name == nullptr || *name == GetStorageClass(false) || *name == GetStorageClass(true)) {
    return absl::OkStatus();
  }
  return MakeS3Error(kInvalidStorageClass, "x-amz-storage-class must be STANDARD or STANDARD_IA");
}

// Leaves out a quoted "*", which is the ETag of no object.
std::string UnquoteEtagList(absl::string_view list) {
  std::vector<std::string> etags = absl::StrSplit(list, ',');
  for (std::string& etag : etags) etag = UnquoteEtag(etag);
  std::erase(etags, "*");
  return absl::StrJoin(etags, ",");
}

}  // namespace

absl::StatusOr<proto::ObjectAttributes> ParseAttributes(const FieldMap& headers) {
  RETURN_IF_ERROR(ValidateStorageClass(headers));
  proto::ObjectAttributes attributes;
  attributes.set_is_public(headers.Get(kAclHeader) == kPublicReadAcl);
  if (const std::string name = headers.Get("x-amz-storage-class"); name == GetStorageClass(true)) {
    attributes.set_storage_class(name);
  }
  for (const absl::string_view name : kStoredHeaders) {
    std::string value = headers.Get(absl::AsciiStrToLower(name));
    if (name == "Content-Encoding") value = RemoveAwsChunked(value);
    if (!value.empty()) AddNamedValue(*attributes.mutable_headers(), name, value);
  }
  size_t metadata_bytes = 0;
  for (const auto& [name, value] : headers) {
    if (!absl::StartsWith(name, kUserMetadataPrefix)) continue;
    AddNamedValue(*attributes.mutable_user_metadata(), name, value);
    metadata_bytes += name.size() - kUserMetadataPrefix.size() + value.size();
  }
  if (metadata_bytes > kMaxUserMetadataBytes) {
    return MakeS3Error(kMetadataTooLarge, absl::StrCat("user_metadata_bytes=", metadata_bytes,
                                                       " exceeds ", kMaxUserMetadataBytes));
  }
  return attributes;
}

absl::StatusOr<proto::ObjectPrecondition> ParsePrecondition(const FieldMap& headers) {
  proto::ObjectPrecondition precondition;
  if (const std::string* etag = headers.Find("if-none-match")) {
    if (*etag != "*") return MakeS3Error(kNotImplemented, "a write supports only If-None-Match: *");
    precondition.set_if_absent(true);
  }
  if (headers.Contains("if-unmodified-since") || headers.Contains("if-modified-since")) {
    return MakeS3Error(kNotImplemented, "a write supports no date condition");
  }
  if (const std::string* etags = headers.Find("if-match")) {
    precondition.set_if_match(*etags == "*" ? *etags : UnquoteEtagList(*etags));
    if (precondition.if_match().empty() || !std::ranges::all_of(*etags, absl::ascii_isascii)) {
      return MakeS3Error(kPreconditionFailed, "If-Match is not an ETag");
    }
  }
  return precondition;
}

void AddNamedValue(NamedValues& values, absl::string_view name, absl::string_view value) {
  proto::NamedValue& entry = *values.Add();
  entry.set_name(std::string(name));
  entry.set_value(std::string(value));
}

std::string GetNamedValue(const NamedValues& values, absl::string_view name) {
  const auto entry = std::ranges::find(values, name, &proto::NamedValue::name);
  return entry == values.end() ? std::string() : entry->value();
}

void AddHeaders(const NamedValues& values, FieldMap& headers) {
  for (const proto::NamedValue& entry : values) headers.Set(entry.name(), entry.value());
}

const DigestAlgorithm* GetChecksumAlgorithm(const NamedValues& checksums) {
  for (const DigestAlgorithm* algorithm : kChecksumAlgorithms) {
    if (!GetNamedValue(checksums, algorithm->GetHeaderName()).empty()) return algorithm;
  }
  return nullptr;
}

void AddChecksumElements(const NamedValues& checksums, XmlWriter& xml) {
  if (const DigestAlgorithm* algorithm = GetChecksumAlgorithm(checksums)) {
    xml.Add(algorithm->GetElementName(), GetNamedValue(checksums, algorithm->GetHeaderName()));
  }
  const std::string type = GetNamedValue(checksums, kChecksumTypeHeader);
  if (!type.empty()) xml.Add("ChecksumType", type);
}

void AddChecksumSettings(const proto::UploadRecord& upload, XmlWriter& xml) {
  const NamedValues& settings = upload.attributes().checksums();
  if (settings.empty()) return;
  xml.Add("ChecksumAlgorithm", GetNamedValue(settings, kChecksumAlgorithmHeader));
  xml.Add("ChecksumType", GetNamedValue(settings, kChecksumTypeHeader));
}

Validators GetValidators(const proto::ObjectRecord& object) {
  return {.etag = object.etag(),
          .last_modified = absl::FromUnixMillis(object.modified_at_unix_ms())};
}

// Not GLACIER: clients refuse to read that class without a restore.
absl::string_view GetStorageClass(bool is_archived, absl::string_view requested_class) {
  return is_archived || !requested_class.empty() ? "STANDARD_IA" : "STANDARD";
}

std::string FormatTimestamp(int64_t unix_ms) {
  return FormatIsoDate(absl::FromUnixMillis(unix_ms));
}

void LimitLookupToRange(const std::optional<RangeSpec>& range,
                        proto::LookupObjectRequest& request) {
  request.set_allows_partial(true);
  if (!range || !range->first) return;
  request.set_offset(*range->first);
  if (range->last) request.set_length(*range->last - *range->first + 1);
}

}  // namespace stripeline::gateway
