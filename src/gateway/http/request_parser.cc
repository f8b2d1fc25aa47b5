#include "gateway/http/request_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <limits>
#include <string>

#include "gateway/http/limits.h"

namespace stripeline::gateway {

namespace http = boost::beast::http;

RequestParser::RequestParser() {
  header_limit(kMaxHeaderBytes);
  body_limit(std::numeric_limits<uint64_t>::max());
}

// Beast's header_limit covers neither the trailer nor the fields that it has already consumed.
void RequestParser::CountSectionBytes(size_t byte_count, ErrorCode& error) {
  section_bytes_ += byte_count;
  if (section_bytes_ > kMaxHeaderBytes) error = http::error::header_limit;
}

void RequestParser::on_request_impl(http::verb /*verb*/, View method, View target, int version,
                                    ErrorCode& error) {
  request_.method = method;
  request_.target = target;
  request_.accepts_chunks = version >= 11;
  CountSectionBytes(method.size() + target.size(), error);
}

void RequestParser::on_field_impl(http::field /*field*/, View name, View value, ErrorCode& error) {
  FieldMap& fields = is_header_done() ? trailer_ : request_.headers;
  fields.Append(absl::AsciiStrToLower(std::string(name)), value);
  CountSectionBytes(name.size() + value.size() + View(":\r\n").size(), error);
}

void RequestParser::on_header_impl(ErrorCode& error) {
  section_bytes_ = 0;
  if (const auto length = content_length()) request_.content_length = *length;
  // With any other transfer coding, the body would count as empty or be stored still encoded.
  const std::string* codings = request_.headers.Find("transfer-encoding");
  if (codings != nullptr && !absl::EqualsIgnoreCase(*codings, "chunked")) {
    error = http::error::bad_transfer_encoding;
  }
}

size_t RequestParser::on_body_impl(View bytes, ErrorCode& error) {
  const size_t byte_count = std::min(bytes.size(), unfilled_buffer_.size());
  if (bytes.data() != unfilled_buffer_.data()) bytes.copy(unfilled_buffer_.data(), byte_count);
  unfilled_buffer_ = unfilled_buffer_.subspan(byte_count);
  if (byte_count < bytes.size()) error = http::error::need_buffer;
  return byte_count;
}

}  // namespace stripeline::gateway
