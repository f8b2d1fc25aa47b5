#include "gateway/s3/payload.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>

#include "gateway/s3/error.h"
#include "gateway/s3/target.h"

namespace stripeline::gateway {
namespace {

constexpr const char* kSdkAlgorithmHeader = "x-amz-sdk-checksum-algorithm";

absl::Status ReadContentSha256(const FieldMap& headers, PayloadSpec& spec) {
  const std::string value = headers.Get("x-amz-content-sha256");
  spec.has_signed_chunks = value == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" ||
                           value == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER";
  spec.is_aws_chunked = spec.has_signed_chunks || value == "STREAMING-UNSIGNED-PAYLOAD-TRAILER";
  if (spec.is_aws_chunked || value.empty() || value == "UNSIGNED-PAYLOAD") return absl::OkStatus();
  if (value.size() != 2 * kSha256.size_bytes || !std::ranges::all_of(value, absl::ascii_isxdigit)) {
    return MakeS3Error(kInvalidArgument,
                       "x-amz-content-sha256 must be a SHA-256 in hexadecimal, UNSIGNED-PAYLOAD, "
                       "STREAMING-UNSIGNED-PAYLOAD-TRAILER or STREAMING-AWS4-HMAC-SHA256-PAYLOAD");
  }
  spec.sha256 = absl::HexStringToBytes(value);
  return absl::OkStatus();
}

// Returns whether the comma-separated `list` has `token`, ignoring case.
bool ContainsToken(absl::string_view list, absl::string_view token) {
  return absl::c_any_of(absl::StrSplit(list, ','), [&](absl::string_view entry) {
    return absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(entry), token);
  });
}

// Returns whether a field called `name` could be a digest, a condition or an object's attribute.
bool CanAffectWrite(absl::string_view name) {
  constexpr std::array kPrefixes = {"x-amz-", "content-", "if-", "cache-control", "expires"};
  return absl::c_any_of(kPrefixes,
                        [&](const char* prefix) { return absl::StartsWith(name, prefix); });
}

absl::Status ReadChecksum(const FieldMap& headers, PayloadSpec& spec) {
  const std::string trailer_name = absl::AsciiStrToLower(headers.Get("x-amz-trailer"));
  for (const DigestAlgorithm* algorithm : kChecksumAlgorithms) {
    const std::string name = algorithm->GetHeaderName();
    const bool is_in_trailer = name == trailer_name || ContainsToken(headers.Get("trailer"), name);
    if (!is_in_trailer && !headers.Contains(name)) continue;
    if (spec.checksum_algorithm != nullptr) {
      return MakeS3Error(kInvalidRequest, "a request may have only one x-amz-checksum-* value");
    }
    spec.checksum_algorithm = algorithm;
    if (headers.Contains(name)) spec.checksum = headers.Get(name);
    spec.is_checksum_in_trailer = is_in_trailer;
  }
  if (!trailer_name.empty() && !(spec.is_aws_chunked && spec.is_checksum_in_trailer &&
                                 spec.checksum_algorithm->GetHeaderName() == trailer_name)) {
    return MakeS3Error(kInvalidRequest,
                       "x-amz-trailer must name a checksum header, and needs an aws-chunked body");
  }
  if (spec.checksum_algorithm != nullptr) return absl::OkStatus();
  ASSIGN_OR_RETURN(spec.checksum_algorithm, ParseAlgorithmHeader(headers, kSdkAlgorithmHeader));
  return absl::OkStatus();
}

}  // namespace

std::vector<const DigestAlgorithm*> PayloadSpec::ListAlgorithms() const {
  std::vector algorithms = {&kMd5};
  if (checksum_algorithm != nullptr) algorithms.push_back(checksum_algorithm);
  if (!sha256.empty() && checksum_algorithm != &kSha256) algorithms.push_back(&kSha256);
  return algorithms;
}

absl::Status PayloadSpec::Verify(const DigestValues& actual, const FieldMap& trailer) const {
  const auto make_error = [&](const S3ErrorKind& kind, const DigestAlgorithm& algorithm,
                              absl::string_view header_name) {
    return MakeS3Error(kind, absl::StrCat("the body does not match ", header_name, ": actual=",
                                          absl::BytesToHexString(actual.at(&algorithm))));
  };
  if (!sha256.empty() && sha256 != actual.at(&kSha256)) {
    return make_error(kContentSha256Mismatch, kSha256, "x-amz-content-sha256");
  }
  if (!md5.empty() && md5 != actual.at(&kMd5)) return make_error(kBadDigest, kMd5, "Content-MD5");
  const std::string name = checksum_algorithm == nullptr ? "" : checksum_algorithm->GetHeaderName();
  for (const auto& [field_name, value] : trailer) {
    if (CanAffectWrite(field_name) && !(is_checksum_in_trailer && field_name == name)) {
      return MakeS3Error(kInvalidRequest,
                         "a trailer field is not a checksum that x-amz-trailer or Trailer "
                         "declares: name=" +
                             EncodeUriComponent(field_name));
    }
  }
  if (checksum_algorithm == nullptr) return absl::OkStatus();
  const std::string actual_checksum = absl::Base64Escape(actual.at(checksum_algorithm));
  if ((checksum && *checksum != actual_checksum) ||
      (is_checksum_in_trailer && trailer.Get(name) != actual_checksum)) {
    return make_error(kBadDigest, *checksum_algorithm, name);
  }
  return absl::OkStatus();
}

absl::StatusOr<PayloadSpec> ParsePayloadSpec(const FieldMap& headers,
                                             std::optional<uint64_t> content_length) {
  PayloadSpec spec{.size = content_length};
  RETURN_IF_ERROR(ReadContentSha256(headers, spec));
  const bool has_body = content_length > 0 || headers.Contains("transfer-encoding");
  if (spec.is_aws_chunked) {
    spec.size = ParseDecimal(headers.Get("x-amz-decoded-content-length"));
    if (!spec.size && headers.Contains("x-amz-decoded-content-length")) {
      return MakeS3Error(kInvalidArgument, "x-amz-decoded-content-length must be a byte count");
    }
  } else if (headers.Contains("x-amz-decoded-content-length") ||
             (has_body && ContainsToken(headers.Get("content-encoding"), "aws-chunked"))) {
    return MakeS3Error(kInvalidRequest,
                       "an aws-chunked body needs x-amz-content-sha256: STREAMING-*");
  }
  if (const std::string* md5 = headers.Find("content-md5")) {
    if (!absl::Base64Unescape(*md5, &spec.md5) || spec.md5.size() != kMd5.size_bytes) {
      return MakeS3Error(kInvalidDigest, "Content-MD5 must be 16 bytes in base64");
    }
  }
  RETURN_IF_ERROR(ReadChecksum(headers, spec));
  return spec;
}

absl::StatusOr<const DigestAlgorithm*> ParseAlgorithmHeader(const FieldMap& headers,
                                                            absl::string_view name) {
  const std::string* value = headers.Find(name);
  if (value == nullptr) return nullptr;
  if (const DigestAlgorithm* algorithm = FindChecksumAlgorithm(*value)) return algorithm;
  return MakeS3Error(kInvalidRequest,
                     absl::StrCat(name, " must be CRC32, CRC32C, CRC64NVME, SHA1 or SHA256"));
}

void RemovePlaceholderChecksum(FieldMap& query) {
  const DigestAlgorithm* algorithm = FindChecksumAlgorithm(query.Get(kSdkAlgorithmHeader));
  if (algorithm == nullptr) return;
  if (query.Get(algorithm->GetHeaderName()) != absl::Base64Escape(algorithm->Compute(""))) return;
  query.Erase(algorithm->GetHeaderName());
  query.Erase(kSdkAlgorithmHeader);
}

}  // namespace stripeline::gateway
