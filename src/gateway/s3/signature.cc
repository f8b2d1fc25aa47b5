#include "gateway/s3/signature.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/constant_time.h"
#include "gateway/http/date.h"
#include "gateway/s3/digest.h"
#include "gateway/s3/error.h"
#include "gateway/s3/signature_v2.h"

namespace stripeline::gateway {
namespace {

constexpr absl::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr absl::Duration kMaxClockSkew = absl::Minutes(15);
constexpr uint64_t kMaxPresignedLifetimeSeconds = uint64_t{7} * 24 * 3600;
constexpr size_t kScopeDateLength = 8;

// What the client states about its signature.
struct SignatureFields {
  std::string credential;  // "access_key/scope"
  std::string signed_headers;
  std::string signature;
  std::string timestamp;
  std::string payload_hash;
};

std::string ComputeSha256Hex(absl::string_view bytes) {
  return absl::BytesToHexString(kSha256.Compute(bytes));
}

absl::StatusOr<SignatureFields> ReadHeaderFields(const FieldMap& headers, absl::Time now) {
  const std::string authorization = headers.Get("authorization");
  FieldMap parameters;
  for (const absl::string_view parameter :
       absl::StrSplit(absl::StripPrefix(authorization, kAlgorithm), ',')) {
    std::pair<std::string, std::string> field =
        absl::StrSplit(absl::StripAsciiWhitespace(parameter), absl::MaxSplits('=', 1));
    parameters.Set(std::move(field.first), std::move(field.second));
  }
  SignatureFields fields{.credential = parameters.Get("Credential"),
                         .signed_headers = parameters.Get("SignedHeaders"),
                         .signature = parameters.Get("Signature"),
                         .timestamp = headers.Get("x-amz-date"),
                         .payload_hash = headers.Get("x-amz-content-sha256")};
  if (fields.timestamp.empty()) {
    const std::optional<absl::Time> date = ParseHttpDate(headers.Get("date"));
    if (date) fields.timestamp = FormatCompactDate(*date);
  }
  RETURN_IF_ERROR(CheckClockSkew(ParseCompactDate(fields.timestamp), now));
  if (fields.payload_hash.empty()) {
    return MakeS3Error(kInvalidRequest, "missing required header: x-amz-content-sha256");
  }
  return fields;
}

absl::StatusOr<SignatureFields> ReadQueryFields(const FieldMap& query, absl::Time now) {
  SignatureFields fields{.credential = query.Get("X-Amz-Credential"),
                         .signed_headers = query.Get("X-Amz-SignedHeaders"),
                         .signature = query.Get("X-Amz-Signature"),
                         .timestamp = query.Get("X-Amz-Date"),
                         .payload_hash = "UNSIGNED-PAYLOAD"};
  const std::optional<absl::Time> time = ParseCompactDate(fields.timestamp);
  const std::optional<uint64_t> lifetime_seconds = ParseDecimal(query.Get("X-Amz-Expires"));
  if (query.Get("X-Amz-Algorithm") != kAlgorithm || !time || !lifetime_seconds ||
      *lifetime_seconds > kMaxPresignedLifetimeSeconds) {
    return MakeS3Error(
        kAccessDenied,
        absl::StrCat("a presigned URL needs X-Amz-Algorithm=", kAlgorithm,
                     ", X-Amz-Date and X-Amz-Expires<=", kMaxPresignedLifetimeSeconds));
  }
  if (*time > now) RETURN_IF_ERROR(CheckClockSkew(time, now));
  RETURN_IF_ERROR(CheckExpiry(*time + absl::Seconds(*lifetime_seconds), now));
  return fields;
}

absl::Status ValidateScope(absl::string_view scope, absl::string_view timestamp) {
  const std::vector<absl::string_view> parts = absl::StrSplit(scope, '/');
  if (parts.size() == 4 && parts[0] == timestamp.substr(0, kScopeDateLength) && parts[2] == "s3" &&
      parts[3] == "aws4_request") {
    return absl::OkStatus();
  }
  return MakeS3Error(kAuthorizationHeaderMalformed,
                     "the credential must be ACCESS_KEY/DATE/REGION/s3/aws4_request, with the "
                     "date of the request");
}

// An unsigned x-amz-* header would let the holder of a presigned URL change what it does, for
// example turn an upload into a copy of another object.
absl::Status CheckHeadersAreSigned(const FieldMap& headers,
                                   const std::vector<absl::string_view>& signed_names) {
  for (const auto& [name, value] : headers) {
    const bool needs_signature =
        name == "host" || (absl::StartsWith(name, "x-amz-") && name != "x-amz-content-sha256" &&
                           name != kCdnRequestIdHeader);
    if (needs_signature && std::ranges::find(signed_names, name) == signed_names.end()) {
      return MakeS3Error(kAccessDenied, absl::StrCat("the header is not signed: ", name));
    }
  }
  return absl::OkStatus();
}

std::string FormatCanonicalQuery(const Target& target) {
  std::multiset<std::pair<std::string, std::string>> encoded;
  const auto add_parameter = [&](const auto& parameter) {
    if (parameter.first == "X-Amz-Signature") return;
    encoded.emplace(EncodeUriComponent(parameter.first), EncodeUriComponent(parameter.second));
  };
  std::ranges::for_each(target.query, add_parameter);
  std::ranges::for_each(target.repeated_parameters, add_parameter);
  return absl::StrJoin(encoded, "&", absl::PairFormatter("="));
}

absl::StatusOr<std::string> FormatCanonicalRequest(const HttpRequest& request, const Target& target,
                                                   const SignatureFields& fields) {
  const std::vector<absl::string_view> signed_names = absl::StrSplit(fields.signed_headers, ';');
  RETURN_IF_ERROR(CheckHeadersAreSigned(request.headers, signed_names));
  std::string text = absl::StrCat(request.method, "\n", target.GetRequestPath(), "\n",
                                  FormatCanonicalQuery(target), "\n");
  for (const absl::string_view name : signed_names) {
    const std::string value = request.headers.Get(name);
    const auto words = absl::StrSplit(value, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    absl::StrAppend(&text, name, ":", absl::StrJoin(words, " "), "\n");
  }
  absl::StrAppend(&text, "\n", fields.signed_headers, "\n", fields.payload_hash);
  return text;
}

}  // namespace

std::string DeriveSigningKey(const std::string& secret_key, absl::string_view scope) {
  std::string key = "AWS4" + secret_key;
  for (const absl::string_view part : absl::StrSplit(scope, '/')) {
    key = ComputeHmacSha256(key, part);
  }
  return key;
}

SignatureChain::SignatureChain(std::string signing_key, std::string scope, std::string timestamp)
    : signing_key_(std::move(signing_key)),
      scope_(std::move(scope)),
      timestamp_(std::move(timestamp)) {}

const std::string& SignatureChain::SignRequest(absl::string_view canonical_request) {
  return Sign(kAlgorithm, ComputeSha256Hex(canonical_request));
}

const std::string& SignatureChain::SignChunk(absl::string_view chunk_sha256) {
  return Sign("AWS4-HMAC-SHA256-PAYLOAD", absl::StrCat(signature_, "\n", ComputeSha256Hex(""), "\n",
                                                       absl::BytesToHexString(chunk_sha256)));
}

const std::string& SignatureChain::SignTrailer(absl::string_view canonical_trailer) {
  return Sign("AWS4-HMAC-SHA256-TRAILER",
              absl::StrCat(signature_, "\n", ComputeSha256Hex(canonical_trailer)));
}

const std::string& SignatureChain::Sign(absl::string_view algorithm, absl::string_view content) {
  const std::string text = absl::StrCat(algorithm, "\n", timestamp_, "\n", scope_, "\n", content);
  signature_ = absl::BytesToHexString(ComputeHmacSha256(signing_key_, text));
  return signature_;
}

absl::Status CompareSignatures(absl::string_view expected, absl::string_view actual) {
  if (EqualsInConstantTime(expected, actual)) return absl::OkStatus();
  return MakeS3Error(kSignatureDoesNotMatch,
                     "the signature does not match; check the secret key and the signing method");
}

absl::Status CheckClockSkew(std::optional<absl::Time> request_time, absl::Time now) {
  if (!request_time || *request_time < absl::UnixEpoch()) {
    return MakeS3Error(kAccessDenied, "a signed request needs a valid x-amz-date or Date header");
  }
  if (absl::AbsDuration(now - *request_time) <= kMaxClockSkew) return absl::OkStatus();
  return MakeS3Error(
      kRequestTimeTooSkewed,
      absl::StrCat("the clocks differ by more than 15 minutes: request_time=",
                   FormatIsoDate(*request_time), " server_time=", FormatIsoDate(now)));
}

absl::Status CheckExpiry(absl::Time expiry_time, absl::Time now) {
  if (now <= expiry_time) return absl::OkStatus();
  return MakeS3Error(kAccessDenied, absl::StrCat("the presigned URL has expired: expiry_time=",
                                                 FormatIsoDate(expiry_time)));
}

bool IsSigned(const HttpRequest& request, const Target& target) {
  const std::string* authorization = request.headers.Find("authorization");
  return (authorization != nullptr && !authorization->empty()) ||
         target.query.Contains("X-Amz-Signature") || target.query.Contains("Signature");
}

absl::Status AuthenticateForm(const FieldMap& fields, SecretFinder find_secret) {
  const std::string policy = fields.Get("policy");
  const bool is_version_4 = fields.Contains("x-amz-credential");
  if (policy.empty() && !is_version_4 && !fields.Contains("awsaccesskeyid")) {
    return MakeS3Error(kAccessDenied, "the form is not signed");
  }
  const std::string signature = fields.Get(is_version_4 ? "x-amz-signature" : "signature");
  if (policy.empty() || signature.empty() ||
      (is_version_4 && fields.Get("x-amz-algorithm") != kAlgorithm)) {
    return MakeS3Error(kInvalidArgument,
                       "a form needs policy, and either x-amz-algorithm=AWS4-HMAC-SHA256, "
                       "x-amz-credential, x-amz-date and x-amz-signature, or AWSAccessKeyId and "
                       "signature");
  }
  if (!is_version_4) {
    ASSIGN_OR_RETURN(const std::string secret_key, find_secret(fields.Get("awsaccesskeyid")));
    return CompareSignatures(absl::Base64Escape(ComputeHmacSha1(secret_key, policy)), signature);
  }
  const std::pair<std::string, std::string> credential =
      absl::StrSplit(fields.Get("x-amz-credential"), absl::MaxSplits('/', 1));
  RETURN_IF_ERROR(ValidateScope(credential.second, fields.Get("x-amz-date")));
  ASSIGN_OR_RETURN(const std::string secret_key, find_secret(credential.first));
  const std::string signing_key = DeriveSigningKey(secret_key, credential.second);
  return CompareSignatures(absl::BytesToHexString(ComputeHmacSha256(signing_key, policy)),
                           signature);
}

absl::StatusOr<std::optional<SignatureChain>> Authenticator::Authenticate(
    const HttpRequest& request, const Target& target, SecretFinder find_secret, absl::Time now) {
  const std::string authorization = request.headers.Get("authorization");
  if (absl::StartsWith(authorization, kAlgorithm) || target.query.Contains("X-Amz-Signature")) {
    return AuthenticateVersion4(request, target, find_secret, now);
  }
  if (!IsSigned(request, target)) return MakeS3Error(kAccessDenied, "the request is not signed");
  RETURN_IF_ERROR(AuthenticateVersion2(find_secret, request, target, now));
  return std::nullopt;
}

absl::StatusOr<SignatureChain> Authenticator::AuthenticateVersion4(const HttpRequest& request,
                                                                   const Target& target,
                                                                   SecretFinder find_secret,
                                                                   absl::Time now) {
  ASSIGN_OR_RETURN(const SignatureFields fields, target.query.Contains("X-Amz-Signature")
                                                     ? ReadQueryFields(target.query, now)
                                                     : ReadHeaderFields(request.headers, now));
  const std::pair<std::string, std::string> credential =
      absl::StrSplit(fields.credential, absl::MaxSplits('/', 1));
  const auto& [access_key, scope] = credential;
  RETURN_IF_ERROR(ValidateScope(scope, fields.timestamp));
  ASSIGN_OR_RETURN(const std::string secret_key, find_secret(access_key));
  ASSIGN_OR_RETURN(const std::string canonical, FormatCanonicalRequest(request, target, fields));
  SignatureChain chain(GetSigningKey(secret_key, scope), scope, fields.timestamp);
  RETURN_IF_ERROR(CompareSignatures(chain.SignRequest(canonical), fields.signature));
  return chain;
}

const std::string& Authenticator::GetSigningKey(const std::string& secret_key,
                                                const std::string& scope) {
  if (scope != cached_scope_ || secret_key != cached_secret_key_) {
    cached_secret_key_ = secret_key;
    cached_scope_ = scope;
    cached_signing_key_ = DeriveSigningKey(secret_key, scope);
  }
  return cached_signing_key_;
}

}  // namespace stripeline::gateway
