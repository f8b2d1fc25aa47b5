#pragma once

#include <boost/beast/http/basic_parser.hpp>
#include <cstddef>
#include <cstdint>
#include <span>

#include "gateway/http/message.h"

namespace stripeline::gateway {

// Parses one request. Unlike Beast's request_parser, it never throws on a long field, limits the
// trailer as well as the header to kMaxHeaderBytes, and keeps their fields apart.
class RequestParser final : public boost::beast::http::basic_parser</*isRequest=*/true> {
 public:
  RequestParser();

  const HttpRequest& request() const { return request_; }
  // Names are lower-case. Complete once is_done().
  const FieldMap& trailer() const { return trailer_; }

  // Body bytes go to `buffer`, where they may already be. When it is full, parsing stops with
  // error::need_buffer.
  void SetBodyBuffer(std::span<char> buffer) { unfilled_buffer_ = buffer; }
  size_t unfilled_bytes() const { return unfilled_buffer_.size(); }

 private:
  using ErrorCode = boost::beast::error_code;
  using View = boost::beast::string_view;

  void CountSectionBytes(size_t byte_count, ErrorCode& error);

  void on_request_impl(boost::beast::http::verb verb, View method, View target, int version,
                       ErrorCode& error) override;
  void on_field_impl(boost::beast::http::field field, View name, View value,
                     ErrorCode& error) override;
  void on_header_impl(ErrorCode& error) override;
  size_t on_body_impl(View bytes, ErrorCode& error) override;
  size_t on_chunk_body_impl(uint64_t /*remaining_bytes*/, View bytes, ErrorCode& error) override {
    return on_body_impl(bytes, error);
  }
  void on_response_impl(int /*code*/, View /*reason*/, int /*version*/,
                        ErrorCode& /*error*/) override {}
  void on_body_init_impl(const boost::optional<uint64_t>& /*length*/,
                         ErrorCode& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, View /*extensions*/, ErrorCode& /*error*/) override {
  }
  void on_finish_impl(ErrorCode& /*error*/) override {}

  HttpRequest request_;
  FieldMap trailer_;
  std::span<char> unfilled_buffer_;
  size_t section_bytes_ = 0;  // Of the header, and then of the trailer.
};

}  // namespace stripeline::gateway
