#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/status.h"
#include "coding/fingerprint.h"
#include "store/piece_reader.h"
#include "store/piece_store.h"

namespace stripeline {

// Reads the first `info.length` bytes of a copy for background work: from the disk, never from the
// page cache. It can digest the bytes that pass in order, so that a copy that is read for another
// purpose is verified without a second read. Calls block. The first one opens the file.
class PieceScanner {
 public:
  PieceScanner(const PieceStore& store, const PieceInfo& info, bool needs_digests)
      : store_(store), info_(info), needs_digests_(needs_digests) {}

  const PieceInfo& info() const { return info_; }

  // As PieceReader::ReadVerified.
  absl::StatusOr<std::string_view> ReadVerified(uint64_t offset, uint64_t length,
                                                ChunkBuffer& buffer);

  // Reads up to `max_bytes` that are not digested yet. Returns whether the digests are complete.
  absl::StatusOr<bool> DigestMore(uint64_t max_bytes);

  const PieceDigester& digests() const { return digester_; }

 private:
  const PieceStore& store_;
  const PieceInfo info_;
  const bool needs_digests_;
  std::optional<PieceReader> reader_;
  PieceDigester digester_;
};

}  // namespace stripeline
