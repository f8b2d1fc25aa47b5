#include "gateway/s3/form_parser.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "gateway/s3/error.h"
#include "gateway/s3/limits.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kMaxBoundaryLength = 70;
constexpr absl::string_view kLineEnd = "\r\n";
constexpr size_t kNotFound = absl::string_view::npos;

// Returns the parameters of `type; name=value; name="value"`. Browsers percent-encode a quote, and
// leave a backslash as it is, so a quoted value has no escapes.
FieldMap ParseParameters(absl::string_view text) {
  FieldMap parameters;
  while (absl::StrContains(text, ';')) {
    text.remove_prefix(text.find(';') + 1);
    const size_t name_length = std::min(text.find_first_of("=;"), text.size());
    std::string name =
        absl::AsciiStrToLower(absl::StripAsciiWhitespace(text.substr(0, name_length)));
    text.remove_prefix(name_length);
    if (!absl::ConsumePrefix(&text, "=")) continue;
    const bool is_quoted = absl::ConsumePrefix(&text, "\"");
    const absl::string_view value = text.substr(0, text.find(is_quoted ? '"' : ';'));
    text.remove_prefix(value.size());
    parameters.Set(std::move(name),
                   std::string(is_quoted ? value : absl::StripAsciiWhitespace(value)));
  }
  return parameters;
}

FieldMap ParseDisposition(absl::string_view part_header) {
  for (const absl::string_view line : absl::StrSplit(part_header, kLineEnd)) {
    if (absl::StartsWithIgnoreCase(line, "content-disposition:")) return ParseParameters(line);
  }
  return {};
}

absl::Status MakeMissingFileError(absl::string_view prefix) {
  if (prefix.size() < kMaxFormFieldBytes) {
    return MakeS3Error(kMalformedPostRequest,
                       "the body must be multipart/form-data with a field named file");
  }
  return MakeS3Error(
      kMaxPostPreDataLengthExceeded,
      absl::StrCat("the field file must start within ", kMaxFormFieldBytes, " bytes"));
}

}  // namespace

absl::StatusOr<std::string> ParseFormDelimiter(absl::string_view content_type) {
  const std::string boundary = ParseParameters(content_type).Get("boundary");
  if (absl::StartsWithIgnoreCase(content_type, "multipart/form-data") && !boundary.empty() &&
      boundary.size() <= kMaxBoundaryLength) {
    return "\r\n--" + boundary;
  }
  return MakeS3Error(kMalformedPostRequest,
                     "a POST to a bucket needs Content-Type: multipart/form-data with a boundary");
}

absl::StatusOr<FormHeader> ParseFormHeader(absl::string_view prefix, absl::string_view delimiter) {
  absl::string_view rest = prefix;
  // Without a preamble, no line end precedes the first delimiter.
  if (!absl::ConsumePrefix(&rest, delimiter.substr(kLineEnd.size()))) {
    const FileSpan preamble = FindFileSpan(rest, delimiter);
    if (!preamble.is_last) return MakeMissingFileError(prefix);
    rest.remove_prefix(preamble.byte_count + delimiter.size());
  }
  FormHeader header;
  while (true) {
    const size_t header_length = rest.find("\r\n\r\n");
    if (absl::StartsWith(rest, "--") || header_length == kNotFound) break;
    const FieldMap disposition = ParseDisposition(rest.substr(0, header_length));
    rest.remove_prefix(header_length + 2 * kLineEnd.size());
    std::string name = absl::AsciiStrToLower(disposition.Get("name"));
    if (name == "file") {
      const std::string path = disposition.Get("filename");
      header.file_name = path.substr(path.find_last_of("/\\") + 1);
      header.file_offset = prefix.size() - rest.size();
      return header;
    }
    if (name.empty() || header.fields.Contains(name)) {
      return MakeS3Error(kInvalidArgument,
                         "a field's name is empty or repeated: " + QuoteForError(name));
    }
    const FileSpan value = FindFileSpan(rest, delimiter);
    if (!value.is_last) break;
    header.fields.Set(std::move(name), std::string(rest.substr(0, value.byte_count)));
    rest.remove_prefix(value.byte_count + delimiter.size());
  }
  return MakeMissingFileError(prefix);
}

FileSpan FindFileSpan(absl::string_view input, absl::string_view delimiter) {
  if (input.size() < delimiter.size()) return {};
  // Unlike find, memmem takes linear time on any input.
  const void* match = memmem(input.data(), input.size(), delimiter.data(), delimiter.size());
  if (match == nullptr) return {.byte_count = input.size() - (delimiter.size() - 1)};
  return {.byte_count = static_cast<size_t>(static_cast<const char*>(match) - input.data()),
          .is_last = true};
}

}  // namespace stripeline::gateway
