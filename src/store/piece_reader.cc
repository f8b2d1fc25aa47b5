#include "store/piece_reader.h"

#include <algorithm>
#include <cstring>
#include <span>

#include "store/piece_format_1.h"

namespace stripeline {

absl::StatusOr<PieceReader> PieceReader::Open(File file, CopyId copy_id) {
  ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  std::string header(kPieceHeaderBytes, '\0');
  RETURN_IF_ERROR(file.ReadAt(0, header));
  const absl::StatusOr<BlockId> block_id = DecodePieceHeader(header, copy_id);
  if (!block_id.ok()) return AddContext(block_id.status(), file.path().string());
  return OpenAs(std::move(file), {copy_id, *block_id, GetStoredLength(file_size)});
}

PieceReader PieceReader::OpenAs(File file, const PieceInfo& info) {
  return {std::move(file), info, /*is_version_1=*/false};
}

absl::StatusOr<PieceReader> PieceReader::OpenVersion1(File file, CopyId copy_id) {
  ASSIGN_OR_RETURN(const PieceInfo info, ReadVersion1Footer(file, copy_id));
  return PieceReader(std::move(file), info, /*is_version_1=*/true);
}

absl::Status PieceReader::ReadChunks(uint64_t offset, uint64_t length, ChunkBuffer& buffer) const {
  if (offset + length > info_.length) return MakeTruncationError(info_.length);
  const uint64_t begin = AlignDownToChunk(offset);
  buffer.checksums.clear();
  return is_version_1_ ? ReadVersion1Chunks(begin, offset + length, buffer)
                       : ReadCells(begin, offset + length, buffer);
}

absl::Status PieceReader::ReadCells(uint64_t begin, uint64_t end, ChunkBuffer& buffer) const {
  // The header is checked whenever that takes no further access.
  const uint64_t file_offset = begin == 0 ? 0 : GetCellOffset(begin);
  ASSIGN_OR_RETURN(const std::span<char> range,
                   file_.ReadRange(file_offset, GetCellOffset(AlignUpToChunk(end)) - file_offset,
                                   buffer.payload));
  std::string_view cells(range.data(), range.size());
  if (begin == 0) {
    const absl::StatusOr<BlockId> block_id = DecodePieceHeader(cells, info_.copy_id);
    if (!block_id.ok()) return AddContext(block_id.status(), file_.path().string());
    cells.remove_prefix(kPieceHeaderBytes);
  }
  // The chunks move to the front of the buffer that holds their cells.
  uint64_t size = 0;
  for (uint64_t offset = begin; offset < end; offset += kChunkBytes) {
    const std::optional<StoredChunk> chunk =
        DecodeCell(info_.block_id, offset, cells, std::min(kChunkBytes, end - offset));
    if (!chunk) return MakeTruncationError(offset);
    buffer.checksums.append(chunk->checksum);
    std::memmove(&buffer.payload[size], chunk->bytes.data(), chunk->bytes.size());
    size += chunk->bytes.size();
    cells.remove_prefix(std::min<size_t>(kCellBytes, cells.size()));
  }
  buffer.payload.resize(size);
  return absl::OkStatus();
}

absl::Status PieceReader::ReadVersion1Chunks(uint64_t begin, uint64_t end,
                                             ChunkBuffer& buffer) const {
  buffer.payload.resize(std::min(AlignUpToChunk(end), info_.length) - begin);
  buffer.checksums.resize(CountChunks(buffer.payload.size()) * kChunkChecksumBytes);
  RETURN_IF_ERROR(file_.ReadAt(begin, buffer.payload));
  return file_.ReadAt(GetVersion1ChecksumOffset(info_.length, begin), buffer.checksums);
}

absl::StatusOr<std::string_view> PieceReader::ReadVerified(uint64_t offset, uint64_t length,
                                                           ChunkBuffer& buffer) const {
  RETURN_IF_ERROR(ReadChunks(offset, length, buffer));
  const uint64_t begin = AlignDownToChunk(offset);
  const absl::Status status =
      VerifyChunkChecksums(info_.block_id, begin, buffer.payload, buffer.checksums);
  if (!status.ok()) return AddContext(status, file_.path().string());
  return std::string_view(buffer.payload).substr(offset - begin, length);
}

absl::Status PieceReader::MakeTruncationError(uint64_t offset) const {
  return absl::DataLossError(absl::StrFormat("%s: the piece is truncated or damaged: offset=%d",
                                             file_.path().string(), offset));
}

}  // namespace stripeline
