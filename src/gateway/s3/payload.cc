#include "gateway/s3/payload.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>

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

absl::Status ReadChecksum(const FieldMap& headers, PayloadSpec& spec) {
  const std::string trailer_name = absl::AsciiStrToLower(headers.Get("x-amz-trailer"));
  for (const DigestAlgorithm* algorithm : kChecksumAlgorithms) {
    const std::string name = algorithm->GetHeaderName();
    if (name != trailer_name && !headers.Contains(name)) continue;
    if (spec.checksum_algorithm != nullptr) {
      return MakeS3Error(kInvalidRequest, "a request may have only one x-amz-checksum-* value");
    }
    spec.checksum_algorithm = algorithm;
    spec.checksum = headers.Get(name);
    spec.is_checksum_in_trailer = name == trailer_name;
  }
  if (!trailer_name.empty() && !(spec.is_checksum_in_trailer && spec.is_aws_chunked)) {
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
  if (checksum.empty() && !is_checksum_in_trailer) return absl::OkStatus();
  const std::string name = checksum_algorithm->GetHeaderName();
  const std::string expected = is_checksum_in_trailer ? trailer.Get(name) : checksum;
  if (expected == absl::Base64Escape(actual.at(checksum_algorithm))) return absl::OkStatus();
  return make_error(kBadDigest, *checksum_algorithm, name);
}

absl::StatusOr<PayloadSpec> ParsePayloadSpec(const FieldMap& headers,
                                             std::optional<uint64_t> content_length) {
  PayloadSpec spec{.size = content_length};
  RETURN_IF_ERROR(ReadContentSha256(headers, spec));
  if (spec.is_aws_chunked) {
    spec.size = ParseDecimal(headers.Get("x-amz-decoded-content-length"));
    if (!spec.size && headers.Contains("x-amz-decoded-content-length")) {
      return MakeS3Error(kInvalidArgument, "x-amz-decoded-content-length must be a byte count");
    }
  } else if (headers.Contains("x-amz-decoded-content-length")) {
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
