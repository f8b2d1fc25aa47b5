#pragma once

#include <absl/strings/string_view.h>

#include <string>

#include "base/status.h"

namespace stripeline::gateway {

// An S3 error code and its HTTP status.
struct S3ErrorKind {
  absl::string_view code;
  int status_code = 0;
};

inline constexpr S3ErrorKind kAccessDenied{"AccessDenied", 403};
inline constexpr S3ErrorKind kAccessForbidden{"AccessForbidden", 403};
inline constexpr S3ErrorKind kAuthorizationHeaderMalformed{"AuthorizationHeaderMalformed", 400};
inline constexpr S3ErrorKind kBadDigest{"BadDigest", 400};
inline constexpr S3ErrorKind kBadRequest{"BadRequest", 400};
inline constexpr S3ErrorKind kBucketNotEmpty{"BucketNotEmpty", 409};
inline constexpr S3ErrorKind kContentSha256Mismatch{"XAmzContentSHA256Mismatch", 400};
inline constexpr S3ErrorKind kEntityTooLarge{"EntityTooLarge", 400};
inline constexpr S3ErrorKind kEntityTooSmall{"EntityTooSmall", 400};
inline constexpr S3ErrorKind kIncompleteBody{"IncompleteBody", 400};
inline constexpr S3ErrorKind kInternalError{"InternalError", 500};
inline constexpr S3ErrorKind kInvalidAccessKeyId{"InvalidAccessKeyId", 403};
inline constexpr S3ErrorKind kInvalidArgument{"InvalidArgument", 400};
inline constexpr S3ErrorKind kInvalidBucketName{"InvalidBucketName", 400};
inline constexpr S3ErrorKind kInvalidDigest{"InvalidDigest", 400};
inline constexpr S3ErrorKind kInvalidPart{"InvalidPart", 400};
inline constexpr S3ErrorKind kInvalidPartNumber{"InvalidPartNumber", 416};
inline constexpr S3ErrorKind kInvalidPartOrder{"InvalidPartOrder", 400};
inline constexpr S3ErrorKind kInvalidPolicyDocument{"InvalidPolicyDocument", 400};
inline constexpr S3ErrorKind kInvalidRange{"InvalidRange", 416};
inline constexpr S3ErrorKind kInvalidRequest{"InvalidRequest", 400};
inline constexpr S3ErrorKind kInvalidStorageClass{"InvalidStorageClass", 400};
inline constexpr S3ErrorKind kInvalidUri{"InvalidURI", 400};
inline constexpr S3ErrorKind kKeyTooLong{"KeyTooLongError", 400};
inline constexpr S3ErrorKind kMalformedPolicy{"MalformedPolicy", 400};
inline constexpr S3ErrorKind kMalformedPostRequest{"MalformedPOSTRequest", 400};
inline constexpr S3ErrorKind kMalformedXml{"MalformedXML", 400};
inline constexpr S3ErrorKind kMaxMessageLengthExceeded{"MaxMessageLengthExceeded", 400};
inline constexpr S3ErrorKind kMaxPostPreDataLengthExceeded{"MaxPostPreDataLengthExceededError",
                                                           400};
inline constexpr S3ErrorKind kMetadataTooLarge{"MetadataTooLarge", 400};
inline constexpr S3ErrorKind kMissingContentLength{"MissingContentLength", 411};
inline constexpr S3ErrorKind kNoSuchBucket{"NoSuchBucket", 404};
inline constexpr S3ErrorKind kNoSuchBucketPolicy{"NoSuchBucketPolicy", 404};
inline constexpr S3ErrorKind kNoSuchCorsConfiguration{"NoSuchCORSConfiguration", 404};
inline constexpr S3ErrorKind kNoSuchKey{"NoSuchKey", 404};
inline constexpr S3ErrorKind kNoSuchLifecycleConfiguration{"NoSuchLifecycleConfiguration", 404};
inline constexpr S3ErrorKind kNoSuchPublicAccessBlock{"NoSuchPublicAccessBlockConfiguration", 404};
inline constexpr S3ErrorKind kNoSuchUpload{"NoSuchUpload", 404};
inline constexpr S3ErrorKind kNotImplemented{"NotImplemented", 501};
inline constexpr S3ErrorKind kPreconditionFailed{"PreconditionFailed", 412};
inline constexpr S3ErrorKind kRequestTimeTooSkewed{"RequestTimeTooSkewed", 403};
inline constexpr S3ErrorKind kServiceUnavailable{"ServiceUnavailable", 503};
inline constexpr S3ErrorKind kSignatureDoesNotMatch{"SignatureDoesNotMatch", 403};
inline constexpr S3ErrorKind kUnresolvableGrant{"UnresolvableGrantByEmailAddress", 400};

// Returns an error status that the client receives as `kind`.
absl::Status MakeS3Error(const S3ErrorKind& kind, absl::string_view message);

// Returns the start of a client's `text` in quotes, with escapes for all but printable ASCII.
std::string QuoteForError(absl::string_view text);

// A ServiceUnavailable which says that a copy has changed nothing, and can start again.
absl::Status MakeSourceChangedError();

struct S3Error {
  std::string code;
  int status_code = 0;
  std::string message;
};

// Returns what the client receives for the error `status`. A status that MakeS3Error did not make
// is a server-side failure, which clients retry.
S3Error ToS3Error(const absl::Status& status);

}  // namespace stripeline::gateway
