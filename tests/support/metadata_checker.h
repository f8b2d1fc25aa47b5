#pragma once

// Checks that every index, queue and counter of a metadata store follows from its primary records,
// by recomputing them from scratch.

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "metadata/block_copies.h"
#include "metadata/compaction_index.h"
#include "metadata/copy_digest.h"
#include "metadata/holes.h"
#include "metadata/object_codec.h"
#include "metadata/reader.h"
#include "packing/block_origin.h"
#include "proto/buckets.pb.h"

namespace stripeline::metadata {

// Returns the extents of the objects, parts and retained objects in a store.
inline std::vector<proto::Extent> ListNamedExtents(const Reader& state) {
  std::vector<proto::Extent> extents;
  const auto add_extents = [&](const auto& record) {
    extents.insert(extents.end(), record.extents().begin(), record.extents().end());
  };
  state.store().ScanPrefix(MakeKey(Table::kObject), [&](auto key, std::string_view value) {
    add_extents(DecodeObject(key, value));
    return true;
  });
  for (const auto& part : state.List<proto::PartRecord>(MakeKey(Table::kPart))) add_extents(part);
  for (const auto& retained :
       state.List<proto::RetainedObjectRecord>(MakeKey(Table::kRetainedObject))) {
    add_extents(retained.object());
  }
  return extents;
}

// The groups whose names may use the blocks of a store. No slot or release may be on its way.
struct OtherGroups {
  std::vector<const KeyValueReader*> stores;  // It may include that store.
  bool allows_unused_bytes = false;
};

class ConsistencyChecker {
 public:
  explicit ConsistencyChecker(const KeyValueReader& store, OtherGroups others = {})
      : state_(store), others_(std::move(others)) {}

  // Returns the first inconsistency, or an empty string.
  std::string FindInconsistency() {
    CheckOwners();
    for (const auto& block : state_.List<proto::BlockRecord>(MakeKey(Table::kBlock))) {
      CheckBlock(block);
    }
    for (const auto& stripe : state_.List<proto::StripeRecord>(MakeKey(Table::kStripe))) {
      CheckStripe(stripe);
    }
    for (const auto& copy : state_.List<proto::CopyRecord>(MakeKey(Table::kCopy))) CheckCopy(copy);
    Expect(owned_ranges_.empty(), "an object refers to a block that is absent or deleted");
    Expect(unindexed_copies_.empty(), "a block's copy is not in the copy index");
    for (const Table table :
         {Table::kUnarchived, Table::kBacklog, Table::kDamaged, Table::kTombstone,
          Table::kSparseStripe, Table::kSparseBlock, Table::kTailBlock, Table::kForward,
          Table::kHoles, Table::kHotBlock}) {
      const std::string prefix = MakeKey(table);
      const auto keys = state_.ListKeys(prefix, GetPrefixEnd(prefix), SIZE_MAX);
      Expect(std::set(keys.begin(), keys.end()) == expected_keys_[table],
             "wrong entries in table " + prefix);
    }
    if (HasCompactionIndex(state_)) CheckCompactionIndex();
    CheckDigests();
    CheckPins();
    CheckCounters();
    return inconsistency_;
  }

 private:
  void Expect(bool condition, std::string_view inconsistency) {
    if (!condition && inconsistency_.empty()) inconsistency_ = inconsistency;
  }

  template <typename... Parts>
  void ExpectKey(Table table, const Parts&... parts) {
    expected_keys_[table].insert(MakeKey(table, parts...));
  }

  void AddOwner(const proto::Extent& extent) {
    owned_ranges_[extent.block_id()].emplace(extent.offset() - extent.header_length(),
                                             extent.offset() + extent.length());
  }

  // Every byte of a data block has one owner or counts as deleted.
  void CheckOwnedBytes(const proto::BlockRecord& block) {
    uint64_t live_bytes = 0;
    for (const proto::BlockOrigin& origin : ListOrigins(block)) {
      ByteRanges owned;
      for (const auto& [begin, end] : owned_ranges_[origin.block_id()]) {
        Expect(owned.empty() || begin >= owned.back().end, "a block's byte has two owners");
        AppendRange(owned, {.begin = begin, .end = end});
      }
      owned_ranges_.erase(origin.block_id());
      const auto current =
          state_.FindCurrentBlock(origin.block_id()).value_or(proto::BlockRecord());
      Expect(current.block_id() == block.block_id(), "extents are forwarded to another block");
      const ByteRanges live =
          OriginMap::FromBlock(current).MapFromStored(ListLiveRanges(state_, block));
      Expect(others_.allows_unused_bytes
                 ? SumLengths(MapToShortened(live, owned)) == SumLengths(owned)
                 : owned == live,
             "a block's holes are not its bytes without an owner");
      live_bytes += SumLengths(live);
      if (block.has_origin()) ExpectKey(Table::kForward, origin.block_id());
    }
    Expect(live_bytes > 0, "a block has no owner");
    Expect(live_bytes + block.deleted_bytes() == GetDataLength(block),
           "a block's length is not its owned and its deleted bytes");
    const std::string prefix = MakeKey(Table::kHoles, block.block_id());
    for (const std::string& key : state_.ListKeys(prefix, GetPrefixEnd(prefix), SIZE_MAX)) {
      expected_keys_[Table::kHoles].insert(key);
    }
  }

  void Count(const char* counter, uint64_t amount) {
    counters_[counter] += static_cast<int64_t>(amount);
  }

  void CheckOwners() {
    const std::string counted_end_key =
        state_.GetOrDefault<proto::CursorRecord>(kCursorKey).counted_objects_end_key();
    std::map<std::string, std::pair<int64_t, int64_t>> uncounted_usage;
    state_.store().ScanPrefix(MakeKey(Table::kObject), [&](auto key, std::string_view value) {
      const proto::ObjectRecord object = DecodeObject(key, value);
      Count("object_count", 1);
      Count("object_bytes", object.size());
      if (key < counted_end_key) {
        auto& [count, bytes] =
            uncounted_usage[std::string(key.substr(1, key.find(kSeparator) - 1))];
        count += 1;
        bytes += static_cast<int64_t>(object.size());
      }
      return true;
    });
    state_.store().ScanPrefix(MakeKey(Table::kBucketUsage), [&](auto key, std::string_view value) {
      const auto shard = ParseRecord<proto::BucketUsage>(value);
      auto& [count, bytes] = uncounted_usage[std::string(key.substr(1, key.find(kSeparator) - 1))];
      count -= shard.object_count();
      bytes -= shard.object_bytes();
      return true;
    });
    for (const auto& [bucket, usage] : uncounted_usage) {
      Expect(usage.first == 0 && usage.second == 0, "wrong usage of bucket " + bucket);
    }
    for (const auto& retained :
         state_.List<proto::RetainedObjectRecord>(MakeKey(Table::kRetainedObject))) {
      Count("retained_object_count", 1);
      Count("retained_object_bytes", retained.object().size());
    }
    std::set<const KeyValueReader*> stores(others_.stores.begin(), others_.stores.end());
    stores.insert(&state_.store());
    for (const KeyValueReader* store : stores) {
      for (const proto::Extent& extent : ListNamedExtents(Reader(*store))) {
        if (stores.size() == 1 || GetOwnerGroup(extent.block_id()) == state_.GetGroup()) {
          AddOwner(extent);
        }
      }
    }
    for (const auto& release : state_.List<proto::ReleaseRecord>(MakeKey(Table::kRelease))) {
      for (const std::string& block_id : release.block_ids()) {
        owned_ranges_[block_id].emplace(
            0, GetDataLength(state_.FindCurrentBlock(block_id).value_or(proto::BlockRecord())));
      }
      for (const proto::Extent& frame : release.frames()) AddOwner(frame);
    }
  }

  void CountRackSharing(const proto::BlockRecord& block) {
    std::map<std::string, int> copy_counts;
    int max_copy_count = 0;
    for (const proto::BlockCopy& copy : block.copies()) {
      if (copy.state() != proto::COPY_LIVE) continue;
      const std::string rack = state_.GetNode(copy.node_id())->declaration().rack_name();
      max_copy_count = std::max(max_copy_count, ++copy_counts[rack]);
    }
    if (max_copy_count == 2) Count("two_in_rack_block_count", 1);
    if (max_copy_count > 2) Count("three_in_rack_block_count", 1);
  }

  // A block without deleted bytes has a delete time if it may end with an uncommitted append.
  static bool HasTailTime(const proto::BlockRecord& block) {
    return GetDeletedBytes(block) == 0 && block.first_deleted_at_unix_ms() != 0;
  }

  void CheckBlock(const proto::BlockRecord& block) {
    Expect(!HasTailTime(block) || (block.is_packed() && !block.is_open() && !block.has_origin()),
           "a block has a delete time, but no deleted bytes and no possible uncommitted append");
    const bool is_parity = block.piece_index() >= 10;
    if (!is_parity && !block.deleted()) CheckOwnedBytes(block);
    Expect(!block.is_open() ||
               (IsArchivable(block) && CountBlockCopies(block, proto::COPY_LIVE) == 3 &&
                state_.Contains(MakeKey(Table::kOperation, block.block_id()))),
           "an open block is archived, degraded or never to be sealed");
    if (block.stripe_id().empty()) {
      if (block.deleted()) {
        Expect(state_.Contains(MakeKey(Table::kPin, block.block_id())),
               "a deleted block is neither in a stripe nor pinned");
      } else {
        ExpectKey(Table::kUnarchived, block.write_sequence());
        if (block.deleted_bytes() > 0 && !block.is_open())
          ExpectKey(Table::kSparseBlock, block.block_id());
        if (block.is_infrequent_access() && !block.is_open()) {
          ExpectKey(Table::kBacklog, block.write_sequence());
          Count("backlog_block_count", 1);
          Count("backlog_bytes", block.length());
        }
        if (HasTailTime(block)) ExpectKey(Table::kTailBlock, block.block_id());
      }
      if (block.copies_size() < 3) ExpectKey(Table::kDamaged, block.block_id());
      Count("replicated_block_count", 1);
      Count("replicated_bytes", block.length());
      CountRackSharing(block);
    } else {
      const auto stripe = state_.FindStripe(block.stripe_id());
      Expect(stripe && stripe->block_ids(static_cast<int>(block.piece_index())) == block.block_id(),
             "a piece is not in its stripe");
      if (FindLiveCopy(block) == nullptr) ExpectKey(Table::kDamaged, block.block_id());
      Count(is_parity ? "parity_bytes" : "archived_bytes", block.length());
      Count("deleted_archived_bytes", GetDeletedBytes(block));
    }
    for (const proto::BlockCopy& copy : block.copies()) {
      unindexed_copies_[{copy.node_id(), copy.copy_id()}] = {block.block_id(), copy.state()};
      if (!copy.job_id().empty()) ++unreclaimed_counts_[copy.job_id()];
      if (copy.is_hot()) {
        Expect(copy.state() == proto::COPY_SPARE && !block.deleted(), "a hot replica is unused");
        ExpectKey(Table::kHotBlock, block.block_id());
        Count("hot_copy_count", 1);
        Count("hot_copy_bytes", block.length());
      } else if (copy.state() == proto::COPY_SPARE) {
        Count("spare_copy_count", 1);
        Count("spare_copy_bytes", block.length());
        Expect(state_.Contains(MakeKey(Table::kSpareStripe, block.stripe_id())),
               "a spare is not in the reclaim queue");
      }
    }
  }

  void CheckStripe(const proto::StripeRecord& stripe) {
    Count("stripe_count", 1);
    std::set<int64_t> tail_times;
    uint64_t deleted_bytes = 0;
    for (const std::string& block_id : stripe.block_ids()) {
      const auto piece = state_.FindBlock(block_id);
      Expect(piece && piece->stripe_id() == stripe.stripe_id(), "a stripe lacks a piece");
      if (piece) deleted_bytes += GetDeletedBytes(*piece);
      if (piece && HasTailTime(*piece)) tail_times.insert(piece->first_deleted_at_unix_ms());
    }
    Expect(deleted_bytes == stripe.deleted_bytes(), "wrong deleted_bytes");
    const int64_t first_tail_time = tail_times.empty() ? 0 : *tail_times.begin();
    Expect(deleted_bytes > 0 || stripe.first_deleted_at_unix_ms() == first_tail_time,
           "a stripe without deleted bytes does not have the earliest delete time of its blocks");
    if (deleted_bytes > 0 || !tail_times.empty())
      ExpectKey(Table::kSparseStripe, stripe.stripe_id());
  }

  void CheckCompactionIndex() {
    std::set<std::string> expected;
    const auto add_keys = [&](const auto& record) {
      std::ranges::move(ListCompactionKeys(record), std::inserter(expected, expected.end()));
    };
    std::ranges::for_each(state_.List<proto::BlockRecord>(MakeKey(Table::kBlock)), add_keys);
    for (const auto& stripe : state_.List<proto::StripeRecord>(MakeKey(Table::kStripe))) {
      add_keys(stripe);
      uint32_t count = 0;
      uint64_t bytes = 0;
      for (const std::string& block_id : stripe.block_ids()) {
        if (const auto piece = state_.FindBlock(block_id);
            piece && piece->deleted() && !piece->is_packed()) {
          ++count;
          bytes += piece->length();
        }
      }
      Expect(count == stripe.deleted_block_count() && bytes == stripe.deleted_block_bytes(),
             "wrong deleted_block_count or deleted_block_bytes");
    }
    const std::string prefix = MakeKey(Table::kCompactionIndex);
    Expect(std::ranges::equal(state_.ListKeys(prefix, GetPrefixEnd(prefix), SIZE_MAX), expected),
           "wrong entries in the compaction index");
  }

  void CheckCopy(const proto::CopyRecord& copy) {
    if (copy.state() == proto::COPY_PENDING) {
      Count("pending_copy_count", 1);
      const auto operation = state_.GetOrDefault<proto::OperationRecord>(
          MakeKey(Table::kOperation, copy.operation_id()));
      Expect(operation.state() == proto::OPERATION_OPEN, "a pending copy's operation is not open");
      return;
    }
    if (copy.state() == proto::COPY_TOMBSTONED) {
      Count("tombstoned_copy_count", 1);
      Count("tombstoned_copy_bytes", copy.length());
      ExpectKey(Table::kTombstone, copy.node_id(), copy.copy_id());
      if (!copy.job_id().empty()) ++unreclaimed_counts_[copy.job_id()];
      return;
    }
    const auto entry = unindexed_copies_.extract({copy.node_id(), copy.copy_id()});
    Expect(entry && entry.mapped() == std::pair(copy.block_id(), copy.state()),
           "the copy index disagrees with a block");
    if (copy.state() == proto::COPY_LIVE) {
      const auto block = state_.FindBlock(copy.block_id());
      Count("live_copy_bytes", block && block->is_open() ? block->length() : copy.length());
    } else if (copy.state() != proto::COPY_SPARE) {
      Count("damaged_copy_count", 1);
      ExpectKey(Table::kDamaged, copy.block_id());
    }
  }

  // Only for the entries of the copy index that the migration has passed.
  void CheckDigests() {
    const auto migration = state_.GetOrDefault<proto::CursorRecord>(kCursorKey).copy_digests();
    std::map<std::string, proto::CopyDigest> digests;
    state_.store().ScanPrefix(MakeKey(Table::kCopy), [&](auto key, std::string_view value) {
      if (!migration.is_finished() && key >= migration.end_key()) return false;
      const auto copy = ParseRecord<proto::CopyRecord>(value);
      if (!BelongsToBlock(copy)) return true;
      const auto block = state_.FindBlock(copy.block_id()).value_or(proto::BlockRecord());
      Expect(
          copy.is_open() == block.is_open() && (copy.is_open() || copy.length() == block.length()),
          "the copy index has a stale length");
      if (copy.state() == proto::COPY_DAMAGED) return true;
      AddToDigest(digests[MakeKey(Table::kCopyDigest, copy.node_id(), copy.copy_id().substr(0, 1))],
                  *CopyId::FromBytes(copy.copy_id()), copy.disk_index(),
                  block.is_open() ? kUnknownFileLength : block.length() + block.manifest_length());
      return true;
    });
    state_.store().ScanPrefix(MakeKey(Table::kCopyDigest), [&](auto key, std::string_view value) {
      const auto expected = digests.extract(std::string(key));
      Expect(expected && expected.mapped().SerializeAsString() == value, "a digest is wrong");
      return true;
    });
    Expect(digests.empty(), "a digest is absent");
  }

  void CheckPins() {
    state_.store().ScanPrefix(MakeKey(Table::kPin), [&](auto key, std::string_view attempt_id) {
      const auto attempt =
          state_.GetOrDefault<proto::OperationRecord>(MakeKey(Table::kOperation, attempt_id));
      Expect(attempt.state() == proto::OPERATION_OPEN &&
                 std::ranges::count(attempt.pinned_block_ids(), GetTrailingId(key)) > 0,
             "a pin has no open attempt");
      return true;
    });
  }

  void CheckCounters() {
    const auto space = state_.GetSpace();
    for (int index = 0; index < proto::SpaceCounters::descriptor()->field_count(); ++index) {
      const auto* field = proto::SpaceCounters::descriptor()->field(index);
      Expect(
          proto::SpaceCounters::GetReflection()->GetInt64(space, field) == counters_[field->name()],
          "wrong " + field->name());
    }
    const std::string jobs = MakeKey(Table::kJob);
    for (const std::string& key : state_.ListKeys(jobs, GetPrefixEnd(jobs), SIZE_MAX)) {
      const std::string job_id = GetTrailingId(key);
      const auto counters = state_.Get<proto::JobCounters>(MakeKey(Table::kJobCounters, job_id));
      Expect(counters.unreclaimed_copy_count() == unreclaimed_counts_[job_id],
             "wrong unreclaimed_copy_count");
    }
  }

  Reader state_;
  OtherGroups others_;
  std::string inconsistency_;
  // Begin and end offsets, by block ID.
  std::map<std::string, std::multiset<std::pair<uint64_t, uint64_t>>> owned_ranges_;
  // The block and state of each copy, by node and copy ID.
  std::map<std::pair<NodeId, std::string>, std::pair<std::string, proto::CopyState>>
      unindexed_copies_;
  std::map<Table, std::set<std::string>> expected_keys_;
  std::map<std::string, int64_t> counters_;
  std::map<std::string, uint64_t> unreclaimed_counts_;
};

}  // namespace stripeline::metadata
