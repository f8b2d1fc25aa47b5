#include "gateway/s3/error.h"

#include <absl/strings/cord.h>
#include <absl/strings/escaping.h>

namespace stripeline::gateway {
namespace {

constexpr absl::string_view kCodePayload = "stripeline/s3-error-code";
constexpr absl::string_view kStatusCodePayload = "stripeline/http-status-code";

S3ErrorKind GetFailureKind(absl::StatusCode code) {
  switch (code) {
    case absl::StatusCode::kAborted:
    case absl::StatusCode::kDeadlineExceeded:
    case absl::StatusCode::kResourceExhausted:
    case absl::StatusCode::kUnavailable:
      return kServiceUnavailable;
    case absl::StatusCode::kCancelled:
      return kIncompleteBody;
    default:
      return kInternalError;
  }
}

}  // namespace

absl::Status MakeS3Error(const S3ErrorKind& kind, absl::string_view message) {
  absl::Status status = absl::InvalidArgumentError(message);
  status.SetPayload(kCodePayload, absl::Cord(kind.code));
  status.SetPayload(kStatusCodePayload, absl::Cord(absl::AlphaNum(kind.status_code).Piece()));
  return status;
}

std::string QuoteForError(absl::string_view text) {
  constexpr size_t kMaxBytes = 100;
  return absl::StrCat("'", absl::CHexEscape(text.substr(0, kMaxBytes)),
                      text.size() > kMaxBytes ? "...'" : "'");
}

absl::Status MakeSourceChangedError() {
  return MakeS3Error(kServiceUnavailable, "the source changed during the copy; retry the request");
}

S3Error ToS3Error(const absl::Status& status) {
  const std::string message(status.message());
  if (const auto code = status.GetPayload(kCodePayload)) {
    const std::string status_code(status.GetPayload(kStatusCodePayload).value_or(absl::Cord()));
    return {.code = std::string(*code), .status_code = std::stoi(status_code), .message = message};
  }
  const S3ErrorKind kind = GetFailureKind(status.code());
  return {.code = std::string(kind.code), .status_code = kind.status_code, .message = message};
}

}  // namespace stripeline::gateway
