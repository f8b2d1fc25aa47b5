#include "gateway/api/request_body.h"

#include <utility>

#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kReadBytes = 64 * kKiB;

absl::Status MakeXmlTooLargeError() {
  return MakeS3Error(kMaxMessageLengthExceeded,
                     absl::StrCat("the request body exceeds ", kMaxXmlBodyBytes, " bytes"));
}

}  // namespace

absl::StatusOr<RequestBody> RequestBody::Open(Call& call) {
  ASSIGN_OR_RETURN(PayloadSpec spec,
                   ParsePayloadSpec(call.headers, call.exchange.request().content_length));
  if (spec.has_signed_chunks && !call.signatures) {
    return MakeS3Error(kInvalidRequest, "signed chunks need Signature Version 4");
  }
  return RequestBody(call, std::move(spec));
}

RequestBody::RequestBody(Call& call, PayloadSpec spec)
    : exchange_(call.exchange), spec_(std::move(spec)) {
  if (!spec_.is_aws_chunked) return;
  decoder_.emplace(spec_.has_signed_chunks ? call.signatures : std::nullopt);
  encoded_.resize(kReadBytes);
}

Task<absl::StatusOr<size_t>> RequestBody::Read(std::span<char> buffer) {
  if (!decoder_) co_return co_await exchange_.ReadBody(buffer);
  size_t filled_bytes = 0;
  while (filled_bytes < buffer.size()) {
    if (decoded_.empty()) {
      CO_ASSIGN_OR_RETURN(const size_t encoded_bytes, co_await exchange_.ReadBody(encoded_));
      if (encoded_bytes == 0) break;
      CO_RETURN_IF_ERROR(decoder_->Decode({encoded_.data(), encoded_bytes}, decoded_));
    }
    const size_t byte_count = decoded_.copy(&buffer[filled_bytes], buffer.size() - filled_bytes);
    decoded_.erase(0, byte_count);
    filled_bytes += byte_count;
  }
  co_return filled_bytes;
}

Task<absl::StatusOr<FieldMap>> RequestBody::Finish() {
  char extra_byte = 0;
  CO_ASSIGN_OR_RETURN(const size_t extra_count, co_await Read({&extra_byte, 1}));
  if (extra_count > 0) {
    co_return MakeS3Error(kIncompleteBody, absl::StrCat("the body exceeds its declared length of ",
                                                        spec_.size.value_or(0), " bytes"));
  }
  CO_ASSIGN_OR_RETURN(FieldMap trailer, decoder_ ? decoder_->Finish() : FieldMap());
  for (const auto& [name, value] : exchange_.trailer()) trailer.Append(name, value);
  co_return trailer;
}

Task<absl::StatusOr<std::string>> ReadXmlBody(Call& call, bool has_object_checksum) {
  CO_ASSIGN_OR_RETURN(RequestBody body, RequestBody::Open(call));
  PayloadSpec spec = body.spec();
  if (spec.size > kMaxXmlBodyBytes) co_return MakeXmlTooLargeError();
  if (has_object_checksum) spec.checksum.reset();
  std::string text;
  for (size_t byte_count = kReadBytes; byte_count == kReadBytes;) {
    const size_t offset = text.size();
    text.resize(offset + kReadBytes);
    CO_ASSIGN_OR_RETURN(byte_count, co_await body.Read({&text[offset], kReadBytes}));
    text.resize(offset + byte_count);
    if (text.size() > kMaxXmlBodyBytes) co_return MakeXmlTooLargeError();
  }
  CO_ASSIGN_OR_RETURN(const FieldMap trailer, co_await body.Finish());
  DigestValues digests;
  for (const auto* algorithm : spec.ListAlgorithms()) digests[algorithm] = algorithm->Compute(text);
  CO_RETURN_IF_ERROR(spec.Verify(digests, trailer));
  co_return text;
}

Task<absl::Status> VerifyEmptyBody(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await ReadXmlBody(call));
  if (body.empty()) co_return absl::OkStatus();
  co_return MakeS3Error(kInvalidRequest,
                        absl::StrCat("the operation takes no body: body_bytes=", body.size()));
}

}  // namespace stripeline::gateway
