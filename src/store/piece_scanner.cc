#include "store/piece_scanner.h"

#include <algorithm>

namespace stripeline {

absl::StatusOr<std::string_view> PieceScanner::ReadVerified(uint64_t offset, uint64_t length,
                                                            ChunkBuffer& buffer) {
  if (!reader_) {
    ASSIGN_OR_RETURN(reader_, store_.OpenPiece(info_, CachePolicy::kBypass));
  }
  return reader_->ReadVerified(
      offset, length, buffer, [this](uint64_t begin, std::string_view part) {
        const uint64_t next = digester_.length();
        if (needs_digests_ && begin <= next && next < begin + part.size()) {
          digester_.Update(part.substr(next - begin));
        }
      });
}

absl::StatusOr<bool> PieceScanner::DigestMore(uint64_t max_bytes) {
  STRIPELINE_CHECK(needs_digests_);
  const uint64_t length = std::min(max_bytes, info_.length - digester_.length());
  // An empty piece still has a header to check.
  if (length > 0 || info_.length == 0) {
    ChunkBuffer buffer;
    RETURN_IF_ERROR(ReadVerified(digester_.length(), length, buffer).status());
  }
  return digester_.length() == info_.length;
}

}  // namespace stripeline
