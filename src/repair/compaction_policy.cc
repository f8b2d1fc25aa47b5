#include "repair/compaction_policy.h"

#include <algorithm>
#include <list>
#include <map>
#include <ranges>
#include <tuple>

#include "coding/piece_limits.h"
#include "coding/reed_solomon.h"
#include "metadata/block_copies.h"
#include "metadata/compaction_gain.h"
#include "placement/placement.h"
#include "planning/stripe_layout.h"

namespace stripeline {
namespace {

// A block this much shorter than a stripe's longest is taken only for lack of others: its padding
// would stay on the disks, whereas moving a block off a crowded node or rack is paid once.
constexpr double kMinLengthRatio = 0.9;
// Bounds the search for each block of a new stripe.
constexpr size_t kMaxCandidateCount = 300;
constexpr uint64_t kMaxTrailerBytes = kMiB;
// No old stripe may be freed before the last new one is committed, so beyond the first new stripe
// the shortened blocks get half of a node's free space, and the parities the rest.
constexpr uint64_t kFreeSpaceFactor = 2;

struct Member {
  const proto::BlockRecord* block = nullptr;
  uint64_t live_bytes = 0;
  NodeId node = kNoNode;
};

bool IsOverdue(const CompactionPolicy& policy, int64_t deleted_at_unix_ms, int64_t now_unix_ms) {
  return policy.max_deleted_age &&
         now_unix_ms - deleted_at_unix_ms >= ToMilliseconds(*policy.max_deleted_age);
}

bool HasDeletedFraction(uint64_t deleted_bytes, uint64_t bytes, double fraction) {
  return static_cast<double>(deleted_bytes) >= fraction * static_cast<double>(bytes);
}

// Returns the stripe's live blocks, or none if one of them cannot be shortened now.
std::vector<Member> ListMembers(const ProtectionGroup& stripe, const Topology& topology) {
  std::vector<Member> members;
  for (const proto::BlockRecord& piece : stripe.blocks) {
    if (piece.deleted() || piece.piece_index() >= kDataPieceCount) continue;
    if (!CanShorten(piece, topology)) return {};
    members.push_back({.block = &piece,
                       .live_bytes = piece.length() - GetDeletedBytes(piece),
                       .node = FindLiveCopy(piece)->node_id()});
  }
  return members;
}

std::list<Member> ChooseMembers(std::span<const ProtectionGroup> stripes,
                                const Topology& topology) {
  std::vector<std::vector<Member>> candidates;
  for (const auto& stripe : stripes) candidates.push_back(ListMembers(stripe, topology));
  std::erase_if(candidates, [](const auto& members) { return members.empty(); });
  std::ranges::sort(candidates, {}, [](const std::vector<Member>& members) {
    return std::tuple<size_t, const std::string&>(members.size(), members[0].block->stripe_id());
  });
  std::list<Member> chosen;
  std::map<NodeId, uint64_t> planned_bytes;
  for (const std::vector<Member>& members : candidates) {
    const uint64_t factor = chosen.size() < kDataPieceCount ? 1 : kFreeSpaceFactor;
    if (!std::ranges::all_of(members, [&](const Member& member) {
          return topology.CanStore(member.node,
                                   factor * (planned_bytes[member.node] + member.live_bytes));
        })) {
      continue;
    }
    for (const Member& member : members) planned_bytes[member.node] += member.live_bytes;
    chosen.insert(chosen.end(), members.begin(), members.end());
  }
  chosen.resize(chosen.size() - (chosen.size() % kDataPieceCount));
  return chosen;
}

// Lower is better. A stripe of five pairs is cheap to repair: each of its main racks has room for
// a parity. `candidate_count` blocks in `rack` could join the stripe.
int RankRack(const StripeLayout& layout, RackId rack, size_t candidate_count) {
  const int piece_count = layout.CountPieces(rack);
  if (piece_count == 1) return 0;
  if (piece_count == 0 && layout.racks().size() < kMainRackCount)
    return candidate_count > 1 ? 1 : 2;
  if (piece_count == 2 && layout.GetMaxPieceCount() == 2) return 3;
  return 4 + piece_count;
}

// Removes the longest of `members`, which are in descending length, and nine that suit it.
std::vector<std::string> TakeGroup(std::list<Member>& members, const Topology& topology,
                                   int max_pieces_per_rack) {
  const double min_bytes = kMinLengthRatio * static_cast<double>(members.front().live_bytes);
  const auto is_short = [&](const Member& member) {
    return static_cast<double>(member.live_bytes) < min_bytes;
  };
  const auto candidates = [&] { return members | std::views::take(kMaxCandidateCount); };
  std::vector<size_t> candidate_counts(topology.rack_count());
  for (const Member& member : candidates()) {
    if (!is_short(member)) ++candidate_counts[topology.rack_of(member.node)];
  }
  std::vector<std::string> block_ids;
  std::vector<NodeId> nodes;
  StripeLayout layout(topology);
  const auto rank_member = [&](const Member& member) {
    if (is_short(member)) return std::tuple(true, false, 0);
    const RackId rack = topology.rack_of(member.node);
    const bool needs_move = std::ranges::count(nodes, member.node) > 0 ||
                            layout.CountPieces(rack) >= max_pieces_per_rack;
    return std::tuple(false, needs_move, RankRack(layout, rack, candidate_counts[rack]));
  };
  for (auto member = members.begin(); true;) {
    block_ids.push_back(member->block->block_id());
    nodes.push_back(member->node);
    layout.AddPiece(topology.rack_of(member->node));
    members.erase(member);
    if (block_ids.size() == kDataPieceCount) return block_ids;
    const auto range = candidates();
    member = std::ranges::min_element(range, {}, rank_member).base();
  }
}

}  // namespace

bool CompactionPolicy::IsDue(const proto::BlockRecord& block, int64_t now_unix_ms) const {
  return HasDeletedFraction(block.deleted_bytes(), block.length(), threshold) ||
         IsOverdue(*this, block.first_deleted_at_unix_ms(), now_unix_ms);
}

bool CompactionPolicy::IsDue(const proto::StripeRecord& stripe, int64_t now_unix_ms) const {
  return HasDeletedFraction(stripe.deleted_bytes(), stripe.data_bytes(), threshold) ||
         IsOverdue(*this, GetFirstDeleteTime(stripe), now_unix_ms);
}

bool CompactionPolicy::ShouldReuseSlots(const proto::StripeRecord& stripe) const {
  const double gain = GetSlotReuseGain(stripe);
  return gain > 0 && gain >= threshold;
}

bool CompactionPolicy::ShouldReplicate(const proto::StripeRecord& stripe,
                                       int64_t now_unix_ms) const {
  return IsOverdue(*this, GetFirstDeleteTime(stripe), now_unix_ms) ||
         (IsDue(stripe, now_unix_ms) && IsMostlyDeleted(stripe));
}

bool IsMostlyDeleted(const proto::StripeRecord& stripe) {
  return 2 * stripe.deleted_bytes() >= stripe.data_bytes();
}

bool CanShorten(const proto::BlockRecord& block, const Topology& topology) {
  const uint64_t live_bytes = block.length() - GetDeletedBytes(block);
  if (live_bytes + kMaxTrailerBytes > kMaxPieceBytes) return false;
  return std::ranges::count_if(block.copies(), [&](const proto::BlockCopy& copy) {
           return copy.state() == proto::COPY_LIVE && copy.node_id() < topology.node_count() &&
                  topology.CanStore(copy.node_id(), live_bytes) && IsReadable(copy, topology);
         }) == GetRequiredCopyCount(block);
}

bool CanRegroupConcurrently(std::span<const std::span<const ProtectionGroup>> windows,
                            const Topology& topology) {
  std::map<NodeId, uint64_t> planned_bytes;
  for (const ProtectionGroup& stripe : std::views::join(windows)) {
    for (const Member& member : ListMembers(stripe, topology)) {
      planned_bytes[member.node] += member.live_bytes;
    }
  }
  return std::ranges::all_of(planned_bytes, [&](const auto& entry) {
    return topology.CanStore(entry.first, kFreeSpaceFactor * entry.second);
  });
}

std::vector<std::vector<std::string>> RegroupBlocks(std::span<const ProtectionGroup> stripes,
                                                    const Topology& topology,
                                                    int max_pieces_per_rack) {
  std::list<Member> members = ChooseMembers(stripes, topology);
  members.sort(
      [](const Member& left, const Member& right) { return left.live_bytes > right.live_bytes; });
  std::vector<std::vector<std::string>> groups;
  while (!members.empty()) groups.push_back(TakeGroup(members, topology, max_pieces_per_rack));
  return groups;
}

}  // namespace stripeline
