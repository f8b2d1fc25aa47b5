#pragma once

#include <memory>
#include <span>
#include <string>

#include "gateway/api/request_body.h"
#include "gateway/s3/form_parser.h"
#include "gateway/s3/form_policy.h"

namespace stripeline::gateway {

// The body of a form upload. As a ByteSource it is the file, and the fields after that are ignored.
class FormBody final : public ByteSource {
 public:
  // Reads the fields before the file.
  static Task<absl::StatusOr<std::shared_ptr<FormBody>>> Open(HttpExchange& exchange);

  FormBody(HttpExchange& exchange, std::string delimiter)
      : exchange_(exchange), delimiter_(std::move(delimiter)) {}

  const FormHeader& header() const { return header_; }

  // Makes Read and Finish refuse other sizes. Fails at once if Content-Length is clearly too large.
  absl::Status SetSizeLimits(SizeLimits limits);

  Task<absl::StatusOr<size_t>> Read(std::span<char> buffer) override;
  Task<absl::StatusOr<FieldMap>> Finish() override;

 private:
  // Appends up to `max_bytes` of the body to `input_`, and returns their count.
  Task<absl::StatusOr<size_t>> Receive(size_t max_bytes);
  absl::Status CheckMaxSize(uint64_t file_bytes) const;

  HttpExchange& exchange_;
  const std::string delimiter_;
  FormHeader header_;
  SizeLimits limits_;
  std::string input_;
  absl::string_view unread_;  // The end of `input_`.
  FileSpan span_;             // At the start of `unread_`.
  uint64_t file_bytes_ = 0;
};

}  // namespace stripeline::gateway
