// Fuzzes the parser of form uploads. The input is a Content-Type, a line feed and the body.

#include <absl/strings/str_split.h>

#include <cstdint>
#include <string>
#include <utility>

#include "gateway/s3/form_parser.h"
#include "gateway/s3/signature.h"

namespace stripeline::gateway {
namespace {

// Receives `input` one byte at a time, and returns the file's size.
size_t FindFileSize(absl::string_view input, absl::string_view delimiter) {
  size_t file_bytes = 0;
  for (size_t end = 0; end <= input.size(); ++end) {
    const FileSpan span = FindFileSpan(input.substr(file_bytes, end - file_bytes), delimiter);
    file_bytes += span.byte_count;
    if (span.is_last) return file_bytes;
  }
  return absl::string_view::npos;
}

void CheckForm(absl::string_view input) {
  const std::pair<absl::string_view, absl::string_view> parts =
      absl::StrSplit(input, absl::MaxSplits('\n', 1));
  const absl::StatusOr<std::string> delimiter = ParseFormDelimiter(parts.first);
  if (!delimiter.ok()) return;
  const absl::StatusOr<FormHeader> header = ParseFormHeader(parts.second, *delimiter);
  if (!header.ok()) return;
  const absl::string_view rest = parts.second.substr(header->file_offset);
  STRIPELINE_CHECK(FindFileSize(rest, *delimiter) == rest.find(*delimiter));
  const auto find_secret = [](absl::string_view) { return absl::StatusOr<std::string>("secret"); };
  STRIPELINE_CHECK(!AuthenticateForm(header->fields, find_secret).ok());
}

}  // namespace
}  // namespace stripeline::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stripeline::gateway::CheckForm({reinterpret_cast<const char*>(data), size});
  return 0;
}
