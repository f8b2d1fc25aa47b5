#include "repair/damage_table.h"

#include <algorithm>

#include "base/saturating.h"

namespace stripeline {
namespace {

constexpr Duration kMinBackoff = 1s;
constexpr Duration kMaxBackoff = 30s;
constexpr uint8_t kMaxCountedFailureCount = 6;

void AddCategory(const DamageCounts::Category& addend, DamageCounts::Category& sum) {
  sum.block_count += addend.block_count;
  sum.stripe_count += addend.stripe_count;
  sum.missing_bytes += addend.missing_bytes;
}

uint16_t GetPieceBit(const CopyPlacement& copy) { return 1U << copy.piece_index; }

void RemovePieces(uint16_t piece_mask, GroupPlacement& placement) {
  const auto removed = std::ranges::remove_if(
      placement.copies, [&](const auto& copy) { return (piece_mask & GetPieceBit(copy)) != 0; });
  placement.copies.erase(removed.begin(), removed.end());
}

}  // namespace

DamageCounts& DamageCounts::operator+=(const DamageCounts& other) {
  AddCategory(other.degraded, degraded);
  AddCategory(other.without_margin, without_margin);
  AddCategory(other.unreadable, unreadable);
  draining_bytes += other.draining_bytes;
  rebuilt_bytes += other.rebuilt_bytes;
  drained_bytes += other.drained_bytes;
  return *this;
}

template <typename Change>
void DamageTable::ChangeEntry(Shard::iterator position, Change change) {
  auto& [id, entry] = *position;
  const Turn old_turn{.rank = entry.GetRank(), .is_stripe = entry.placement.is_stripe, .id = id};
  const bool was_queued = entry.phase == Phase::kQueued;
  CountEntry(entry, -1);
  change(entry);
  RemoveIntactBlocks(entry.placement);
  entry.assessment =
      entry.placement.copies.empty() ? Assessment() : assessor_.Assess(entry.placement);
  CountEntry(entry, 1);

  Turn turn = old_turn;
  turn.rank = entry.GetRank();
  if (was_queued && turn != old_turn) queue_.erase(old_turn);
  const bool stays_in_backoff =
      entry.phase == Phase::kBackoff && turn.rank >= old_turn.rank && turn.rank != kNoRank;
  if (entry.phase == Phase::kRunning || stays_in_backoff) return;
  entry.phase = turn.rank == kNoRank ? Phase::kIdle : Phase::kQueued;
  if (entry.phase == Phase::kQueued && (!was_queued || turn != old_turn)) queue_.insert(turn);
  EraseIfEmpty(position);
}

void DamageTable::UpdateBlock(const BlockPlacement& block) {
  ChangeEntry(FindOrAddEntry(block.protection_group_id, block.is_piece), [&](Entry& entry) {
    GroupPlacement& placement = entry.placement;
    RemovePieces(GetPieceBit(block.copies.front()), placement);
    placement.copies.insert(placement.copies.end(), block.copies.begin(), block.copies.end());
    placement.awaits_pieces = block.stripe_has_spares;
    entry.updated_piece_mask |= GetPieceBit(block.copies.front());
  });
}

void DamageTable::UpdateGroup(const ProtectionGroup& group) {
  const DamageCounts before = counts_;
  ChangeEntry(FindOrAddEntry(GetGroupId(group), group.stripe.has_value()), [&](Entry& entry) {
    entry.placement = GroupPlacement::FromGroup(group);
    RemoveIntactBlocks(entry.placement);
    entry.placement.copies.shrink_to_fit();
    entry.updated_piece_mask = UINT16_MAX;
  });
  counts_.rebuilt_bytes +=
      SubtractSaturating(before.degraded.missing_bytes + before.unreadable.missing_bytes,
                         counts_.degraded.missing_bytes + counts_.unreadable.missing_bytes);
  counts_.drained_bytes += SubtractSaturating(before.draining_bytes, counts_.draining_bytes);
}

void DamageTable::RemoveGroup(RawId id) {
  if (const auto position = GetShard(id).find(id); position != GetShard(id).end()) {
    ChangeEntry(position, [](Entry& entry) { entry.placement.copies.clear(); });
  }
}

void DamageTable::RequestTurn(const Turn& turn) {
  ChangeEntry(FindOrAddEntry(turn.id, turn.is_stripe), [&](Entry& entry) {
    entry.requested_rank = std::min(entry.requested_rank, turn.rank);
  });
}

size_t DamageTable::ReassessShard(size_t shard_index, const std::vector<bool>& changed_nodes) {
  const auto has_changed = [&](const CopyPlacement& copy) {
    return copy.node < changed_nodes.size() && changed_nodes[copy.node];
  };
  Shard& shard = shards_[shard_index];
  const size_t entry_count = shard.size();
  for (auto next = shard.begin(); next != shard.end();) {
    const auto position = next++;
    if (std::ranges::any_of(position->second.placement.copies, has_changed)) {
      ChangeEntry(position, [](Entry&) {});
    }
  }
  return entry_count;
}

size_t DamageTable::ExpireShard(size_t shard_index) {
  Shard& shard = shards_[shard_index];
  const size_t entry_count = shard.size();
  for (auto next = shard.begin(); next != shard.end();) {
    const auto position = next++;
    const auto stale_mask =
        static_cast<uint16_t>(~std::exchange(position->second.updated_piece_mask, 0));
    const auto is_stale = [&](const auto& copy) { return (stale_mask & GetPieceBit(copy)) != 0; };
    if (std::ranges::any_of(position->second.placement.copies, is_stale)) {
      ChangeEntry(position, [&](Entry& entry) { RemovePieces(stale_mask, entry.placement); });
    }
  }
  // Returns the memory of a finished rebuild.
  if (shard.empty()) shard = {};
  return entry_count;
}

std::optional<DamageTable::Turn> DamageTable::FindNextTurn(bool allows_unreadable, TimePoint now) {
  while (!retry_times_.empty() && retry_times_.begin()->first <= now) {
    const RawId id = retry_times_.extract(retry_times_.begin()).value().second;
    const auto position = GetShard(id).find(id);
    if (position == GetShard(id).end() || position->second.phase != Phase::kBackoff) continue;
    ChangeEntry(position, [](Entry& entry) { entry.phase = Phase::kIdle; });
  }
  const auto next = allows_unreadable ? queue_.begin() : queue_.lower_bound(Turn{.rank = 0});
  return next == queue_.end() ? std::nullopt : std::optional(*next);
}

void DamageTable::StartTurn(const Turn& turn) {
  queue_.erase(turn);
  GetShard(turn.id).at(turn.id).phase = Phase::kRunning;
  ++running_count_;
}

void DamageTable::FinishTurn(RawId id, bool has_succeeded, TimePoint now) {
  const auto position = GetShard(id).find(id);
  Entry& entry = position->second;
  --running_count_;
  if (has_succeeded) ChangeEntry(position, [](Entry& done) { done.requested_rank = kNoRank; });
  if (has_succeeded || entry.GetRank() == kNoRank) {
    entry.phase = Phase::kIdle;
    entry.failure_count = 0;
    EraseIfEmpty(position);
    return;
  }
  entry.phase = Phase::kBackoff;
  retry_times_.emplace(now + std::min(kMinBackoff * (1 << entry.failure_count), kMaxBackoff), id);
  if (entry.failure_count < kMaxCountedFailureCount) ++entry.failure_count;
}

void DamageTable::RequeueTurn(RawId id) {
  --running_count_;
  ChangeEntry(GetShard(id).find(id), [](Entry& entry) { entry.phase = Phase::kIdle; });
}

DamageTable::Shard::iterator DamageTable::FindOrAddEntry(RawId id, bool is_stripe) {
  const auto [position, is_new] = GetShard(id).try_emplace(id);
  if (is_new) {
    position->second.placement.is_stripe = is_stripe;
    ++entry_count_;
  }
  return position;
}

void DamageTable::RemoveIntactBlocks(GroupPlacement& placement) const {
  uint16_t intact_mask = 0;
  placement.VisitBlocks([&](std::span<const CopyPlacement> copies) {
    if (assessor_.IsIntact(copies, placement.is_stripe)) intact_mask |= GetPieceBit(copies.front());
  });
  if (intact_mask != 0) RemovePieces(intact_mask, placement);
}

void DamageTable::CountEntry(const Entry& entry, int64_t sign) {
  const Assessment& assessment = entry.assessment;
  if (entry.requested_rank != kNoRank) requested_count_ += sign;
  counts_.draining_bytes += sign * assessment.draining_bytes;
  if (assessment.missing_bytes == 0) return;
  const auto add_to = [&](DamageCounts::Category& category) {
    (entry.placement.is_stripe ? category.stripe_count : category.block_count) += sign;
    category.missing_bytes += sign * assessment.missing_bytes;
  };
  add_to(assessment.loss_margin < 0 ? counts_.unreadable : counts_.degraded);
  if (assessment.loss_margin == 0) add_to(counts_.without_margin);
}

void DamageTable::EraseIfEmpty(Shard::iterator position) {
  const auto& [id, entry] = *position;
  if (entry.phase != Phase::kIdle || !entry.placement.copies.empty()) return;
  GetShard(id).erase(position);
  --entry_count_;
}

}  // namespace stripeline
