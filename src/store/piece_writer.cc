#include "store/piece_writer.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/units.h"
#include "store/piece_reader.h"
#include "store/piece_store.h"

namespace stripeline {
namespace {

// A longer piece is written back while it arrives. That overlaps the disk with the network, and
// keeps its sync from flooding the disk's queue ahead of customer reads.
constexpr uint64_t kEarlyWritebackBytes = kMiB;

}  // namespace

PieceWriter::PieceWriter(PieceStore& store, File file, const PieceInfo& info)
    : store_(store), file_(std::move(file)), info_(info) {}

PieceWriter::~PieceWriter() { store_.ReleaseIncoming(info_); }

absl::Status PieceWriter::WritePayload(uint64_t offset, std::string_view bytes) const {
  STRIPELINE_CHECK(offset <= info_.length && bytes.size() <= info_.length - offset);
  RETURN_IF_ERROR(file_.WriteAt(offset, bytes));
  const uint64_t first_unit = offset / kEarlyWritebackBytes;
  const uint64_t end_unit = (offset + bytes.size()) / kEarlyWritebackBytes;
  if (info_.length > kEarlyWritebackBytes && end_unit > first_unit) {
    file_.StartWriteback(first_unit * kEarlyWritebackBytes,
                         (end_unit - first_unit) * kEarlyWritebackBytes);
  }
  return absl::OkStatus();
}

absl::Status PieceWriter::WriteChunks(uint64_t offset, std::string_view bytes,
                                      std::string_view checksums) const {
  RETURN_IF_ERROR(VerifyChunkChecksums(info_.block_id, offset, bytes, checksums));
  RETURN_IF_ERROR(WritePayload(offset, bytes));
  return file_.WriteAt(GetChecksumOffset(info_.length, offset), checksums);
}

absl::Status PieceWriter::Commit(uint32_t crc32c) {
  info_.crc32c = crc32c;
  RETURN_IF_ERROR(file_.WriteAt(GetFooterOffset(info_.length), EncodePieceFooter(info_)));
  RETURN_IF_ERROR(file_.Sync());
  return store_.PublishIncoming(info_);
}

absl::Status PieceWriter::ChecksumAndCommit() {
  uint32_t crc32c = 0;
  std::string bytes;
  std::string checksums;
  for (uint64_t offset = 0; offset < info_.length; offset += kScanBytes) {
    bytes.resize(std::min(kScanBytes, info_.length - offset));
    RETURN_IF_ERROR(file_.ReadAt(offset, bytes));
    crc32c = ExtendCrc32c(crc32c, bytes);
    checksums += ComputeChunkChecksums(info_.block_id, offset, bytes);
  }
  RETURN_IF_ERROR(file_.WriteAt(GetChecksumOffset(info_.length, 0), checksums));
  return Commit(crc32c);
}

}  // namespace stripeline
