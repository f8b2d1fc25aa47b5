#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "metadata/reader.h"
#include "packing/block_origin.h"
#include "tests/simulation/world.h"

namespace stripeline::simulation {

// Checks that no delete destroys bytes that an acknowledged write needs, although the metadata goes
// back in time. It remembers the objects, shortened blocks and stripes of every history.
//
// An object is needed until it is deleted or overwritten in any history. One that the current
// metadata lacks is needed for a quarantine, within which a later backup can restore it.
//
// The last published file with a needed object's bytes must stay. Where a disk fault has hit that
// block, it is enough that they can be decoded. The pieces for that must stay too, unless the
// object is *exposed*: the metadata lacks it or has not detected its rollback, and so cannot know
// them.
class LossInvariant {
 public:
  explicit LossInvariant(World& world) : world_(world) {}

  // `after` holds a transaction's writes on top of `before`.
  void RecordTransaction(GroupId group, const metadata::Reader& before,
                         const BufferedTransaction& after);
  void RecordAcknowledgement(const std::string& etag) { objects_[etag].is_acknowledged = true; }
  // The upload that would become the object with `etag` has expired.
  void RecordExpiry(const std::string& etag) {
    objects_[etag].is_deleted |= !objects_[etag].is_acknowledged;
  }
  void RecordDiskFault(const std::string& block_id) { faulted_block_ids_.insert(block_id); }
  // `meta` has just been rolled back.
  void RecordRollback(const MetaServer& meta, bool is_detected);

  // Returns whether the metadata may list the object with `etag` although its bytes are gone.
  bool MayBeUnreadable(const std::string& etag) const;
  // Returns whether a lost entry has tombstoned `copy_id`, and no block has adopted it since.
  bool HasLostTombstone(const std::string& copy_id) const {
    return lost_tombstones_.contains(copy_id);
  }

  // Call it before `node` removes the file.
  void CheckDeletion(NodeId node, const std::string& copy_id);

 private:
  struct Object {
    std::string key;
    GroupId group = kRootGroup;
    std::vector<proto::Extent> extents;
    bool is_acknowledged = false;
    bool is_listed = false;  // By the current metadata.
    bool is_deleted = false;
    bool was_exposed = false;
    // A rollback removed it before its acknowledgement, so its gateway may have aborted the write.
    bool may_be_aborted = false;
    // The group of one of its blocks was rolled back to before that block.
    bool has_lost_block = false;
  };
  using Lengths = std::map<std::string, uint64_t>;  // By block ID.

  bool IsNeeded(const std::string& etag, const Object& object) const;
  // For RecordRollback in a schedule with moves, where any group may have the object's name.
  void UpdateMovedObject(const MetaServer& meta, const std::string& etag, Object& object) const;
  bool IsExposed(const Object& object) const {
    return !object.is_listed || undetected_groups_.contains(object.group) ||
           (world_.has_moves && object.was_exposed);
  }
  // Returns how much of each block is in the published files but `excluded_copy_id`.
  Lengths ListStoredLengths(const std::string& excluded_copy_id) const;
  // Returns `stored` with the blocks that can be decoded from it.
  Lengths AddDecodableBlocks(const Lengths& stored) const;
  bool HasDiskFault(const proto::Extent& extent) const;
  bool ContainsExtent(const proto::Extent& extent, const Lengths& lengths) const;

  World& world_;
  std::map<std::string, Object> objects_;  // By etag.
  // By original block ID, and then by the shortened block's ID.
  std::map<std::string, std::map<std::string, OriginMap>> kept_ranges_;
  std::map<std::string, Lengths> stripe_pieces_;  // By stripe ID.
  std::set<std::string> faulted_block_ids_;
  // These hold copy IDs.
  std::set<std::string> published_copies_;
  std::set<std::string> tombstones_;
  std::set<std::string> lost_tombstones_;
  std::set<GroupId> undetected_groups_;  // Those that have not detected their rollback.
};

}  // namespace stripeline::simulation
