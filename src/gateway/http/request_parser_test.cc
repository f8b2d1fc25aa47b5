#include "gateway/http/request_parser.h"

#include <gtest/gtest.h>

#include <string>

namespace stripeline::gateway {
namespace {

using HttpError = boost::beast::http::error;

constexpr const char* kChunkedPrefix =
    "PUT /b/k HTTP/1.1\r\nTransfer-Encoding: Chunked\r\n\r\n3\r\nabc\r\n0\r\n";

boost::beast::error_code ParseText(const std::string& text, RequestParser& parser) {
  std::string body(3, '\0');
  parser.SetBodyBuffer(body);
  boost::beast::error_code error;
  for (auto input = boost::asio::buffer(text); !error && !parser.is_done();) {
    input += parser.put(input, error);
  }
  return error;
}

boost::beast::error_code ParseText(const std::string& text) {
  RequestParser parser;
  return ParseText(text, parser);
}

TEST(RequestParserTest, KeepsTheTrailerApartFromTheHeader) {
  RequestParser parser;
  EXPECT_FALSE(ParseText(std::string(kChunkedPrefix) + "X-Note: a\r\n\r\n", parser));
  EXPECT_TRUE(parser.is_done());
  EXPECT_EQ(parser.trailer().Get("x-note"), "a");
  EXPECT_FALSE(parser.request().headers.Contains("x-note"));
}

TEST(RequestParserTest, RefusesALongTrailerWithoutThrowing) {
  const std::string text(70'000, 'x');
  std::string short_fields = "a: b";
  for (int index = 0; index < 5000; ++index) short_fields += "\r\na: b";
  for (const std::string& fields : {"a: " + text, text + ": a", short_fields}) {
    EXPECT_EQ(ParseText(kChunkedPrefix + fields + "\r\n\r\n"), HttpError::header_limit);
  }
}

TEST(RequestParserTest, RefusesEveryTransferCodingButChunked) {
  for (const std::string codings :
       {"gzip, chunked", "gzip", "chunked, gzip", "gzip\r\nTransfer-Encoding: chunked", ""}) {
    EXPECT_EQ(ParseText("PUT /b/k HTTP/1.1\r\nTransfer-Encoding: " + codings + "\r\n\r\n"),
              HttpError::bad_transfer_encoding)
        << codings;
  }
}

}  // namespace
}  // namespace stripeline::gateway
