#include "gateway/s3/signature_v2.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <array>
#include <string>
#include <utility>

#include "gateway/http/date.h"
#include "gateway/s3/digest.h"
#include "gateway/s3/error.h"
#include "gateway/s3/signature.h"

namespace stripeline::gateway {
namespace {

// The query parameters that Version 2 signs, apart from "response-*".
constexpr auto kSubresources = std::to_array<absl::string_view>(
    {"acl",          "cors",       "delete",  "lifecycle",    "location",          "logging",
     "notification", "partNumber", "policy",  "policyStatus", "publicAccessBlock", "requestPayment",
     "restore",      "tagging",    "torrent", "uploadId",     "uploads",           "versionId",
     "versioning",   "versions",   "website"});

std::string FormatCanonicalResource(const Target& target) {
  std::string text = target.encoded_path;
  absl::string_view separator = "?";
  for (const auto& [name, value] : target.query) {
    if (absl::StartsWith(name, "response-") ||
        std::ranges::find(kSubresources, name) != kSubresources.end()) {
      absl::StrAppend(&text, std::exchange(separator, "&"), name, value.empty() ? "" : "=", value);
    }
  }
  return text;
}

std::string ComputeSignature(const std::string& secret_key, const HttpRequest& request,
                             Target target, absl::string_view date) {
  std::string text = absl::StrCat(request.method, "\n", request.headers.Get("content-md5"), "\n",
                                  request.headers.Get("content-type"), "\n", date, "\n");
  FieldMap headers = request.headers;
  if (target.query.Contains("Signature")) headers.Erase(kCdnRequestIdHeader);
  MoveQueryToHeaders(target, headers).IgnoreError();
  for (const auto& [name, value] : headers) {
    if (absl::StartsWith(name, "x-amz-")) absl::StrAppend(&text, name, ":", value, "\n");
  }
  text += FormatCanonicalResource(target);
  return absl::Base64Escape(ComputeHmacSha1(secret_key, text));
}

// Clients differ in whether they sign the path "/bucket" with a final slash.
absl::Status CheckSignature(absl::string_view signature, const std::string& secret_key,
                            const HttpRequest& request, Target target, absl::string_view date) {
  absl::Status status =
      CompareSignatures(ComputeSignature(secret_key, request, target, date), signature);
  if (status.ok() || target.bucket.empty() || target.path != "/" + target.bucket) return status;
  target.encoded_path += '/';
  return CompareSignatures(ComputeSignature(secret_key, request, target, date), signature);
}

absl::Status AuthenticateQuery(SecretFinder find_secret, const HttpRequest& request,
                               const Target& target, absl::Time now) {
  const std::string expires = target.query.Get("Expires");
  int64_t expiry_seconds = 0;
  if (!absl::SimpleAtoi(expires, &expiry_seconds)) {
    return MakeS3Error(kAccessDenied, "a presigned URL needs Expires, in Unix seconds");
  }
  RETURN_IF_ERROR(CheckExpiry(absl::FromUnixSeconds(expiry_seconds), now));
  ASSIGN_OR_RETURN(const std::string secret_key, find_secret(target.query.Get("AWSAccessKeyId")));
  return CheckSignature(target.query.Get("Signature"), secret_key, request, target, expires);
}

}  // namespace

absl::Status AuthenticateVersion2(SecretFinder find_secret, const HttpRequest& request,
                                  const Target& target, absl::Time now) {
  if (target.query.Contains("Signature")) {
    return AuthenticateQuery(find_secret, request, target, now);
  }
  const std::string authorization = request.headers.Get("authorization");
  const std::pair<absl::string_view, absl::string_view> credential =
      absl::StrSplit(absl::StripPrefix(authorization, "AWS "), absl::MaxSplits(':', 1));
  if (!absl::StartsWith(authorization, "AWS ") || credential.second.empty()) {
    return MakeS3Error(kInvalidArgument, "the Authorization header has an unknown format");
  }
  const std::string* amz_date = request.headers.Find("x-amz-date");
  const std::string date = amz_date != nullptr ? "" : request.headers.Get("date");
  RETURN_IF_ERROR(CheckClockSkew(ParseHttpDate(amz_date != nullptr ? *amz_date : date), now));
  ASSIGN_OR_RETURN(const std::string secret_key, find_secret(credential.first));
  return CheckSignature(credential.second, secret_key, request, target, date);
}

}  // namespace stripeline::gateway
