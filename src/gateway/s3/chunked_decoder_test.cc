#include "gateway/s3/chunked_decoder.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "gateway/s3/error_test_support.h"

namespace stripeline::gateway {
namespace {

SignatureChain StartChain() {
  SignatureChain chain("key", "20270108/us-east-1/s3/aws4_request", "20270108T000000Z");
  chain.SignRequest("request");
  return chain;
}

std::string EncodeSignedBody() {
  SignatureChain chain = StartChain();
  std::string body;
  for (const std::string data : {"first\r\n", "second", ""}) {
    absl::StrAppend(&body, absl::Hex(data.size()),
                    ";chunk-signature=", chain.SignChunk(kSha256.Compute(data)), "\r\n", data,
                    data.empty() ? "" : "\r\n");
  }
  return absl::StrCat(body, "x-amz-checksum-crc32:AAAA\r\nx-amz-trailer-signature:",
                      chain.SignTrailer("x-amz-checksum-crc32:AAAA\n"), "\r\n\r\n");
}

// Returns the payload followed by the checksum trailer.
absl::StatusOr<std::string> DecodeInParts(absl::string_view body, size_t part_size,
                                          std::optional<SignatureChain> chain = std::nullopt) {
  ChunkedDecoder decoder(std::move(chain));
  std::string payload;
  for (size_t offset = 0; offset < body.size(); offset += part_size) {
    RETURN_IF_ERROR(decoder.Decode(body.substr(offset, part_size), payload));
  }
  ASSIGN_OR_RETURN(const FieldMap trailer, decoder.Finish());
  return payload + trailer.Get("x-amz-checksum-crc32");
}

TEST(ChunkedDecoderTest, ResultDoesNotDependOnHowTheBodyIsSplit) {
  const std::string body = EncodeSignedBody();
  for (size_t part_size = 1; part_size <= body.size(); ++part_size) {
    EXPECT_EQ(DecodeInParts(body, part_size, StartChain()).value_or("error"),
              "first\r\nsecondAAAA");
  }
}

TEST(ChunkedDecoderTest, RejectsChangedDataAndChangedTrailer) {
  for (const char* original : {"second", "AAAA"}) {
    const std::string changed(std::string(original).size(), 'B');
    const std::string body = absl::StrReplaceAll(EncodeSignedBody(), {{original, changed}});
    EXPECT_EQ(GetErrorCode(DecodeInParts(body, 7, StartChain()).status()), "SignatureDoesNotMatch");
  }
}

TEST(ChunkedDecoderTest, RejectsBrokenFraming) {
  for (const std::string& body : std::vector<std::string>{
           "", "3\r\nab", "3\r\nabc\r\n", "3\r\nabcd\r\n0\r\n\r\n", "g\r\n", "-1\r\n",
           "10000000000000000\r\n", "0\r\nno colon\r\n", std::string(300, '0')}) {
    EXPECT_EQ(GetErrorCode(DecodeInParts(body, 5).status()), "IncompleteBody") << body;
  }
}

}  // namespace
}  // namespace stripeline::gateway
