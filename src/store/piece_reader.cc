#include "store/piece_reader.h"

#include <algorithm>
#include <utility>

namespace stripeline {

absl::StatusOr<PieceReader> PieceReader::Open(File file, CopyId copy_id) {
  ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  std::string footer(std::min(file_size, kPieceFooterBytes), '\0');
  RETURN_IF_ERROR(file.ReadAt(file_size - footer.size(), footer));
  const absl::StatusOr<PieceInfo> info = DecodePieceFooter(footer, file_size);
  if (!info.ok()) return AddContext(info.status(), file.path().string());
  if (info->copy_id != copy_id) {
    return absl::DataLossError(
        absl::StrFormat("%s holds another copy: %s", file.path().string(), FormatPieceInfo(*info)));
  }
  return PieceReader(std::move(file), *info);
}

absl::Status PieceReader::ReadChunks(uint64_t offset, uint64_t length, ChunkBuffer& buffer) const {
  const uint64_t begin = std::min(AlignDownToChunk(offset), info_.length);
  const uint64_t end = std::clamp(AlignUpToChunk(offset + length), begin, info_.length);
  buffer.payload.resize(end - begin);
  buffer.checksums.resize(CountChunks(end - begin) * kChunkChecksumBytes);
  RETURN_IF_ERROR(file_.ReadAt(begin, buffer.payload));
  return file_.ReadAt(GetChecksumOffset(info_.length, begin), buffer.checksums);
}

absl::StatusOr<std::string_view> PieceReader::ReadVerified(uint64_t offset, uint64_t length,
                                                           ChunkBuffer& buffer) const {
  STRIPELINE_CHECK(offset < info_.length && length <= info_.length - offset);
  RETURN_IF_ERROR(ReadChunks(offset, length, buffer));
  const uint64_t begin = AlignDownToChunk(offset);
  const absl::Status status =
      VerifyChunkChecksums(info_.block_id, begin, buffer.payload, buffer.checksums);
  if (!status.ok()) return AddContext(status, file_.path().string());
  return std::string_view(buffer.payload).substr(offset - begin, length);
}

absl::StatusOr<PieceDigester> PieceReader::Verify() const {
  file_.DropCachedPages();
  PieceDigester digester;
  ChunkBuffer buffer;
  for (uint64_t offset = 0; offset < info_.length; offset += kScanBytes) {
    ASSIGN_OR_RETURN(const std::string_view bytes,
                     ReadVerified(offset, std::min(kScanBytes, info_.length - offset), buffer));
    digester.Update(bytes);
  }
  if (digester.crc32c() != info_.crc32c) {
    return absl::DataLossError(
        absl::StrFormat("%s: payload checksum mismatch: expected_crc32c=%#x actual_crc32c=%#x",
                        file_.path().string(), info_.crc32c, digester.crc32c()));
  }
  return digester;
}

}  // namespace stripeline
