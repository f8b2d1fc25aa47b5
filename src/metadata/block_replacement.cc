#include "metadata/block_replacement.h"

#include <algorithm>
#include <set>
#include <utility>

#include "coding/piece_limits.h"
#include "metadata/block_copies.h"
#include "metadata/blocks.h"
#include "metadata/deletion_rule.h"
#include "metadata/holes.h"
#include "packing/block_origin.h"
#include "packing/trailer.h"

namespace stripeline::metadata {
namespace {

// Returns the live ranges of the original `original_id` in `source`, by the original's offsets.
ByteRanges ListOriginalLiveRanges(const proto::BlockRecord& source, const ByteRanges& live_ranges,
                                  const std::string& original_id) {
  if (GetOriginalId(source) == original_id) {
    return OriginMap::FromBlock(source).MapFromStored(live_ranges);
  }
  const auto& origins = source.origin().merged();
  const auto origin = std::ranges::find(origins, original_id, &proto::BlockOrigin::block_id);
  if (origin == origins.end()) return {};
  return OriginMap::FromOrigin(*origin).MapFromStored(live_ranges);
}

struct Succession {
  ByteRanges live_ranges;              // Of the shortened block.
  std::set<std::string> original_ids;  // Those with live bytes in it.
  std::vector<bool> lacks_live_bytes;  // By source, of these originals.
};

Succession MapLiveRanges(const Reader& state, std::span<const proto::BlockRecord> sources,
                         const proto::BlockOrigin& trailer) {
  std::vector<ByteRanges> source_ranges;
  for (const proto::BlockRecord& source : sources) {
    source_ranges.push_back(ListLiveRanges(state, source));
  }
  Succession succession{.lacks_live_bytes = std::vector<bool>(sources.size())};
  for (const proto::BlockOrigin& origin : ListOrigins(trailer)) {
    for (size_t index = 0; index < sources.size(); ++index) {
      const ByteRanges live =
          ListOriginalLiveRanges(sources[index], source_ranges[index], origin.block_id());
      const ByteRanges stored = OriginMap::FromOrigin(origin).MapToStored(live);
      for (const ByteRange& range : stored) AppendRange(succession.live_ranges, range);
      if (!stored.empty()) succession.original_ids.insert(origin.block_id());
      if (SumLengths(stored) < SumLengths(live)) succession.lacks_live_bytes[index] = true;
    }
  }
  return succession;
}

// Returns the bytes before the trailer.
absl::StatusOr<uint64_t> CheckOrigins(const proto::BlockOrigin& trailer) {
  RETURN_IF_ERROR(CheckCount("merged", trailer.merged_size(), kMaxMergedOriginCount));
  std::set<std::string> ids;
  uint64_t length = 0;
  for (const proto::BlockOrigin& origin : ListOrigins(trailer)) {
    ASSIGN_OR_RETURN(const ByteRanges kept, DecodeRanges(origin.kept_runs()));
    if (kept.empty() || origin.stored_offset() != length || !ids.insert(origin.block_id()).second) {
      return absl::InvalidArgumentError(
          absl::StrCat("original block_id=", EncodeHex(origin.block_id()),
                       " is empty, repeated, or not at stored_offset=", length));
    }
    length += SumLengths(kept);
  }
  return length;
}

void CopyAttributes(const proto::BlockRecord& source, proto::BlockRecord& block) {
  block.set_write_sequence(source.write_sequence());
  block.set_written_at_unix_ms(source.written_at_unix_ms());
  block.set_bucket(source.bucket());
  block.set_key(source.key());
  block.set_is_packed(source.is_packed());
}

// fsck replaces a merged block one original at a time. The others keep their records meanwhile.
void ReleaseSource(Transaction& state, proto::BlockRecord source, size_t remaining_bytes) {
  if (remaining_bytes == 0) return ReleaseBlock(state, source, proto::TOMBSTONE_COMPACTED);
  auto& origins = *source.mutable_origin()->mutable_merged();
  origins.erase(std::ranges::find(origins, GetOriginalId(source), &proto::BlockOrigin::block_id));
  ReleaseRange(state, source, 0, kMaxPieceBytes);
}

// Returns the live bytes of `source` that belong to other originals than `original_ids`.
uint64_t CountRemainingBytes(const Reader& state, const proto::BlockRecord& source,
                             const std::set<std::string>& original_ids) {
  const ByteRanges live_ranges = ListLiveRanges(state, source);
  uint64_t bytes = SumLengths(live_ranges);
  for (const std::string& id : original_ids) {
    bytes -= SumLengths(ListOriginalLiveRanges(source, live_ranges, id));
  }
  return bytes;
}

}  // namespace

absl::StatusOr<proto::BlockRecord> MakeShortenedBlock(const Transaction& state,
                                                      std::span<const proto::BlockRecord> sources,
                                                      const proto::BlockOrigin& origin,
                                                      const proto::VerifiedCopy& report) {
  RETURN_IF_ERROR(CheckId("block_id", report.block_id()));
  ASSIGN_OR_RETURN(const uint64_t data_length, CheckOrigins(origin));
  if (state.FindBlock(report.block_id()) ||
      report.length() != data_length + origin.ByteSizeLong() + kTrailerFooterBytes) {
    return absl::InvalidArgumentError(absl::StrCat("block_id=", EncodeHex(report.block_id()),
                                                   " is in use, or its length=", report.length(),
                                                   " does not fit its ranges"));
  }
  proto::BlockRecord block;
  block.set_block_id(report.block_id());
  block.set_length(report.length());
  block.set_crc32c(report.crc32c());
  block.set_fingerprint(report.fingerprint());
  block.set_trailer_length(report.length() - data_length);
  const uint64_t live_bytes = SumLengths(MapLiveRanges(state, sources, origin).live_ranges);
  if (live_bytes == 0) {
    block.set_deleted(true);
    return block;
  }
  *block.mutable_origin() = origin;
  block.set_deleted_bytes(data_length - live_bytes);
  if (block.deleted_bytes() > 0) block.set_first_deleted_at_unix_ms(state.now_unix_ms());
  CopyAttributes(sources.front(), block);
  block.set_is_infrequent_access(
      std::ranges::any_of(sources, &proto::BlockRecord::is_infrequent_access));
  return block;
}

void ReplaceBlocks(Transaction& state, std::vector<proto::BlockRecord> sources,
                   proto::BlockRecord& shortened) {
  if (shortened.deleted()) return InsertBlock(state, shortened);
  const std::string entry_key = MakeKey(Table::kUnarchived, shortened.write_sequence());
  auto entry = state.GetOrDefault<proto::UnarchivedRecord>(entry_key);
  const Succession succession = MapLiveRanges(state, sources, shortened.origin());
  AddHoles(state, shortened.block_id(),
           InvertRanges(succession.live_ranges, GetDataLength(shortened)));
  for (size_t index = 0; index < sources.size(); ++index) {
    proto::BlockRecord& source = sources[index];
    MarkUnconfirmedReplacement(state, source, shortened, succession.lacks_live_bytes[index]);
    if (auto reads = state.store().Get(MakeKey(Table::kBlockReads, source.block_id()))) {
      state.PutBytes(MakeKey(Table::kBlockReads, shortened.block_id()), *std::move(reads));
    }
    const uint64_t remaining_bytes = CountRemainingBytes(state, source, succession.original_ids);
    // Replicated blocks are indexed by their write sequences.
    if (remaining_bytes > 0) {
      proto::CursorRecord& cursors = state.GetCursors();
      cursors.set_last_write_sequence(cursors.last_write_sequence() + 1);
      shortened.set_write_sequence(cursors.last_write_sequence());
    }
    ReleaseSource(state, std::move(source), remaining_bytes);
  }
  auto& origins = *shortened.mutable_origin()->mutable_merged();
  const auto is_dead = [&](const auto& origin) {
    return !succession.original_ids.contains(origin.block_id());
  };
  origins.erase(std::remove_if(origins.begin(), origins.end(), is_dead), origins.end());
  for (const proto::BlockOrigin& origin : ListOrigins(shortened)) {
    proto::ForwardRecord forward;
    forward.set_block_id(shortened.block_id());
    *forward.mutable_kept_runs() = origin.kept_runs();
    forward.set_stored_offset(origin.stored_offset());
    state.Put(MakeKey(Table::kForward, origin.block_id()), forward);
  }
  InsertBlock(state, shortened);
  if (entry.has_keys() && sources.size() == 1 && IsArchivable(shortened)) {
    entry.set_block_id(shortened.block_id());
    state.Put(MakeKey(Table::kUnarchived, shortened.write_sequence()), entry);
  }
}

}  // namespace stripeline::metadata
