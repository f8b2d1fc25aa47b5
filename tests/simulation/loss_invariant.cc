#include "tests/simulation/loss_invariant.h"

#include <algorithm>

#include "metadata/holes.h"
#include "metadata/name_tables.h"
#include "metadata/object_codec.h"
#include "metadata/objects.h"
#include "packing/block_origin.h"
#include "tests/simulation/gateway.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/node.h"

namespace stripeline::simulation {
namespace {

using metadata::ParseRecord;
using metadata::Table;

constexpr int kDataPieces = 10;

uint64_t GetLength(const std::map<std::string, uint64_t>& lengths, const std::string& block_id) {
  const auto entry = lengths.find(block_id);
  return entry == lengths.end() ? 0 : entry->second;
}

bool IsExtentLost(const World& world, const proto::Extent& extent) {
  const MetaServer& owner = world.GetIdOwner(extent.block_id());
  const auto block = owner.state().FindCurrentBlock(extent.block_id());
  return owner.has_rolled_back() &&
         (!block || !ContainsExtent(OriginMap::FromBlock(*block).MapFromStored(
                                        metadata::ListLiveRanges(owner.state(), *block)),
                                    extent));
}

}  // namespace

void LossInvariant::RecordTransaction(GroupId group, const metadata::Reader& before,
                                      const BufferedTransaction& after) {
  for (const auto& [key, value] : after.writes()) {
    const auto table = static_cast<Table>(key.front());
    if (value && key == kDeletesFrozenKey) {
      undetected_groups_.erase(group);
    } else if (key.starts_with(metadata::MakeObjectKey(kBucket, ""))) {
      if (!metadata::OwnsName(before, key)) continue;
      const auto object = value ? metadata::DecodeObject(key, *value) : proto::ObjectRecord();
      const std::optional<std::string> old_value = before.store().Get(key);
      const std::string old_etag = old_value ? metadata::DecodeObject(key, *old_value).etag() : "";
      if (old_value && old_etag != object.etag()) objects_[old_etag].is_deleted = true;
      if (!value) continue;
      Object& entry = objects_[object.etag()];
      entry.key = object.key();
      entry.group = group;
      entry.extents.assign(object.extents().begin(), object.extents().end());
      entry.is_listed = true;
      entry.may_be_aborted = false;
      if (world_.has_moves && world_.first_rollback_time) {
        entry.has_lost_block = std::ranges::any_of(entry.extents, [&](const auto& extent) {
          return GetOwnerGroup(extent.block_id()) != group && IsExtentLost(world_, extent);
        });
      }
    } else if (value && table == Table::kForward) {
      const auto forward = ParseRecord<proto::ForwardRecord>(*value);
      kept_ranges_[key.substr(1)][forward.block_id()] = {
          .kept = DecodeRanges(forward.kept_runs()).value(),
          .stored_offset = forward.stored_offset()};
      if (forward.stored_offset() > 0) world_.Count("block_merged");
    } else if (value && table == Table::kStripe && !before.Contains(key)) {
      const auto stripe = ParseRecord<proto::StripeRecord>(*value);
      for (const std::string& block_id : stripe.block_ids()) {
        stripe_pieces_[stripe.stripe_id()][block_id] =
            metadata::Reader(after).GetBlock(block_id).length();
      }
    } else if (value && table == Table::kCopy) {
      const auto copy = ParseRecord<proto::CopyRecord>(*value);
      const auto old_copy = before.GetOrDefault<proto::CopyRecord>(key);
      if (!copy.block_id().empty()) published_copies_.insert(copy.copy_id());
      if (copy.state() == proto::COPY_TOMBSTONED) {
        tombstones_.insert(copy.copy_id());
      } else if (old_copy.block_id().empty()) {
        tombstones_.erase(copy.copy_id());
        lost_tombstones_.erase(copy.copy_id());
      }
    }
  }
}

void LossInvariant::RecordRollback(const MetaServer& meta, bool is_detected) {
  undetected_groups_.erase(meta.group());
  if (!is_detected) undetected_groups_.insert(meta.group());
  for (const std::string& copy_id : std::set(tombstones_)) {
    if (GetOwnerGroup(copy_id) == meta.group())
      lost_tombstones_.insert(tombstones_.extract(copy_id));
  }
  for (auto& [etag, object] : objects_) {
    if (world_.has_moves) {
      UpdateMovedObject(meta, etag, object);
      continue;
    }
    if (object.group != meta.group()) continue;
    const std::string key = metadata::MakeObjectKey(kBucket, object.key);
    const std::optional<std::string> value = meta.store().Get(key);
    const auto listed = value ? metadata::DecodeObject(key, *value) : proto::ObjectRecord();
    object.is_listed = listed.etag() == etag;
    object.was_exposed |= IsExposed(object);
    if (object.is_listed) {
      // A gateway may have repeated the write with other extents, and released these.
      object.may_be_aborted |= listed.extents(0).block_id() != object.extents.at(0).block_id();
    } else {
      object.may_be_aborted |= !object.is_acknowledged;
    }
  }
}

void LossInvariant::UpdateMovedObject(const MetaServer& meta, const std::string& etag,
                                      Object& object) const {
  const auto is_listed_in = [&](const MetaServer& group) {
    const auto listed = metadata::FindObject(group.state(), kBucket, object.key);
    if (!listed || listed->etag() != etag) return false;
    // A gateway may have repeated the write with other extents, and released these.
    object.may_be_aborted |= !std::ranges::equal(
        listed->extents(), object.extents, {}, &proto::Extent::block_id, &proto::Extent::block_id);
    return true;
  };
  const auto is_in_meta = [&](const proto::Extent& extent) {
    return GetOwnerGroup(extent.block_id()) == meta.group();
  };
  const bool is_in_snapshot = is_listed_in(meta);
  object.is_listed = is_listed_in(world_.GetKeyOwner(kBucket, object.key));
  object.has_lost_block |= std::ranges::any_of(
      object.extents, [&](const proto::Extent& extent) { return IsExtentLost(world_, extent); });
  if (object.group == meta.group() || std::ranges::any_of(object.extents, is_in_meta)) {
    object.was_exposed = true;
    object.may_be_aborted |= !is_in_snapshot && !object.is_acknowledged;
  }
}

bool LossInvariant::MayBeUnreadable(const std::string& etag) const {
  const Object& object = objects_.at(etag);
  if (object.is_deleted || object.may_be_aborted || object.has_lost_block) return true;
  const Lengths lengths = AddDecodableBlocks(ListStoredLengths(""));
  return object.was_exposed &&
         std::ranges::any_of(object.extents, [&](const proto::Extent& extent) {
           return HasDiskFault(extent) && !ContainsExtent(extent, lengths);
         });
}

bool LossInvariant::IsNeeded(const std::string& etag, const Object& object) const {
  if (object.is_deleted || object.may_be_aborted) return false;
  // The purge of superseded names removes objects without deleting them.
  const auto is_still_listed = [&] {
    const auto listed =
        metadata::FindObject(world_.GetKeyOwner(kBucket, object.key).state(), kBucket, object.key);
    return listed && listed->etag() == etag;
  };
  return (world_.has_moves ? is_still_listed() : object.is_listed) ||
         world_.timeline.now() < *world_.first_rollback_time + world_.quarantine_duration;
}

LossInvariant::Lengths LossInvariant::ListStoredLengths(const std::string& excluded_copy_id) const {
  Lengths stored;
  for (const auto& node : world_.nodes) {
    for (const auto& [copy_id, file] : node->disk().files()) {
      if (file.is_corrupt || copy_id == excluded_copy_id || !published_copies_.contains(copy_id))
        continue;
      stored[file.block_id] = std::max<uint64_t>(stored[file.block_id], file.payload.size());
    }
  }
  return stored;
}

LossInvariant::Lengths LossInvariant::AddDecodableBlocks(const Lengths& stored) const {
  Lengths lengths = stored;
  for (const auto& [stripe_id, pieces] : stripe_pieces_) {
    const auto is_stored = [&](const auto& piece) {
      return GetLength(stored, piece.first) >= piece.second;
    };
    if (std::ranges::count_if(pieces, is_stored) < kDataPieces) continue;
    for (const auto& [block_id, length] : pieces) {
      lengths[block_id] = std::max(lengths[block_id], length);
    }
  }
  return lengths;
}

bool LossInvariant::HasDiskFault(const proto::Extent& extent) const {
  const auto shortened_blocks = kept_ranges_.find(extent.block_id());
  return faulted_block_ids_.contains(extent.block_id()) ||
         (shortened_blocks != kept_ranges_.end() &&
          std::ranges::any_of(shortened_blocks->second, [&](const auto& block) {
            return faulted_block_ids_.contains(block.first);
          }));
}

bool LossInvariant::ContainsExtent(const proto::Extent& extent, const Lengths& lengths) const {
  if (GetLength(lengths, extent.block_id()) >= extent.offset() + extent.length()) return true;
  const auto shortened_blocks = kept_ranges_.find(extent.block_id());
  return shortened_blocks != kept_ranges_.end() &&
         std::ranges::any_of(shortened_blocks->second, [&](const auto& block) {
           const auto offset = block.second.FindStoredOffset(extent.offset(), extent.length());
           return offset && GetLength(lengths, block.first) >= *offset + extent.length();
         });
}

// Before a rollback, Invariants::CheckDeletion is stricter.
void LossInvariant::CheckDeletion(NodeId node, const std::string& copy_id) {
  if (!world_.first_rollback_time || !world_.nodes[node]->disk().files().contains(copy_id)) return;
  const Lengths before = ListStoredLengths("");
  const Lengths after = ListStoredLengths(copy_id);
  if (before == after) return;
  const Lengths decodable_before = AddDecodableBlocks(before);
  const Lengths decodable_after = AddDecodableBlocks(after);
  for (const auto& [etag, object] : objects_) {
    if (!IsNeeded(etag, object)) continue;
    for (const proto::Extent& extent : object.extents) {
      const bool loses_file = ContainsExtent(extent, before) && !ContainsExtent(extent, after);
      const bool loses_stripe =
          ContainsExtent(extent, decodable_before) && !ContainsExtent(extent, decodable_after);
      const bool is_violation =
          HasDiskFault(extent)
              ? loses_stripe && (loses_file || !(IsExposed(object) || HasLostTombstone(copy_id)))
              : loses_file;
      if (!is_violation) continue;
      world_.Fail(absl::StrCat("destroyed an acknowledged write: key=", object.key, " is_listed=",
                               object.is_listed, " block_id=", EncodeHex(extent.block_id()),
                               " copy_id=", EncodeHex(copy_id), " node_id=", node));
    }
  }
}

}  // namespace stripeline::simulation
