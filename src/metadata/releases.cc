#include "metadata/releases.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "metadata/blocks.h"
#include "metadata/deletion_rule.h"
#include "metadata/handlers.h"
#include "metadata/operations.h"
#include "metadata/release_outbox.h"

namespace stripeline::metadata {
namespace {

// These bound the size of a transaction: releasing one extent may erase a whole stripe, or rewrite
// a long list of holes.
constexpr int kMaxReleasedExtents = 256;
constexpr size_t kMaxWrittenBytes = kMiB;

std::string MakeReleaseKey(const proto::ReleaseRecord& record) {
  return record.block_ids().empty()
             ? MakeKey(Table::kRelease, record.frames(0).block_id(), record.frames(0).offset())
             : MakeKey(Table::kRelease, record.block_ids(0));
}

// Queues what the transaction has no room for.
void Release(Transaction& state, const proto::ReleaseRecord& record) {
  proto::ReleaseRecord remainder = record;
  remainder.clear_block_ids();
  remainder.clear_frames();
  const auto find_block = [&](const std::string& block_id) {
    std::optional<proto::BlockRecord> block = state.FindCurrentBlock(block_id);
    if (block && record.has_unconfirmed_since_unix_ms()) {
      MarkUnconfirmedRelease(state, record.unconfirmed_since_unix_ms(), *block);
    }
    return block;
  };
  // A block may be absent: an object that fsck reports as broken can still be deleted.
  for (const std::string& block_id : record.block_ids()) {
    if (state.written_bytes() > kMaxWrittenBytes) {
      remainder.add_block_ids(block_id);
    } else if (const auto block = find_block(block_id)) {
      ReleaseBlock(state, *block, proto::TOMBSTONE_OBJECT_DELETED);
    }
  }
  for (const proto::Extent& frame : record.frames()) {
    if (state.written_bytes() > kMaxWrittenBytes) {
      *remainder.add_frames() = frame;
    } else if (const auto block = find_block(frame.block_id())) {
      // Another group's name can point to an append that a rollback of this group has lost.
      if (!block->has_origin() && frame.offset() + frame.length() > block->length()) continue;
      ReleaseRange(state, *block, frame.offset() - frame.header_length(),
                   frame.header_length() + frame.length());
    }
  }
  if (!remainder.block_ids().empty() || !remainder.frames().empty()) {
    state.Put(MakeReleaseKey(remainder), remainder);
  }
}

std::vector<proto::ReleaseRecord> SplitExtents(const Extents& extents,
                                               std::optional<int64_t> unconfirmed_since_unix_ms) {
  std::vector<proto::ReleaseRecord> records;
  for (int index = 0; index < extents.size(); ++index) {
    if (index % kMaxReleasedExtents == 0) records.emplace_back();
    proto::ReleaseRecord& record = records.back();
    if (unconfirmed_since_unix_ms) record.set_unconfirmed_since_unix_ms(*unconfirmed_since_unix_ms);
    if (extents[index].header_length() == 0) {
      record.add_block_ids(extents[index].block_id());
    } else {
      *record.add_frames() = extents[index];
    }
  }
  return records;
}

// Passes extents to the outbox, and returns the records of those that need not wait there.
std::vector<proto::ReleaseRecord> RouteExtents(Transaction& state, const Extents& extents,
                                               std::optional<int64_t> unconfirmed_since_unix_ms) {
  const auto must_queue = [&](const auto& extent) { return MustQueueRelease(state, extent); };
  if (std::ranges::none_of(extents, must_queue)) {
    return SplitExtents(extents, unconfirmed_since_unix_ms);
  }
  Extents immediate;
  std::map<GroupId, Extents> queued;
  for (const proto::Extent& extent : extents) {
    const std::string& id = extent.block_id();
    const GroupId owner = state.IsForeign(id) ? GetOwnerGroup(id) : state.GetGroup();
    *(must_queue(extent) ? queued[owner] : immediate).Add() = extent;
  }
  for (const auto& [owner, owned_extents] : queued) {
    for (proto::ReleaseRecord& record : SplitExtents(owned_extents, unconfirmed_since_unix_ms)) {
      QueueRelease(state, owner, std::move(record));
    }
  }
  return SplitExtents(immediate, unconfirmed_since_unix_ms);
}

}  // namespace

absl::StatusOr<proto::MetaAck> ApplyReleases(Transaction& state,
                                             const proto::ApplyReleasesRequest& request) {
  RETURN_IF_ERROR(CheckCount("records", request.records_size(), kMaxPageEntries));
  for (const proto::ReleaseRecord& record : request.records()) {
    for (const std::string& block_id : record.block_ids()) {
      if (state.FindCurrentBlock(block_id)) continue;
      // Its CommitBlocks may still arrive, and would store a block that nobody releases.
      ASSIGN_OR_RETURN(proto::OperationRecord marker, LoadOperation(state, block_id));
      AbortOrphanedOperation(state, marker);
    }
    Release(state, record);
  }
  return proto::MetaAck();
}

void ReleaseExtents(Transaction& state, const Extents& extents,
                    std::optional<int64_t> unconfirmed_since_unix_ms, size_t object_count) {
  size_t record_index = 0;
  for (const proto::ReleaseRecord& record :
       RouteExtents(state, extents, unconfirmed_since_unix_ms)) {
    if (kMaxReleasedExtents * record_index++ < object_count) {
      Release(state, record);
    } else {
      state.Put(MakeReleaseKey(record), record);
    }
  }
}

void QueueUnconfirmedExtents(Transaction& state, const Extents& extents, int64_t since_unix_ms) {
  for (const proto::ReleaseRecord& record : RouteExtents(state, extents, since_unix_ms)) {
    state.Put(MakeReleaseKey(record), record);
  }
}

bool ReleaseQueuedExtents(Transaction& state) {
  const auto records = state.List<proto::ReleaseRecord>(MakeKey(Table::kRelease), 1);
  if (records.empty()) return false;
  state.Delete(MakeReleaseKey(records.front()));
  Release(state, records.front());
  return true;
}

}  // namespace stripeline::metadata
