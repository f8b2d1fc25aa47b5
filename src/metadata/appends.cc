// The group commit of appends to packed blocks, and their sealing.

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/version.h"
#include "metadata/block_copies.h"
#include "metadata/blocks.h"
#include "metadata/bucket_summary.h"
#include "metadata/copy_holder.h"
#include "metadata/deletion_rule.h"
#include "metadata/handlers.h"
#include "metadata/key_summary.h"
#include "metadata/limits.h"
#include "metadata/objects.h"
#include "metadata/operations.h"
#include "metadata/writes.h"

namespace stripeline::metadata {
namespace {

// A group starts no write beyond this, so the largest write always fits in its transaction.
constexpr size_t kWriteBudgetBytes = 512 * kKiB;

// The bytes that an applied append has added, and the published frames among them.
struct AppendedRange {
  const proto::BlockAppend* append = nullptr;
  uint64_t write_sequence = 0;                             // Of the block.
  std::vector<std::pair<uint64_t, uint64_t>> used_ranges;  // Begin and end offsets.
  std::vector<const proto::CommitWriteRequest*> writes;
};
using AppendedRanges = std::map<std::string_view, AppendedRange>;  // By block ID.

absl::Status CheckHolders(Transaction& state, const proto::WrittenBlock& block) {
  for (const proto::SyncedCopy& copy : block.copies()) {
    ASSIGN_OR_RETURN(const proto::NodeRecord* node, state.GetCachedNode(copy.node_id()));
    RETURN_IF_ERROR(state.ConfirmNodeError(CheckCopyHolder(*node, GetCopyHolder(copy))));
    RETURN_IF_ERROR(state.ConfirmNodeError(
        CheckHolderIsServing(state.environment().get_node_status(copy.node_id()), copy)));
  }
  return absl::OkStatus();
}

bool CreateBlock(Transaction& state, AppendedRange& range) {
  const proto::BlockAppend& append = *range.append;
  const proto::WrittenBlock& written = append.block();
  if (!CheckWrittenBlock(state, written.block_id(), written).ok()) return false;
  proto::BlockRecord block =
      MakeDataBlock(state, written, append.bucket(), append.is_infrequent_access());
  block.set_is_packed(true);
  block.set_is_open(true);
  InsertBlock(state, block);
  range.write_sequence = block.write_sequence();
  auto write = state.Get<proto::OperationRecord>(MakeKey(Table::kOperation, block.block_id()));
  FinishOperation(state, write, proto::OPERATION_COMMITTED);
  return true;
}

// Any change of a block's copies seals it, so an open block has the three that it started with.
bool ExtendBlock(Transaction& state, AppendedRange& range) {
  const proto::BlockAppend& append = *range.append;
  const proto::WrittenBlock& written = append.block();
  const std::optional<proto::BlockRecord> block = state.FindBlock(written.block_id());
  if (!block || !block->is_open() || block->length() != append.previous_length()) return false;
  const auto is_synced = [&](const proto::BlockCopy& copy, const proto::SyncedCopy& synced) {
    return copy.copy_id() == synced.copy_id() && copy.node_id() == synced.node_id();
  };
  if (!std::ranges::equal(block->copies(), written.copies(), is_synced)) return false;
  proto::BlockRecord after = *block;
  SetBlockContents(state, written, after);
  GrowBlock(state, *block, after);
  range.write_sequence = block->write_sequence();
  return true;
}

// Why a gateway's packed block takes no more appends.
enum class SealCause : uint8_t {
  kClosed,             // The gateway has seen every append committed.
  kAbandoned,          // The files may hold an append that was not committed.
  kFirstAppendFailed,  // As kAbandoned, and no append was acknowledged.
};

// The gateway has acknowledged at most `acknowledged_length` bytes. A rollback may have lost some.
absl::Status SealOrAbort(Transaction& state, const std::string& block_id, SealCause cause,
                         uint64_t acknowledged_length) {
  ASSIGN_OR_RETURN(proto::OperationRecord write, LoadOperation(state, block_id));
  const std::optional<proto::BlockRecord> block = SealBlock(state, block_id);
  if (block) ConfirmBlock(state, write, *block, acknowledged_length);
  if (!block) {
    if (write.archiver_epoch() != 0) return absl::OkStatus();
    if (cause == SealCause::kFirstAppendFailed) {
      FinishOperation(state, write, proto::OPERATION_ABORTED);
    } else {
      AbortOrphanedOperation(state, write);
    }
  } else if (cause != SealCause::kClosed || MayHaveLostEntries(state, write)) {
    MarkUncommittedTail(state, write);
  } else if (IsFinished(write)) {
    write.set_is_block_closed(true);
    state.Put(MakeKey(Table::kOperation, block_id), write);
  }
  return absl::OkStatus();
}

bool IsAppended(const AppendedRanges& ranges, const std::string& bucket,
                const proto::Extent& frame) {
  const auto range = ranges.find(frame.block_id());
  if (range == ranges.end()) return false;
  const proto::BlockAppend& append = *range->second.append;
  return (append.bucket().empty() || append.bucket() == bucket) && frame.header_length() > 0 &&
         frame.offset() >= append.previous_length() + frame.header_length() &&
         frame.offset() < append.block().length() &&
         frame.length() <= append.block().length() - frame.offset();
}

proto::CommitAppendsResponse::WriteResult RunWrite(Transaction& state,
                                                   const proto::CommitWriteRequest& write,
                                                   AppendedRanges& ranges, Extents& released) {
  proto::CommitAppendsResponse::WriteResult result;
  const auto is_appended = [&](const auto& frame) {
    return IsAppended(ranges, write.bucket(), frame);
  };
  if (!std::ranges::all_of(write.frames(), is_appended)) return result;
  auto change = PublishWrite(state, write, released);
  if (!change.ok()) {
    result.set_error_code(static_cast<int>(change.status().code()));
    result.set_error_message(std::string(change.status().message()));
    return result;
  }
  *result.mutable_change() = *std::move(change);
  if (result.change().outcome() != proto::OBJECT_OK) return result;
  for (const proto::Extent& frame : write.frames()) {
    AppendedRange& range = ranges.at(frame.block_id());
    range.writes.push_back(&write);
    range.used_ranges.emplace_back(frame.offset() - frame.header_length(),
                                   frame.offset() + frame.length());
  }
  return result;
}

// A summary must cover every append, so it starts only once no older version can be the writer.
void SummarizeKeys(Transaction& state, const AppendedRange& range) {
  const std::string key = MakeKey(Table::kUnarchived, range.write_sequence);
  auto entry = state.Get<proto::UnarchivedRecord>(key);
  bool is_changed = !entry.has_keys();
  if (is_changed && (range.append->previous_length() > 0 ||
                     state.GetOrDefault<proto::ClusterRecord>(kClusterKey).format_version() <=
                         kPreviousProtocolVersion)) {
    return;
  }
  proto::KeySummary& summary = *entry.mutable_keys();
  for (const proto::CommitWriteRequest* write : range.writes) {
    is_changed |= range.append->bucket().empty()
                      ? AddBucketKey(write->bucket(), write->key(), summary)
                      : AddKey(write->key(), summary);
  }
  if (is_changed) state.Put(key, entry);
}

absl::Status ReleaseUnusedBytes(Transaction& state, AppendedRange& range) {
  const proto::WrittenBlock& written = range.append->block();
  std::ranges::sort(range.used_ranges);
  range.used_ranges.emplace_back(written.length(), written.length());
  uint64_t offset = range.append->previous_length();
  for (const auto& [begin, end] : range.used_ranges) {
    if (begin < offset) {
      return absl::InvalidArgumentError(absl::StrCat(
          "frames overlap: block_id=", EncodeHex(written.block_id()), " offset=", begin));
    }
    if (begin > offset) {
      ReleaseRange(state, state.GetBlock(written.block_id()), offset, begin - offset);
    }
    offset = end;
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<proto::CommitAppendsResponse> CommitAppends(
    Transaction& state, const proto::CommitAppendsRequest& request) {
  RETURN_IF_ERROR(CheckCount("appends", request.appends_size(), kMaxGroupCommitCount));
  RETURN_IF_ERROR(CheckCount("writes", request.writes_size(), kMaxGroupCommitCount));
  RETURN_IF_ERROR(
      CheckCount("sealed_block_ids", request.sealed_block_ids_size(), kMaxGroupCommitCount));
  RETURN_IF_ERROR(CheckCount("abandoned_block_ids", request.abandoned_block_ids_size(),
                             request.sealed_block_ids_size()));
  state.SpreadSpaceCounters();
  proto::CommitAppendsResponse response;
  AppendedRanges ranges;
  for (const proto::BlockAppend& append : request.appends()) {
    const std::string& block_id = append.block().block_id();
    if (ranges.contains(block_id) || append.block().length() <= append.previous_length()) {
      return absl::InvalidArgumentError(
          absl::StrCat("the append to block_id=", EncodeHex(block_id), " is empty or repeated"));
    }
    absl::Status holder_status = CheckHolders(state, append.block());
    // The client repeats the transaction.
    if (absl::IsUnavailable(holder_status)) return holder_status;
    AppendedRange range{.append = &append};
    if (holder_status.ok() &&
        (append.previous_length() == 0 ? CreateBlock(state, range) : ExtendBlock(state, range))) {
      ranges[block_id] = std::move(range);
    } else {
      response.add_refused_block_ids(block_id);
      ConfirmErasedBlockLength(state, append);
      RETURN_IF_ERROR(SealOrAbort(
          state, block_id,
          append.previous_length() == 0 ? SealCause::kFirstAppendFailed : SealCause::kAbandoned,
          append.previous_length()));
    }
  }
  Extents released;
  const size_t max_written_bytes = state.written_bytes() + kWriteBudgetBytes;
  for (const proto::CommitWriteRequest& write : request.writes()) {
    auto& result = *response.add_results();
    // An empty result makes the gateway repeat the write in a later group.
    if (state.IsOverObjectBudget() || state.written_bytes() > max_written_bytes) continue;
    // It must not hold up the other writes.
    if (state.is_root_unreachable() && !state.Contains(MakeKey(Table::kBucket, write.bucket()))) {
      result.set_error_code(static_cast<int>(absl::StatusCode::kUnavailable));
      result.set_error_message(
          "the bucket is unknown, and the root metadata group does not answer");
      continue;
    }
    result = RunWrite(state, write, ranges, released);
    if (result.error_code() == static_cast<int>(absl::StatusCode::kUnavailable)) {
      return absl::UnavailableError(result.error_message());
    }
  }
  for (const auto& [block_id, range] : ranges) SummarizeKeys(state, range);
  for (auto& [block_id, range] : ranges) RETURN_IF_ERROR(ReleaseUnusedBytes(state, range));
  ReleaseExtents(state, released);
  for (int index = 0; index < request.sealed_block_ids_size(); ++index) {
    const std::string& block_id = request.sealed_block_ids(index);
    const bool has_length = index < request.sealed_lengths_size();
    const uint64_t length = has_length ? request.sealed_lengths(index) : 0;
    const bool is_abandoned = std::ranges::count(request.abandoned_block_ids(), block_id) > 0;
    SealCause cause = is_abandoned ? SealCause::kAbandoned : SealCause::kClosed;
    if (is_abandoned && has_length && length == 0) cause = SealCause::kFirstAppendFailed;
    RETURN_IF_ERROR(SealOrAbort(state, block_id, cause, length));
  }
  return response;
}

absl::StatusOr<proto::LookupBlocksResponse> SealBlocks(Transaction& state,
                                                       const proto::SealBlocksRequest& request) {
  RETURN_IF_ERROR(CheckCount("block_ids", request.block_ids_size(), kMaxGroupCommitCount));
  proto::LookupBlocksResponse response;
  for (const std::string& block_id : request.block_ids()) {
    if (auto block = SealBlock(state, block_id)) *response.add_blocks() = *std::move(block);
  }
  return response;
}

}  // namespace stripeline::metadata
