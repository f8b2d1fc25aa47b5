#include "store/piece_writer.h"

#include <algorithm>
#include <utility>

#include "store/piece_store.h"

namespace stripeline {

PieceWriter::PieceWriter(PieceStore& store, File file, const PieceInfo& info,
                         SpaceClass space_class)
    : store_(store), file_(std::move(file)), info_(info), space_class_(space_class) {}

PieceWriter::~PieceWriter() { store_.ReleaseIncoming(info_.copy_id, /*has_file=*/!is_published_); }

absl::Status PieceWriter::WritePayload(uint64_t offset, std::string_view bytes) {
  STRIPELINE_CHECK(offset <= info_.length && bytes.size() <= info_.length - offset);
  const uint64_t end = offset + bytes.size();
  // The whole chunks are [whole_begin, whole_end). A partial one may lie on either side.
  const uint64_t whole_begin = std::min(AlignUpToChunk(offset), end);
  const uint64_t whole_end =
      std::max(end == info_.length ? end : AlignDownToChunk(end), whole_begin);
  std::string head;
  const bool has_head = AddToPartialChunk(offset, bytes.substr(0, whole_begin - offset), head);
  const uint64_t first_offset = has_head ? AlignDownToChunk(offset) : whole_begin;
  if (first_offset == 0) head.insert(0, EncodePieceHeader(info_.copy_id, info_.block_id));
  std::vector<std::string_view> parts = {head};
  const std::vector<char> slots =
      AppendCellParts(info_.block_id, whole_begin,
                      bytes.substr(whole_begin - offset, whole_end - whole_begin), parts);
  std::string tail;
  AddToPartialChunk(whole_end, bytes.substr(whole_end - offset), tail);
  parts.emplace_back(tail);
  return file_.WriteAt(first_offset == 0 ? 0 : GetCellOffset(first_offset), parts);
}

bool PieceWriter::AddToPartialChunk(uint64_t offset, std::string_view part, std::string& cells) {
  if (part.empty()) return false;
  const uint64_t chunk_offset = AlignDownToChunk(offset);
  PartialChunk& chunk = partial_chunks_[chunk_offset];
  chunk.bytes.resize(std::min(kChunkBytes, info_.length - chunk_offset));
  std::ranges::copy(part, &chunk.bytes[offset - chunk_offset]);
  chunk.written_byte_count += part.size();
  if (chunk.written_byte_count < chunk.bytes.size()) return false;
  AppendCells(info_.block_id, chunk_offset, chunk.bytes, cells);
  partial_chunks_.erase(chunk_offset);
  return true;
}

absl::Status PieceWriter::Commit() {
  STRIPELINE_CHECK(partial_chunks_.empty());
  if (info_.length == 0) RETURN_IF_ERROR(WritePayload(0, {}));
  RETURN_IF_ERROR(file_.Sync());
  if (space_class_ == SpaceClass::kMaintenance) file_.DropCachedPages();
  RETURN_IF_ERROR(store_.PublishIncoming(info_.copy_id));
  is_published_ = true;
  return store_.SyncPieceEntry(info_.copy_id);
}

}  // namespace stripeline
