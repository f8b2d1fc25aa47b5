// Read statistics, and the selection of cold blocks for archival.

#include <algorithm>
#include <cmath>
#include <set>

#include "metadata/block_copies.h"
#include "metadata/handlers.h"
#include "metadata/object_codec.h"

namespace stripeline::metadata {
namespace {

// The time constant of the decayed read rate.
constexpr double kReadRateWindowSeconds = 600;

// Write order follows the writers' clocks only roughly. So a selection does not end at the first
// block that is too recent, but after this many in a row.
constexpr int kMaxRecentRunLength = 1000;

double GetDecayedReadRate(const proto::BlockReadRecord& reads, int64_t unix_ms) {
  const Duration age = std::chrono::milliseconds(unix_ms - reads.last_read_at_unix_ms());
  return reads.read_bytes_per_second() *
         std::exp(-std::max(0.0, ToSeconds(age)) / kReadRateWindowSeconds);
}

bool IsTooRecent(const proto::SelectColdBlocksRequest& request, int64_t written_at_unix_ms) {
  return request.written_before_unix_ms() != 0 &&
         written_at_unix_ms > request.written_before_unix_ms();
}

void AddIfCold(const Reader& state, const proto::SelectColdBlocksRequest& request,
               int64_t last_report_unix_ms, const std::string& block_id,
               proto::SelectColdBlocksResponse& response) {
  proto::BlockRecord block = state.GetBlock(block_id);
  if (!request.bucket().empty() && block.bucket() != request.bucket()) return;
  if (!block.is_packed() && !block.key().starts_with(request.prefix())) return;
  // The index has the time of a packed block's first append, and the block that of its last.
  if (IsTooRecent(request, block.written_at_unix_ms())) return;
  const auto reads =
      state.GetOrDefault<proto::BlockReadRecord>(MakeKey(Table::kBlockReads, block_id));
  if (request.last_read_before_unix_ms() != 0 &&
      reads.last_read_at_unix_ms() > request.last_read_before_unix_ms()) {
    response.set_recently_read_block_count(response.recently_read_block_count() + 1);
    response.set_recently_read_bytes(response.recently_read_bytes() + block.length());
    return;
  }
  proto::ColdBlock& cold = *response.add_blocks();
  *cold.mutable_block() = std::move(block);
  cold.set_read_bytes_per_second(GetDecayedReadRate(reads, last_report_unix_ms));
}

}  // namespace

absl::StatusOr<proto::MetaAck> ReportReads(Transaction& state,
                                           const proto::ReportReadsRequest& request) {
  RETURN_IF_ERROR(CheckCount("reads", request.reads_size(), kMaxPageEntries));
  for (const auto& read : request.reads()) {
    std::string key = MakeKey(Table::kBlockReads, read.block_id());
    // Only replicated blocks have a record, so the block is examined only on its first read, or if
    // compaction has replaced it.
    if (!state.Contains(key)) {
      const std::optional<proto::BlockRecord> block = state.FindCurrentBlock(read.block_id());
      if (!block || !IsArchivable(*block)) continue;
      key = MakeKey(Table::kBlockReads, block->block_id());
    }
    auto reads = state.GetOrDefault<proto::BlockReadRecord>(key);
    reads.set_read_bytes_per_second(
        GetDecayedReadRate(reads, state.now_unix_ms()) +
        (static_cast<double>(read.read_bytes()) / kReadRateWindowSeconds));
    reads.set_last_read_at_unix_ms(state.now_unix_ms());
    state.Put(key, reads);
  }
  state.GetCursors().set_last_read_report_unix_ms(state.now_unix_ms());
  return proto::MetaAck();
}

absl::StatusOr<proto::ListPackedBlocksResponse> ListPackedBlocks(
    const Reader& state, const proto::ListPackedBlocksRequest& request) {
  proto::ListPackedBlocksResponse response;
  std::set<std::string> block_ids;
  response.set_next_page_token(
      state.ScanPage(MakeObjectKey(request.bucket(), request.prefix()), request.page_token(),
                     request.limit(), [&](std::string_view key, std::string_view value) {
                       const auto object = DecodeObject(key, value);
                       for (const proto::Extent& extent : object.extents()) {
                         if (extent.header_length() != 0) block_ids.insert(extent.block_id());
                       }
                     }));
  for (const std::string& block_id : block_ids) {
    const auto forward = state.Find<proto::ForwardRecord>(MakeKey(Table::kForward, block_id));
    response.add_block_ids(forward ? forward->block_id() : block_id);
  }
  return response;
}

absl::StatusOr<proto::SelectColdBlocksResponse> SelectColdBlocks(
    const Reader& state, const proto::SelectColdBlocksRequest& request) {
  const auto cursors = state.GetOrDefault<proto::CursorRecord>(kCursorKey);
  proto::SelectColdBlocksResponse response;
  response.set_last_write_sequence(cursors.last_write_sequence());
  response.set_next_after_write_sequence(request.after_write_sequence());
  response.set_finished(true);
  const uint64_t last_sequence = request.through_write_sequence() != 0
                                     ? request.through_write_sequence()
                                     : cursors.last_write_sequence();
  if (request.after_write_sequence() >= last_sequence) return response;

  uint32_t remaining_count = ClampPageLimit(request.limit());
  int recent_run_length = 0;
  state.store().Scan(
      MakeKey(Table::kUnarchived, request.after_write_sequence() + 1),
      MakeKey(Table::kUnarchived, last_sequence) + '\0',
      [&](std::string_view key, std::string_view value) {
        if (remaining_count-- == 0) {
          response.set_finished(false);
          return false;
        }
        response.set_next_after_write_sequence(DecodeKeyInteger<uint64_t>(key.substr(1)));
        const auto entry = ParseRecord<proto::UnarchivedRecord>(value);
        if (IsTooRecent(request, entry.written_at_unix_ms())) {
          return ++recent_run_length < kMaxRecentRunLength;
        }
        recent_run_length = 0;
        AddIfCold(state, request, cursors.last_read_report_unix_ms(), entry.block_id(), response);
        return true;
      });
  return response;
}

}  // namespace stripeline::metadata
