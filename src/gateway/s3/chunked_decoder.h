#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/status.h"
#include "gateway/http/message.h"
#include "gateway/s3/digest.h"
#include "gateway/s3/signature.h"

namespace stripeline::gateway {

// Removes the aws-chunked framing from a body that arrives in arbitrary parts:
//
//   HEX_SIZE[;chunk-signature=SIGNATURE] CRLF DATA CRLF ... 0[;...] CRLF [NAME:VALUE CRLF]... CRLF
//
// It buffers one line, never a chunk. So a chunk's data is returned before its signature has been
// checked: commit nothing until Finish succeeds.
class ChunkedDecoder {
 public:
  // With `signatures`, every chunk and the trailer must be signed.
  explicit ChunkedDecoder(std::optional<SignatureChain> signatures);

  // Appends the payload bytes in `input` to `payload`.
  absl::Status Decode(absl::string_view input, std::string& payload);

  // Checks that the body is complete, and returns its trailer fields, with lower-case names.
  absl::StatusOr<FieldMap> Finish();

 private:
  enum class State : uint8_t { kChunkHeader, kChunkData, kChunkEnd, kTrailer };

  absl::Status DecodeLine(absl::string_view line);
  absl::Status StartChunk(absl::string_view line);
  absl::Status VerifyChunk();
  absl::Status AddTrailerField(absl::string_view line);

  std::optional<SignatureChain> signatures_;
  State state_ = State::kChunkHeader;
  std::string line_;
  uint64_t remaining_chunk_bytes_ = 0;
  std::string chunk_signature_;
  std::unique_ptr<Digest> chunk_digest_;
  FieldMap trailer_;
  int trailer_line_count_ = 0;
  std::string canonical_trailer_;
  std::string trailer_signature_;
};

}  // namespace stripeline::gateway
