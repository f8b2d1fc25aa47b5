#pragma once

// Parses the multipart/form-data body of a form upload (RFC 7578): some fields, and then the file.

#include <absl/strings/string_view.h>

#include <string>

#include "base/status.h"
#include "gateway/http/message.h"

namespace stripeline::gateway {

// Returns the delimiter that follows each part, from the request's Content-Type.
absl::StatusOr<std::string> ParseFormDelimiter(absl::string_view content_type);

struct FormHeader {
  FieldMap fields;         // Those before the file, by lower-case name.
  std::string file_name;   // Without directories.
  size_t file_offset = 0;  // In the body.
};

// `prefix` is the whole body, or its first kMaxFormFieldBytes.
absl::StatusOr<FormHeader> ParseFormHeader(absl::string_view prefix, absl::string_view delimiter);

// Returns how many leading bytes of `input` certainly belong to the file, which `input` continues.
struct FileSpan {
  size_t byte_count = 0;
  bool is_last = false;  // The delimiter follows.
};
FileSpan FindFileSpan(absl::string_view input, absl::string_view delimiter);

}  // namespace stripeline::gateway
