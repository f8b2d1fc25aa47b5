#include "store/piece_assembler.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "coding/piece_limits.h"

namespace stripeline {
namespace {

// Each holds a file descriptor.
constexpr size_t kMaxAssemblyCount = 4096;

bool EndsPiece(const PiecePart& part) {
  return part.offset + part.bytes.size() == part.piece.length;
}

absl::Status ValidatePart(const PiecePart& part) {
  const uint64_t length = part.piece.length;
  const uint64_t size = part.bytes.size();
  const bool is_in_range = length <= kMaxPieceBytes && size <= kMaxPiecePartBytes &&
                           part.offset <= length && size <= length - part.offset;
  if (is_in_range && part.offset % kChunkBytes == 0 &&
      (EndsPiece(part) || size % kChunkBytes == 0)) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(absl::StrFormat(
      "WritePart: expected at most %d bytes of whole chunks within a piece of at most %d bytes: "
      "offset=%d part_bytes=%d length=%d",
      kMaxPiecePartBytes, kMaxPieceBytes, part.offset, size, length));
}

absl::Status MakeConflictError(const PieceInfo& existing, const PieceInfo& requested) {
  return absl::AlreadyExistsError(
      absl::StrFormat("WritePart: the copy has other contents: existing {%s} requested {%s}",
                      FormatPieceInfo(existing), FormatPieceInfo(requested)));
}

}  // namespace

struct PieceAssembler::Assembly {
  TimePoint last_part_at;  // Guarded by the assembler's mutex.

  std::mutex mutex;
  // Null before the first part, after an error and at the end.
  std::unique_ptr<PieceWriter> writer;
  std::vector<bool> has_chunk;
  uint64_t missing_chunk_count = 0;
};

absl::StatusOr<bool> PieceAssembler::WritePart(const PiecePart& part, TimePoint now) {
  RETURN_IF_ERROR(ValidatePart(part));
  ASSIGN_OR_RETURN(const std::shared_ptr<Assembly> assembly, FindOrAdd(part.piece, now));
  const std::scoped_lock lock(assembly->mutex);
  absl::StatusOr<bool> is_durable = AddPart(*assembly, part);
  if (!is_durable.ok() || *is_durable) {
    assembly->writer.reset();
    Drop({&part.piece.copy_id, 1});
  }
  return is_durable;
}

absl::StatusOr<std::shared_ptr<PieceAssembler::Assembly>> PieceAssembler::FindOrAdd(
    const PieceInfo& piece, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (assemblies_.size() >= kMaxAssemblyCount && !assemblies_.contains(piece.copy_id)) {
    return absl::UnavailableError(
        absl::StrCat("WritePart: too many unfinished copies: limit=", kMaxAssemblyCount));
  }
  std::shared_ptr<Assembly>& assembly = assemblies_[piece.copy_id];
  if (!assembly) assembly = std::make_shared<Assembly>();
  assembly->last_part_at = now;
  return assembly;
}

absl::StatusOr<bool> PieceAssembler::AddPart(Assembly& assembly, const PiecePart& part) {
  const PieceInfo& piece = part.piece;
  if (!assembly.writer) {
    auto writer =
        store_.CreatePiece(piece.copy_id, piece.block_id, piece.length, SpaceClass::kCustomer);
    if (absl::IsAlreadyExists(writer.status())) {
      RETURN_IF_ERROR(ConfirmStored(part));
      return true;
    }
    ASSIGN_OR_RETURN(assembly.writer, std::move(writer));
    assembly.missing_chunk_count = CountChunks(piece.length);
    assembly.has_chunk.assign(assembly.missing_chunk_count, false);
  }
  if (assembly.writer->info() != piece) return MakeConflictError(assembly.writer->info(), piece);
  RETURN_IF_ERROR(VerifyChunkChecksums(piece.block_id, part.offset, part.bytes, part.checksums));
  RETURN_IF_ERROR(assembly.writer->WritePayload(part.offset, part.bytes));

  const uint64_t end_chunk = CountChunks(part.offset + part.bytes.size());
  for (uint64_t chunk = part.offset / kChunkBytes; chunk < end_chunk; ++chunk) {
    if (!assembly.has_chunk[chunk]) --assembly.missing_chunk_count;
    assembly.has_chunk[chunk] = true;
  }
  if (assembly.missing_chunk_count > 0) return false;
  RETURN_IF_ERROR(assembly.writer->Commit());
  return true;
}

// Answers a part that was repeated after its copy was finished.
absl::Status PieceAssembler::ConfirmStored(const PiecePart& part) const {
  ASSIGN_OR_RETURN(const PieceReader stored, store_.OpenPiece(part.piece.copy_id));
  if (stored.info() != part.piece) return MakeConflictError(stored.info(), part.piece);
  ChunkBuffer buffer;
  ASSIGN_OR_RETURN(const std::string_view bytes,
                   stored.ReadVerified(part.offset, part.bytes.size(), buffer));
  if (bytes != part.bytes) return MakeConflictError(stored.info(), part.piece);
  return store_.SyncPieceEntry(part.piece.copy_id);
}

void PieceAssembler::DropIdle(TimePoint cutoff) {
  std::vector<CopyId> idle_ids;
  {
    const std::scoped_lock lock(mutex_);
    for (const auto& [copy_id, assembly] : assemblies_) {
      if (assembly->last_part_at < cutoff) idle_ids.push_back(copy_id);
    }
  }
  Drop(idle_ids);
}

void PieceAssembler::Drop(std::span<const CopyId> copy_ids) {
  // Declared before the lock, so that files are removed after it is released.
  std::vector<std::shared_ptr<Assembly>> dropped;
  const std::scoped_lock lock(mutex_);
  for (const CopyId copy_id : copy_ids) {
    if (auto entry = assemblies_.extract(copy_id)) dropped.push_back(std::move(entry.mapped()));
  }
}

}  // namespace stripeline
