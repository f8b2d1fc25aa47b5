// Fuzzes the parsers of S3 request bodies: aws-chunked framing and XML documents.

#include <cstdint>
#include <optional>
#include <string>

#include "gateway/s3/chunked_decoder.h"
#include "gateway/s3/xml_parser.h"

namespace stripeline::gateway {
namespace {

std::optional<std::string> DecodeInParts(absl::string_view body, size_t part_size) {
  ChunkedDecoder decoder(std::nullopt);
  std::string payload;
  for (size_t offset = 0; offset < body.size(); offset += part_size) {
    if (!decoder.Decode(body.substr(offset, part_size), payload).ok()) return std::nullopt;
  }
  if (!decoder.Finish().ok()) return std::nullopt;
  return payload;
}

void CheckBody(absl::string_view body) {
  STRIPELINE_CHECK(DecodeInParts(body, 1) == DecodeInParts(body, body.size()));
  ParseDeleteDocument(body).IgnoreError();
  ParseCompleteDocument(body).IgnoreError();
}

}  // namespace
}  // namespace stripeline::gateway

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stripeline::gateway::CheckBody({reinterpret_cast<const char*>(data), size});
  return 0;
}
