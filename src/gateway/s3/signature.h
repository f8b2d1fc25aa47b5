#pragma once

#include <absl/functional/function_ref.h>
#include <absl/time/time.h>

#include <optional>
#include <string>

#include "base/status.h"
#include "gateway/http/message.h"
#include "gateway/s3/target.h"

namespace stripeline::gateway {

// `scope` is "date/region/s3/aws4_request".
std::string DeriveSigningKey(const std::string& secret_key, absl::string_view scope);

// Signs a Signature Version 4 request and then the chunks of its body. Each signature covers the
// previous one, so chunks cannot be reordered or dropped.
class SignatureChain {
 public:
  // `timestamp` is the value of x-amz-date.
  SignatureChain(std::string signing_key, std::string scope, std::string timestamp);

  // Each returns the next signature, in hexadecimal.
  const std::string& SignRequest(absl::string_view canonical_request);
  const std::string& SignChunk(absl::string_view chunk_sha256);
  const std::string& SignTrailer(absl::string_view canonical_trailer);

 private:
  const std::string& Sign(absl::string_view algorithm, absl::string_view content);

  std::string signing_key_;
  std::string scope_;
  std::string timestamp_;
  std::string signature_;
};

// Returns SignatureDoesNotMatch unless the two are equal. Compares in constant time.
absl::Status CompareSignatures(absl::string_view expected, absl::string_view actual);

// Returns the secret of an access key, or InvalidAccessKeyId.
using SecretFinder = absl::FunctionRef<absl::StatusOr<std::string>(absl::string_view access_key)>;

// Returns whether the request has a signature, right or wrong.
bool IsSigned(const HttpRequest& request, const Target& target);

// Checks the signature of a form upload's policy, in either version.
absl::Status AuthenticateForm(const FieldMap& fields, SecretFinder find_secret);

// Checks Signature Version 4 and Version 2, each in the Authorization header or in a presigned URL.
// Version 2 is what boto3 uses for presigned URLs by default. Any region is accepted.
//
// Not thread-safe: it caches the last signing key.
class Authenticator {
 public:
  // Returns the chain that a signed aws-chunked body continues, which Version 2 does not have.
  // Anonymous requests are denied. The caller checks the body against x-amz-content-sha256.
  absl::StatusOr<std::optional<SignatureChain>> Authenticate(const HttpRequest& request,
                                                             const Target& target,
                                                             SecretFinder find_secret,
                                                             absl::Time now);

 private:
  absl::StatusOr<SignatureChain> AuthenticateVersion4(const HttpRequest& request,
                                                      const Target& target,
                                                      SecretFinder find_secret, absl::Time now);
  const std::string& GetSigningKey(const std::string& secret_key, const std::string& scope);

  std::string cached_secret_key_;
  std::string cached_scope_;
  std::string cached_signing_key_;
};

// The parts that both versions share.

// CloudFront adds this header to a request that is already signed. It has no effect.
inline constexpr const char* kCdnRequestIdHeader = "x-amz-cf-id";

absl::Status CheckClockSkew(std::optional<absl::Time> request_time, absl::Time now);
absl::Status CheckExpiry(absl::Time expiry_time, absl::Time now);

}  // namespace stripeline::gateway
