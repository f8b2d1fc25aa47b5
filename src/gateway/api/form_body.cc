#include "gateway/api/form_body.h"

#include <algorithm>
#include <utility>

#include "gateway/s3/limits.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kReadBytes = 128 * kKiB;

}  // namespace

Task<absl::StatusOr<std::shared_ptr<FormBody>>> FormBody::Open(HttpExchange& exchange) {
  CO_ASSIGN_OR_RETURN(std::string delimiter,
                      ParseFormDelimiter(exchange.request().headers.Get("content-type")));
  auto body = std::make_shared<FormBody>(exchange, std::move(delimiter));
  CO_RETURN_IF_ERROR((co_await body->Receive(kMaxFormFieldBytes)).status());
  CO_ASSIGN_OR_RETURN(body->header_, ParseFormHeader(body->unread_, body->delimiter_));
  body->unread_.remove_prefix(body->header_.file_offset);
  body->span_ = FindFileSpan(body->unread_, body->delimiter_);
  co_return body;
}

Task<absl::StatusOr<size_t>> FormBody::Receive(size_t max_bytes) {
  const size_t kept_bytes = unread_.size();
  input_.replace(0, kept_bytes, std::string(unread_));
  input_.resize(kept_bytes + max_bytes);
  CO_ASSIGN_OR_RETURN(const size_t byte_count,
                      co_await exchange_.ReadBody({&input_[kept_bytes], max_bytes}));
  unread_ = absl::string_view(input_).substr(0, kept_bytes + byte_count);
  co_return byte_count;
}

absl::Status FormBody::CheckMaxSize(uint64_t file_bytes) const {
  if (file_bytes <= limits_.max_bytes) return absl::OkStatus();
  return MakeS3Error(kEntityTooLarge,
                     absl::StrCat("the file exceeds ", limits_.max_bytes, " bytes"));
}

absl::Status FormBody::SetSizeLimits(SizeLimits limits) {
  limits_ = limits;
  const uint64_t body_bytes = exchange_.request().content_length.value_or(0);
  const uint64_t max_other_bytes = header_.file_offset + kMaxFormFieldBytes;
  return CheckMaxSize(body_bytes - std::min(body_bytes, max_other_bytes));
}

Task<absl::StatusOr<size_t>> FormBody::Read(std::span<char> buffer) {
  size_t filled_bytes = 0;
  while (filled_bytes < buffer.size() && (span_.byte_count > 0 || !span_.is_last)) {
    if (span_.byte_count == 0) {
      CO_ASSIGN_OR_RETURN(const size_t received_bytes, co_await Receive(kReadBytes));
      if (received_bytes == 0) {
        co_return MakeS3Error(kMalformedPostRequest, "the body ends before the file's boundary");
      }
      span_ = FindFileSpan(unread_, delimiter_);
    }
    const size_t byte_count = std::min(span_.byte_count, buffer.size() - filled_bytes);
    std::copy_n(unread_.data(), byte_count, &buffer[filled_bytes]);
    unread_.remove_prefix(byte_count);
    span_.byte_count -= byte_count;
    filled_bytes += byte_count;
    file_bytes_ += byte_count;
    CO_RETURN_IF_ERROR(CheckMaxSize(file_bytes_));
  }
  co_return filled_bytes;
}

Task<absl::StatusOr<FieldMap>> FormBody::Finish() {
  CO_RETURN_IF_ERROR((co_await Receive(kMaxFormFieldBytes + 1)).status());
  const absl::string_view suffix = unread_.substr(delimiter_.size(), 2);
  // Otherwise the file contains its boundary, and would be cut off there.
  if (suffix != "--" && suffix != "\r\n") {
    co_return MakeS3Error(kMalformedPostRequest, "the boundary after the file is malformed");
  }
  if (unread_.size() > kMaxFormFieldBytes) {
    co_return MakeS3Error(kMalformedPostRequest,
                          absl::StrCat("more than ", kMaxFormFieldBytes, " bytes follow the file"));
  }
  if (file_bytes_ >= limits_.min_bytes) co_return FieldMap();
  co_return MakeS3Error(kEntityTooSmall,
                        absl::StrCat("file_bytes=", file_bytes_, " is below ", limits_.min_bytes));
}

}  // namespace stripeline::gateway
