#include "gateway/api/router.h"

#include <absl/algorithm/container.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>

#include "gateway/api/handlers.h"
#include "gateway/s3/acl.h"
#include "gateway/s3/error.h"

namespace stripeline::gateway {
namespace {

// Parameters of Version 2 presigned URLs, and the operation name that some SDKs append.
constexpr auto kCommonParameters = std::to_array<absl::string_view>(
    {"AWSAccessKeyId", "Expires", "Signature", "content-md5", "content-type", "x-id"});

// Each names another S3 operation on an object, which must not be answered with the object's data.
constexpr auto kObjectSubresources = std::to_array<absl::string_view>(
    {"acl", "annotation", "attributes", "legal-hold", "restore", "retention", "select", "tagging",
     "torrent", "uploadId", "uploads"});

constexpr auto kConditionHeaders = std::to_array<absl::string_view>(
    {"if-match", "if-modified-since", "if-none-match", "if-unmodified-since"});
// The writes that evaluate them.
constexpr auto kConditionalWrites = std::to_array<absl::string_view>(
    {"CompleteMultipartUpload", "CopyObject", "DeleteObject", "PutObject"});

constexpr auto kAclWrites =
    std::to_array<absl::string_view>({"CopyObject", "CreateBucket", "CreateMultipartUpload",
                                      "PutBucketAcl", "PutObject", "PutObjectAcl"});

constexpr auto kWritesWithBody = std::to_array<absl::string_view>(
    {"CompleteMultipartUpload", "CreateBucket", "DeleteObjects", "PostObject", "PutBucketAcl",
     "PutBucketCors", "PutBucketLifecycle", "PutBucketPolicy", "PutObject", "PutObjectAcl",
     "PutPublicAccessBlock", "UploadPart"});

// After "x-amz-": the headers of any write, of a write with a body, and of a copy.
constexpr auto kSupportedHeaders = std::to_array<absl::string_view>(
    {"api-version", "bypass-governance-retention", "checksum-algorithm", "checksum-mode",
     "checksum-type", "confirm-remove-self-bucket-access", "content-sha256", "date",
     "decoded-content-length", "metadata-directive", "object-annotation-directive", "request-payer",
     "sdk-checksum-algorithm", "storage-class", "tagging-directive", "te", "trailer",
     "user-agent"});
constexpr auto kChecksumHeaders =
    std::to_array<absl::string_view>({"checksum-crc32", "checksum-crc32c", "checksum-crc64nvme",
                                      "checksum-sha1", "checksum-sha256"});
constexpr auto kCopyHeaders = std::to_array<absl::string_view>(
    {"copy-source", "copy-source-if-match", "copy-source-if-modified-since",
     "copy-source-if-none-match", "copy-source-if-unmodified-since", "copy-source-range"});

constexpr absl::string_view kCopy = "x-amz-copy-source";

// The first route that matches wins, so the specific ones of a method and scope come first.
const std::vector<Route>& GetRoutes() {
  using enum Scope;
  constexpr Permissions kAny = 0;
  constexpr Permissions kGet = kGetPermission;
  constexpr Permissions kPut = kPutPermission;
  constexpr Permissions kList = kListPermission;
  constexpr Permissions kDelete = kDeletePermission;
  // A setting can publish or expire objects, and deleting a bucket removes its settings.
  constexpr Permissions kAll = kAllPermissions;
  // clang-format off
  static const std::vector<absl::string_view> kReadParameters = {
      "partNumber", "versionId", "response-cache-control", "response-content-disposition",
      "response-content-encoding", "response-content-language", "response-content-type",
      "response-expires"};
  static const std::vector<Route> kRoutes = {
      {"GetObjectAcl", "GET", kObject, GetObjectAcl, kGet, "acl", "", {"versionId"}},
      {"GetObjectTagging", "GET", kObject, GetObjectTagging, kGet, "tagging", "", {"versionId"}},
      {"ListParts", "GET", kObject, ListParts, kAny, "uploadId", "",
       {"max-parts", "part-number-marker"}},
      {"GetObject", "GET", kObject, GetObject, kGet, "", "", kReadParameters},
      {"HeadObject", "HEAD", kObject, GetObject, kGet, "", "", kReadParameters},
      {"PutObjectAcl", "PUT", kObject, PutObjectAcl, kGet | kPut, "acl", "", {"versionId"}},
      {"UploadPartCopy", "PUT", kObject, UploadPartCopy, kPut, "uploadId", kCopy, {"partNumber"}},
      {"UploadPart", "PUT", kObject, UploadPart, kPut, "uploadId", "", {"partNumber"}},
      {"CopyObject", "PUT", kObject, CopyObject, kPut, "", kCopy},
      {"PutObject", "PUT", kObject, PutObject, kPut},
      {"CreateMultipartUpload", "POST", kObject, CreateMultipartUpload, kPut, "uploads"},
      {"CompleteMultipartUpload", "POST", kObject, CompleteMultipartUpload, kPut, "uploadId"},
      {"AbortMultipartUpload", "DELETE", kObject, AbortMultipartUpload, kPut, "uploadId"},
      {"DeleteObject", "DELETE", kObject, DeleteObject, kDelete, "", "", {"versionId"}},
      {"GetBucketAcl", "GET", kBucket, GetBucketAcl, kList, "acl"},
      {"PutBucketAcl", "PUT", kBucket, PutBucketAcl, kAll, "acl"},
      {"GetBucketCors", "GET", kBucket, GetBucketCors, kList, "cors"},
      {"PutBucketCors", "PUT", kBucket, PutBucketCors, kAll, "cors"},
      {"DeleteBucketCors", "DELETE", kBucket, DeleteBucketCors, kAll, "cors"},
      {"GetBucketLifecycle", "GET", kBucket, GetBucketLifecycle, kList, "lifecycle"},
      {"PutBucketLifecycle", "PUT", kBucket, PutBucketLifecycle, kAll, "lifecycle"},
      {"DeleteBucketLifecycle", "DELETE", kBucket, DeleteBucketLifecycle, kAll, "lifecycle"},
      {"GetBucketPolicy", "GET", kBucket, GetBucketPolicy, kList, "policy"},
      {"PutBucketPolicy", "PUT", kBucket, PutBucketPolicy, kAll, "policy"},
      {"DeleteBucketPolicy", "DELETE", kBucket, DeleteBucketPolicy, kAll, "policy"},
      {"GetBucketPolicyStatus", "GET", kBucket, GetBucketPolicyStatus, kList, "policyStatus"},
      {"GetPublicAccessBlock", "GET", kBucket, GetPublicAccessBlock, kList, "publicAccessBlock"},
      {"PutPublicAccessBlock", "PUT", kBucket, PutPublicAccessBlock, kAll, "publicAccessBlock"},
      {"DeletePublicAccessBlock", "DELETE", kBucket, DeletePublicAccessBlock, kAll,
       "publicAccessBlock"},
      {"GetBucketLocation", "GET", kBucket, GetBucketLocation, kAny, "location"},
      {"GetBucketVersioning", "GET", kBucket, GetBucketVersioning, kAny, "versioning"},
      {"ListMultipartUploads", "GET", kBucket, ListMultipartUploads, kList, "uploads", "",
       {"delimiter", "encoding-type", "key-marker", "max-uploads", "prefix", "upload-id-marker"}},
      {"ListObjectVersions", "GET", kBucket, ListObjectVersions, kList, "versions", "",
       {"delimiter", "encoding-type", "key-marker", "max-keys", "prefix", "version-id-marker"}},
      {"ListObjectsV2", "GET", kBucket, ListObjectsV2, kList, "list-type", "",
       {"continuation-token", "delimiter", "encoding-type", "fetch-owner", "max-keys", "prefix",
        "start-after"}},
      {"ListObjects", "GET", kBucket, ListObjects, kList, "", "",
       {"delimiter", "encoding-type", "marker", "max-keys", "prefix"}},
      {"HeadBucket", "HEAD", kBucket, HeadBucket, kAny},
      {"CreateBucket", "PUT", kBucket, CreateBucket, kPut},
      {"DeleteObjects", "POST", kBucket, DeleteObjects, kDelete, "delete"},
      {"PostObject", "POST", kBucket, PostObject, kPut},
      {"DeleteBucket", "DELETE", kBucket, DeleteBucket, kAll},
      {"ListBuckets", "GET", kService, ListBuckets, kList, "", "",
       {"continuation-token", "max-buckets", "prefix"}},
  };
  // clang-format on
  return kRoutes;
}

Scope GetScope(const Target& target) {
  if (target.bucket.empty()) return Scope::kService;
  return target.key.empty() ? Scope::kBucket : Scope::kObject;
}

bool IsSupportedHeader(const Route& route, absl::string_view name, absl::string_view value) {
  // As in S3, a read ignores what it does not know, such as the headers that a CDN adds. A client
  // that sends an encryption key must not take the response for decrypted data.
  if (route.IsRead()) return !absl::StartsWith(name, "x-amz-server-side-encryption");
  if (absl::c_linear_search(kConditionHeaders, name)) {
    return absl::c_linear_search(kConditionalWrites, route.operation);
  }
  // Ignoring it would replace a whole object with the fragment of a partial PUT.
  if (name == "content-range") return false;
  if (!absl::ConsumePrefix(&name, "x-amz-")) return true;
  if (name == "acl")
    return IsPrivateAcl(value) || absl::c_linear_search(kAclWrites, route.operation);
  if (name == "bucket-object-lock-enabled") return absl::EqualsIgnoreCase(value, "false");
  if (absl::c_linear_search(kChecksumHeaders, name)) return route.HasBody();
  if (absl::c_linear_search(kCopyHeaders, name)) return route.required_header == kCopy;
  if (name == "mp-object-size") return route.handler == CompleteMultipartUpload;
  return absl::StartsWith(name, "meta-") || absl::c_linear_search(kSupportedHeaders, name);
}

// Players and CDNs add parameters of their own to an object's URL.
bool IsIgnoredParameter(const Route& route, absl::string_view name) {
  return route.handler == GetObject && !absl::c_linear_search(kObjectSubresources, name);
}

bool IsKnownParameter(const Route& route, const std::string& name) {
  return (!name.empty() && name == route.required_parameter) ||
         absl::c_linear_search(route.optional_parameters, name) ||
         absl::c_linear_search(kVersion4Parameters, name) ||
         absl::c_linear_search(kCommonParameters, name);
}

absl::Status CheckIsSupported(const Route& route, const Target& target, const FieldMap& headers) {
  for (const auto& [name, value] : target.repeated_parameters) {
    // A name that the query lacks has become a header.
    if (IsKnownParameter(route, name) || !IsIgnoredParameter(route, name) ||
        !target.query.Contains(name)) {
      return MakeS3Error(kInvalidArgument,
                         absl::StrCat("repeated query parameter: ", EncodeUriComponent(name)));
    }
  }
  for (const auto& [name, value] : target.query) {
    const bool is_known = IsKnownParameter(route, name) || IsIgnoredParameter(route, name);
    if (!is_known || (name == "versionId" && value != "null")) {
      return MakeS3Error(kNotImplemented, absl::StrCat("the query parameter is not supported: ",
                                                       EncodeUriComponent(name)));
    }
  }
  for (const auto& [name, value] : headers) {
    if (!IsSupportedHeader(route, name, value)) {
      return MakeS3Error(kNotImplemented,
                         absl::StrCat("the header or its value is not supported: ", name));
    }
  }
  return absl::OkStatus();
}

}  // namespace

bool Route::HasBody() const { return absl::c_linear_search(kWritesWithBody, operation); }

absl::StatusOr<const Route*> FindRoute(absl::string_view method, const Target& target,
                                       const FieldMap& headers) {
  // It has the query of the request that it announces.
  static const Route kPreflight = {"Preflight", "OPTIONS", Scope::kBucket, AnswerPreflight};
  const Scope scope = GetScope(target);
  if (method == kPreflight.method && scope != Scope::kService) return &kPreflight;
  for (const Route& route : GetRoutes()) {
    if (route.method != method || route.scope != scope) continue;
    if (!route.required_parameter.empty() && !target.query.Contains(route.required_parameter)) {
      continue;
    }
    if (!route.required_header.empty() && !headers.Contains(route.required_header)) continue;
    RETURN_IF_ERROR(CheckIsSupported(route, target, headers));
    return &route;
  }
  return MakeS3Error(kNotImplemented, absl::StrCat("the operation is not supported: ", method, " ",
                                                   EncodeUriPath(target.path)));
}

}  // namespace stripeline::gateway
