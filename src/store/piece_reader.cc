#include "store/piece_reader.h"

#include <algorithm>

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
  buffer.payload.clear();
  buffer.payload.reserve(AlignUpToChunk(end) - begin);
  // The header is checked whenever that takes no further access.
  bool expects_header = begin == 0;
  const auto decode_record = [&](std::string_view record) -> absl::Status {
    if (std::exchange(expects_header, false)) {
      return AddContext(DecodePieceHeader(record, info_.copy_id).status(), file_.path().native());
    }
    const uint64_t offset = begin + buffer.payload.size();
    const std::optional<StoredChunk> chunk =
        DecodeCell(info_.block_id, offset, record, std::min(kChunkBytes, end - offset));
    if (!chunk) return MakeTruncationError(offset);
    buffer.checksums.append(chunk->checksum);
    buffer.payload.append(chunk->bytes);
    return absl::OkStatus();
  };
  std::string split_record;  // The start of a record that the next part continues.
  const auto decode_part = [&](std::string_view part) -> absl::Status {
    while (!part.empty()) {
      const uint64_t record_bytes = expects_header ? kPieceHeaderBytes : kCellBytes;
      std::string_view record = part.substr(0, record_bytes - split_record.size());
      part.remove_prefix(record.size());
      if (record.size() < record_bytes) record = split_record.append(record);
      if (record.size() < record_bytes) break;
      RETURN_IF_ERROR(decode_record(record));
      split_record.clear();
    }
    return absl::OkStatus();
  };
  const uint64_t file_offset = expects_header ? 0 : GetCellOffset(begin);
  RETURN_IF_ERROR(
      file_.ReadRange(file_offset, GetCellOffset(AlignUpToChunk(end)) - file_offset, decode_part));
  // The last cell of a file may be short.
  const bool is_complete = !expects_header && begin + buffer.payload.size() >= end;
  return is_complete ? absl::OkStatus() : decode_record(split_record);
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
