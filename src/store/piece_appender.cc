#include "store/piece_appender.h"

#include <fcntl.h>

#include <utility>

#include "coding/piece_limits.h"

namespace stripeline {

absl::StatusOr<std::unique_ptr<PieceAppender>> PieceAppender::Create(PieceStore& store,
                                                                     CopyId copy_id,
                                                                     BlockId block_id,
                                                                     std::string_view bytes) {
  ASSIGN_OR_RETURN(const auto writer,
                   store.CreatePiece(copy_id, block_id, bytes.size(), SpaceClass::kCustomer));
  RETURN_IF_ERROR(writer->WritePayload(0, bytes));
  RETURN_IF_ERROR(writer->Commit());
  ASSIGN_OR_RETURN(File file, File::Open(store.GetPiecePath(copy_id), O_WRONLY));
  return std::make_unique<PieceAppender>(store, std::move(file), writer->info(), bytes);
}

PieceAppender::PieceAppender(PieceStore& store, File file, const PieceInfo& info,
                             std::string_view bytes)
    : store_(store), file_(std::move(file)), info_(info), synced_length_(info.length) {
  const uint64_t offset = AlignDownToChunk(info.length);
  AppendCells(info.block_id, offset, bytes.substr(offset), open_cell_);
}

absl::Status PieceAppender::Append(std::string_view bytes) {
  if (bytes.size() > kMaxPieceBytes - info_.length) {
    return absl::InvalidArgumentError(absl::StrFormat("Append: the piece would exceed limit=%d: %s",
                                                      kMaxPieceBytes, FormatPieceInfo(info_)));
  }
  RETURN_IF_ERROR(store_.ReserveGrowth(info_, bytes.size()));
  const uint64_t offset = info_.length;
  const std::string_view head = bytes.substr(0, AlignUpToChunk(offset) - offset);
  if (!head.empty()) {
    if (std::exchange(is_latest_slot_synced_, false)) latest_slot_index_ ^= 1;
    open_cell_.append(head);
    FillSlot(info_.block_id, AlignDownToChunk(offset), latest_slot_index_, open_cell_);
  }
  // One write, which repeats the earlier bytes of the open cell unchanged.
  std::vector<std::string_view> parts = {open_cell_};
  const std::string_view rest = bytes.substr(head.size());
  const std::vector<char> slots =
      AppendCellParts(info_.block_id, offset + head.size(), rest, parts);
  std::string last_cell = open_cell_;
  if (!rest.empty()) {
    latest_slot_index_ = 0;
    is_latest_slot_synced_ = false;
    last_cell.assign(parts[parts.size() - 2]).append(parts.back());
  }
  RETURN_IF_ERROR(file_.WriteAt(GetCellOffset(offset), parts));
  open_cell_ = last_cell.size() < kCellBytes ? std::move(last_cell) : "";
  info_.length += bytes.size();
  return absl::OkStatus();
}

absl::Status PieceAppender::Sync() {
  RETURN_IF_ERROR(file_.Sync());
  synced_length_ = info_.length;
  is_latest_slot_synced_ = true;
  return absl::OkStatus();
}

}  // namespace stripeline
