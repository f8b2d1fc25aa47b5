#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "repair/damage_assessor.h"

namespace stripeline {

struct DamageCounts {
  struct Category {
    uint64_t block_count = 0;  // Replicated ones.
    uint64_t stripe_count = 0;
    uint64_t missing_bytes = 0;
  };

  DamageCounts& operator+=(const DamageCounts& other);

  Category degraded;
  Category without_margin;  // A part of `degraded`.
  Category unreadable;
  uint64_t draining_bytes = 0;
  // What the turns of repair have taken off the missing and the draining bytes. They only grow.
  uint64_t rebuilt_bytes = 0;
  uint64_t drained_bytes = 0;
};

// The protection groups of one metadata group that have a damaged copy, or one on an affected disk.
// It joins the scans of single nodes, so a stripe's intact pieces are never read. It counts the
// groups for `status`, and queues those that are due for repair. See journal/damage-table.md.
//
// Does no I/O. Not thread-safe. `assessor` must outlive it.
class DamageTable {
 public:
  // A pass over the table goes shard by shard, so that its caller can pause.
  static constexpr size_t kShardCount = 256;
  // Of work that restores no redundancy.
  static constexpr int8_t kLowestPriorityRank = 126;

  // One group's turn to be repaired. A lower rank is more urgent.
  struct Turn {
    int8_t rank = 0;
    bool is_stripe = false;
    RawId id;

    auto operator<=>(const Turn&) const = default;
  };

  explicit DamageTable(const DamageAssessor& assessor) : assessor_(assessor) {}

  // Records what a scan has found.
  void UpdateBlock(const BlockPlacement& block);
  // Record what a lookup has found.
  void UpdateGroup(const ProtectionGroup& group);
  void RemoveGroup(RawId id);
  // Queues a group that need not be damaged, until one of its turns succeeds.
  void RequestTurn(const Turn& turn);

  // These return the shard's number of entries.
  // Assesses the groups again that have a copy on a node whose element of `changed_nodes` is true.
  size_t ReassessShard(size_t shard_index, const std::vector<bool>& changed_nodes);
  // Forgets the blocks that have not been updated since the last such call, as deleted ones.
  size_t ExpireShard(size_t shard_index);

  // Returns the most urgent turn that may start at `now`.
  std::optional<Turn> FindNextTurn(bool allows_unreadable, TimePoint now);
  void StartTurn(const Turn& turn);
  // After a failure the group waits for a time that doubles with each further one, or until its
  // rank falls. After a success, a group that is still due waits until it is updated or reassessed.
  void FinishTurn(RawId id, bool has_succeeded, TimePoint now);
  // Ends a turn that has only waited, and queues the group again.
  void RequeueTurn(RawId id);

  const DamageCounts& counts() const { return counts_; }
  size_t size() const { return entry_count_; }
  size_t queued_count() const { return queue_.size(); }
  size_t running_count() const { return running_count_; }
  size_t requested_count() const { return requested_count_; }

 private:
  static constexpr int8_t kNoRank = kLowestPriorityRank + 1;
  enum class Phase : uint8_t { kIdle, kQueued, kRunning, kBackoff };

  struct Entry {
    int8_t GetRank() const { return assessment.is_due ? assessment.rank : requested_rank; }

    GroupPlacement placement;  // Without the intact blocks.
    Assessment assessment;
    uint16_t updated_piece_mask = 0;  // Since the last ExpireShard.
    int8_t requested_rank = kNoRank;
    Phase phase = Phase::kIdle;
    uint8_t failure_count = 0;
  };
  struct IdHash {
    size_t operator()(const RawId& id) const { return absl::HashOf(id.high, id.low); }
  };
  using Shard = absl::flat_hash_map<RawId, Entry, IdHash>;

  Shard& GetShard(RawId id) { return shards_[(id.high ^ id.low) % kShardCount]; }
  Shard::iterator FindOrAddEntry(RawId id, bool is_stripe);
  // Calls `change` with the entry, and brings its assessment, the counts and the queue up to date.
  // Erases an entry that has become empty. Other iterators stay valid.
  template <typename Change>
  void ChangeEntry(Shard::iterator position, Change change);
  void RemoveIntactBlocks(GroupPlacement& placement) const;
  void CountEntry(const Entry& entry, int64_t sign);
  void EraseIfEmpty(Shard::iterator position);

  const DamageAssessor& assessor_;
  std::array<Shard, kShardCount> shards_;
  absl::btree_set<Turn> queue_;
  absl::btree_set<std::pair<TimePoint, RawId>> retry_times_;
  DamageCounts counts_;
  size_t entry_count_ = 0;
  size_t running_count_ = 0;
  size_t requested_count_ = 0;
};

// The ID of a record, which `meta` has checked.
inline RawId GetGroupId(const ProtectionGroup& group) { return *RawId::FromBytes(group.id()); }

}  // namespace stripeline
