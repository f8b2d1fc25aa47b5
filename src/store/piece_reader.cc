#include "store/piece_reader.h"

#include <algorithm>
#include <cstring>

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
  return VisitChunks(offset, length, buffer,
                     [](uint64_t, const StoredChunk&) { return absl::OkStatus(); });
}

absl::StatusOr<std::string_view> PieceReader::ReadVerified(
    uint64_t offset, uint64_t length, ChunkBuffer& buffer,
    absl::FunctionRef<void(uint64_t, std::string_view)> on_verified) const {
  const auto verify = [&](uint64_t chunk_offset, const StoredChunk& chunk) {
    const absl::Status status =
        VerifyChunkChecksums(info_.block_id, chunk_offset, chunk.bytes, chunk.checksum);
    if (!status.ok()) return AddContext(status, file_.path().string());
    const uint64_t begin = std::max(chunk_offset, offset);
    on_verified(begin, chunk.bytes.substr(begin - chunk_offset, offset + length - begin));
    return absl::OkStatus();
  };
  RETURN_IF_ERROR(VisitChunks(offset, length, buffer, verify));
  return buffer.payload.view().substr(offset % kChunkBytes, length);
}

absl::Status PieceReader::VisitChunks(uint64_t offset, uint64_t length, ChunkBuffer& buffer,
                                      ChunkVisitor visit) const {
  if (offset + length > info_.length) return MakeTruncationError(info_.length);
  const uint64_t begin = AlignDownToChunk(offset);
  buffer = {};
  return is_version_1_ ? ReadVersion1Chunks(begin, offset + length, buffer, visit)
                       : ReadCells(begin, offset + length, buffer, visit);
}

// Each chunk moves down over the slots before it, so the payload needs no second buffer.
absl::Status PieceReader::ReadCells(uint64_t begin, uint64_t end, ChunkBuffer& buffer,
                                    ChunkVisitor visit) const {
  // The header is checked whenever that takes no further access.
  const uint64_t header_bytes = begin == 0 ? kPieceHeaderBytes : 0;
  const uint64_t payload_index = header_bytes + kCellSlotsBytes;
  uint64_t decoded_bytes = 0;  // Of the file's bytes.
  uint64_t offset = begin;
  buffer.checksums.reserve(CountChunks(end - begin) * kChunkChecksumBytes);
  const auto decode = [&](std::span<char> bytes, bool is_complete) -> absl::Status {
    const std::string_view text(bytes.data(), bytes.size());
    if (decoded_bytes < header_bytes) {
      if (text.size() < header_bytes && !is_complete) return absl::OkStatus();
      RETURN_IF_ERROR(
          AddContext(DecodePieceHeader(text, info_.copy_id).status(), file_.path().native()));
      decoded_bytes = header_bytes;
    }
    // The last cell of a file may be short.
    while (offset < end && (is_complete || text.size() - decoded_bytes >= kCellBytes)) {
      const std::string_view cell = text.substr(decoded_bytes, kCellBytes);
      const std::optional<StoredChunk> chunk =
          DecodeCell(info_.block_id, offset, cell, std::min(kChunkBytes, end - offset));
      if (!chunk) return MakeTruncationError(offset);
      RETURN_IF_ERROR(visit(offset, *chunk));
      buffer.checksums.append(chunk->checksum);
      std::memmove(&bytes[payload_index + offset - begin], chunk->bytes.data(),
                   chunk->bytes.size());
      offset += chunk->bytes.size();
      decoded_bytes += cell.size();
    }
    return absl::OkStatus();
  };
  const uint64_t file_offset = GetCellOffset(begin) - header_bytes;
  ASSIGN_OR_RETURN(const ByteBuffer bytes,
                   file_.ReadRange(file_offset, GetCellOffset(AlignUpToChunk(end)) - file_offset,
                                   [&](std::span<char> prefix) { return decode(prefix, false); }));
  RETURN_IF_ERROR(decode(bytes.span(), /*is_complete=*/true));
  if (offset > begin) buffer.payload = bytes.Slice(payload_index, offset - begin);
  return absl::OkStatus();
}

absl::Status PieceReader::ReadVersion1Chunks(uint64_t begin, uint64_t end, ChunkBuffer& buffer,
                                             ChunkVisitor visit) const {
  const uint64_t length = std::min(AlignUpToChunk(end), info_.length) - begin;
  ASSIGN_OR_RETURN(buffer.payload, file_.ReadRange(begin, length));
  if (buffer.payload.size() < length) return MakeTruncationError(begin + buffer.payload.size());
  buffer.checksums.resize(CountChunks(length) * kChunkChecksumBytes);
  RETURN_IF_ERROR(file_.ReadAt(GetVersion1ChecksumOffset(info_.length, begin), buffer.checksums));
  const std::string_view checksums = buffer.checksums;
  for (uint64_t index = 0; index < CountChunks(length); ++index) {
    RETURN_IF_ERROR(
        visit(begin + (index * kChunkBytes),
              {.bytes = buffer.payload.view().substr(index * kChunkBytes, kChunkBytes),
               .checksum = checksums.substr(index * kChunkChecksumBytes, kChunkChecksumBytes)}));
  }
  return absl::OkStatus();
}

absl::Status PieceReader::MakeTruncationError(uint64_t offset) const {
  return absl::DataLossError(absl::StrFormat("%s: the piece is truncated or damaged: offset=%d",
                                             file_.path().string(), offset));
}

}  // namespace stripeline
