// Last-read times, and the selection of cold blocks for archival.

#include <algorithm>
#include <optional>
#include <set>
#include <utility>

#include "metadata/block_copies.h"
#include "metadata/block_sample.h"
#include "metadata/bucket_summary.h"
#include "metadata/handlers.h"
#include "metadata/hot_replicas.h"
#include "metadata/name_tables.h"
#include "metadata/object_codec.h"
#include "metadata/transitions.h"

namespace stripeline::metadata {
namespace {

// A stored read also covers the following quarter of the block's age, up to kMaxCoveredTime. That
// is how much longer than it should the block can count as read.
constexpr int kCoveredAgeDivisor = 4;
constexpr Duration kMaxCoveredTime = 12h;

// Write order follows the writers' clocks only roughly. So a selection does not end at the first
// block that is too recent, but after this many in a row.
constexpr int kMaxRecentRunLength = 1000;

bool IsTooRecent(const proto::SelectColdBlocksRequest& request, int64_t written_at_unix_ms) {
  return request.selects_only_by_lifecycle() ||
         (request.written_before_unix_ms() != 0 &&
          written_at_unix_ms > request.written_before_unix_ms());
}

bool IsTooRecentForRules(const proto::SelectColdBlocksRequest& request,
                         int64_t written_at_unix_ms) {
  return request.lifecycle_unix_ms() == 0 ||
         written_at_unix_ms > request.lifecycle_written_before_unix_ms();
}

int64_t GetLastReadUnixMs(const Reader& state, const proto::UnarchivedRecord& entry,
                          int64_t reads_lost_at_unix_ms) {
  const auto reads =
      state.GetOrDefault<proto::BlockReadRecord>(MakeKey(Table::kBlockReads, entry.block_id()));
  const bool may_have_lost_read = entry.written_at_unix_ms() <= reads_lost_at_unix_ms;
  return std::max(reads.last_read_at_unix_ms(), may_have_lost_read ? reads_lost_at_unix_ms : 0);
}

void StoreRead(Transaction& state, const std::string& block_id) {
  std::optional<proto::BlockRecord> block = state.FindBlock(block_id);
  if (!block || block->deleted()) {
    const auto forward = state.Find<proto::ForwardRecord>(MakeKey(Table::kForward, block_id));
    if (forward) block = state.GetBlock(forward->block_id());
  }
  if (!block || !StoresReadTimes(*block) || state.now_unix_ms() <= block->read_until_unix_ms())
    return;
  const int64_t age_ms = state.now_unix_ms() - block->written_at_unix_ms();
  block->set_read_until_unix_ms(
      state.now_unix_ms() +
      std::clamp<int64_t>(age_ms / kCoveredAgeDivisor, 0, ToMilliseconds(kMaxCoveredTime)));
  // No index depends on this field.
  state.Put(MakeKey(Table::kBlock, block->block_id()), *block);
  if (IsStriped(*block)) return;
  proto::BlockReadRecord reads;
  reads.set_last_read_at_unix_ms(block->read_until_unix_ms());
  state.Put(MakeKey(Table::kBlockReads, block->block_id()), reads);
}

bool IsRecentlyRead(const Reader& state, const proto::SelectColdBlocksRequest& request,
                    int64_t reads_lost_at_unix_ms, const proto::UnarchivedRecord& entry,
                    const proto::BlockRecord& block) {
  return request.last_read_before_unix_ms() != 0 &&
         std::max(block.read_until_unix_ms(),
                  GetLastReadUnixMs(state, entry, reads_lost_at_unix_ms)) >
             request.last_read_before_unix_ms();
}

void AddIfCold(const Reader& state, const proto::SelectColdBlocksRequest& request,
               int64_t reads_lost_at_unix_ms, const proto::UnarchivedRecord& entry,
               TransitionMatcher& transitions, proto::SelectColdBlocksResponse& response) {
  proto::BlockRecord block = state.GetBlock(entry.block_id());
  proto::ColdBlock cold;
  if (!IsTooRecentForRules(request, block.written_at_unix_ms()))
    transitions.Match(block, entry, cold);
  const bool may_be_due = cold.is_transition_due() || !cold.due_prefixes().empty();
  const PrefixMatch match = MatchBlock(block, entry, request.bucket(), request.prefix());
  // The index has the time of a packed block's first append, and the block that of its last.
  if (match == PrefixMatch::kNoKey || IsTooRecent(request, block.written_at_unix_ms())) {
    if (!may_be_due) return;
    cold.set_is_only_for_lifecycle(true);
  } else if (IsRecentlyRead(state, request, reads_lost_at_unix_ms, entry, block)) {
    if (!may_be_due) {
      response.set_recently_read_block_count(response.recently_read_block_count() + 1);
      response.set_recently_read_bytes(response.recently_read_bytes() + block.length());
      return;
    }
    cold.set_is_only_for_lifecycle(true);
  }
  cold.set_has_prefix(!request.prefix().empty() && block.is_packed() &&
                      match == PrefixMatch::kSomeKey);
  *cold.mutable_block() = std::move(block);
  *response.add_blocks() = std::move(cold);
}

}  // namespace

absl::StatusOr<proto::MetaAck> ReportReads(Transaction& state,
                                           const proto::ReportReadsRequest& request) {
  RETURN_IF_ERROR(CheckCount("reads", request.reads_size(), kMaxPageEntries));
  for (const auto& read : request.reads()) StoreRead(state, read.block_id());
  if (request.has_lost_reads()) state.GetCursors().set_reads_lost_at_unix_ms(state.now_unix_ms());
  return proto::MetaAck();
}

absl::StatusOr<proto::ListPackedBlocksResponse> ListPackedBlocks(
    const Reader& state, const proto::ListPackedBlocksRequest& request) {
  proto::ListPackedBlocksResponse response;
  response.set_owned_slots(state.EncodeOwnedSlots());
  std::set<std::string> block_ids;
  response.set_next_page_token(
      state.ScanPage(MakeObjectKey(request.bucket(), request.prefix()), request.page_token(),
                     request.limit(), [&](std::string_view key, std::string_view value) {
                       if (!OwnsName(state, key)) return;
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
  response.set_is_sample(request.sample_fraction() > 0);
  const uint64_t last_sequence = request.through_write_sequence() != 0
                                     ? request.through_write_sequence()
                                     : cursors.last_write_sequence();
  if (request.after_write_sequence() >= last_sequence) return response;

  uint32_t remaining_count = ClampPageLimit(request.limit());
  int recent_run_length = 0;
  const Table table = request.is_backlog_only() ? Table::kBacklog : Table::kUnarchived;
  TransitionMatcher transitions(state, request.lifecycle_unix_ms());
  // A sample skips from each of its runs to the next.
  std::optional<uint64_t> scan_start = request.after_write_sequence() + 1;
  const auto visit_entry = [&](std::string_view key, std::string_view value) {
    if (remaining_count-- == 0) {
      response.set_finished(false);
      return false;
    }
    response.set_next_after_write_sequence(DecodeKeyInteger<uint64_t>(key.substr(1)));
    const auto entry = ParseRecord<proto::UnarchivedRecord>(value);
    if (IsTooRecent(request, entry.written_at_unix_ms()) &&
        IsTooRecentForRules(request, entry.written_at_unix_ms())) {
      return ++recent_run_length < kMaxRecentRunLength;
    }
    recent_run_length = 0;
    if (response.is_sample() &&
        GetSampleKey(response.next_after_write_sequence()) >= request.sample_fraction()) {
      scan_start = FindNextSampleRun(response.next_after_write_sequence(),
                                     std::min(last_sequence, cursors.last_write_sequence()),
                                     request.sample_fraction());
      return false;
    }
    AddIfCold(state, request, cursors.reads_lost_at_unix_ms(), entry, transitions, response);
    return true;
  };
  while (const std::optional<uint64_t> start = std::exchange(scan_start, std::nullopt)) {
    state.store().Scan(MakeKey(table, *start), MakeKey(table, last_sequence) + '\0', visit_entry);
  }
  return response;
}

}  // namespace stripeline::metadata
