#include "store/piece_scanner.h"

#include <algorithm>

namespace stripeline {

absl::StatusOr<std::string_view> PieceScanner::ReadVerified(uint64_t offset, uint64_t length,
                                                            ChunkBuffer& buffer) {
  if (!reader_) {
    ASSIGN_OR_RETURN(reader_, store_.OpenPiece(info_, CachePolicy::kBypass));
  }
  ASSIGN_OR_RETURN(const std::string_view bytes, reader_->ReadVerified(offset, length, buffer));
  if (needs_digests_ && offset <= digester_.length() && digester_.length() < offset + length) {
    digester_.Update(bytes.substr(digester_.length() - offset));
  }
  return bytes;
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
