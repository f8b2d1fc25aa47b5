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
#include "packing/block_origin.h"
#include "placement/placement.h"
#include "planning/stripe_layout.h"

namespace stripeline {
namespace {

// A block this much shorter than a stripe's longest is taken only for lack of others: its padding
// would stay on the disks, whereas moving a block off a crowded node or rack is paid once.
constexpr double kMinLengthRatio = 0.9;
// Bounds the search for each block of a new stripe.
constexpr size_t kMaxCandidateCount = 300;
constexpr double kMaxPaddingOfMerges = 0.02;
constexpr uint64_t kMaxTrailerBytes = kMiB;
// No old stripe may be freed before the last new one is committed, so beyond the first new stripe
// the shortened blocks get half of a node's free space, and the parities the rest.
constexpr uint64_t kFreeSpaceFactor = 2;

struct Member {
  const proto::BlockRecord* block = nullptr;
  uint64_t live_bytes = 0;
  NodeId node = kNoNode;
  const proto::BlockRecord* merged_block = nullptr;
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

std::vector<Member> ChooseMembers(std::span<const ProtectionGroup> stripes,
                                  const Topology& topology) {
  std::vector<std::vector<Member>> candidates;
  for (const auto& stripe : stripes) candidates.push_back(ListMembers(stripe, topology));
  std::erase_if(candidates, [](const auto& members) { return members.empty(); });
  std::ranges::sort(candidates, {}, [](const std::vector<Member>& members) {
    return std::tuple<size_t, const std::string&>(members.size(), members[0].block->stripe_id());
  });
  std::vector<Member> chosen;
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
  return chosen;
}

using MemberPair = std::pair<size_t, size_t>;

// Returns the indexes of disjoint pairs of `members` that can be merged, the shortest pair first.
std::vector<MemberPair> ListMerges(const std::vector<Member>& members, uint64_t max_merged_bytes) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < members.size(); ++index) {
    if (members[index].block->is_packed()) indexes.push_back(index);
  }
  const auto get_key = [&](size_t index) {
    return std::tie(members[index].node, members[index].block->bucket());
  };
  std::ranges::sort(indexes, {}, [&](size_t index) {
    return std::tuple_cat(get_key(index), std::tuple(members[index].live_bytes, index));
  });
  const auto sum_bytes = [&](const MemberPair& pair) {
    return members[pair.first].live_bytes + members[pair.second].live_bytes;
  };
  const auto count_origins = [&](size_t index) {
    return std::max(1, members[index].block->origin().merged_size());
  };
  std::vector<MemberPair> merges;
  for (size_t position = 1; position < indexes.size(); ++position) {
    const MemberPair pair(indexes[position - 1], indexes[position]);
    if (get_key(pair.first) == get_key(pair.second) && sum_bytes(pair) <= max_merged_bytes &&
        count_origins(pair.first) + count_origins(pair.second) <= kMaxMergedOriginCount) {
      merges.push_back(pair);
      ++position;
    }
  }
  std::ranges::sort(merges, {},
                    [&](const MemberPair& pair) { return std::pair(sum_bytes(pair), pair); });
  return merges;
}

// Returns the new blocks in descending length. Leaves out the last members that fill no stripe.
std::vector<Member> ApplyMerges(std::vector<Member> members, std::span<const MemberPair> merges) {
  for (const auto& [first, second] : merges) {
    members[first].merged_block = std::exchange(members[second].block, nullptr);
    members[first].live_bytes += members[second].live_bytes;
  }
  std::erase_if(members, [](const Member& member) { return member.block == nullptr; });
  members.resize(members.size() - (members.size() % kDataPieceCount));
  std::ranges::sort(members, std::greater(), &Member::live_bytes);
  return members;
}

// The length of their stripes' parities, over that of a stripe without padding.
double EstimatePadding(const std::vector<Member>& members) {
  double parity_bytes = 0;
  double bytes = 0;
  for (size_t index = 0; index < members.size(); ++index) {
    const auto length = static_cast<double>(members[index].live_bytes);
    bytes += length;
    if (index % kDataPieceCount == 0) parity_bytes += kDataPieceCount * length;
  }
  return parity_bytes / bytes;
}

// Merges as many pairs as leave whole stripes and add little padding.
std::vector<Member> MergeMembers(const std::vector<Member>& members, uint64_t max_merged_bytes) {
  std::vector<Member> unmerged = ApplyMerges(members, {});
  if (unmerged.empty()) return unmerged;
  const std::vector<MemberPair> merges = ListMerges(members, max_merged_bytes);
  const double max_padding = EstimatePadding(unmerged) + kMaxPaddingOfMerges;
  for (size_t count = merges.size(); count > 0; --count) {
    if ((members.size() - count) % kDataPieceCount != 0) continue;
    std::vector<Member> merged = ApplyMerges(members, std::span(merges).first(count));
    if (EstimatePadding(merged) <= max_padding) return merged;
  }
  return unmerged;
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
NewStripe TakeGroup(std::list<Member>& members, const Topology& topology, int max_pieces_per_rack) {
  const double min_bytes = kMinLengthRatio * static_cast<double>(members.front().live_bytes);
  const auto is_short = [&](const Member& member) {
    return static_cast<double>(member.live_bytes) < min_bytes;
  };
  const auto candidates = [&] { return members | std::views::take(kMaxCandidateCount); };
  std::vector<size_t> candidate_counts(topology.rack_count());
  for (const Member& member : candidates()) {
    if (!is_short(member)) ++candidate_counts[topology.rack_of(member.node)];
  }
  NewStripe blocks;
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
    blocks.push_back({member->block->block_id()});
    if (member->merged_block != nullptr) blocks.back().push_back(member->merged_block->block_id());
    nodes.push_back(member->node);
    layout.AddPiece(topology.rack_of(member->node));
    members.erase(member);
    if (blocks.size() == kDataPieceCount) return blocks;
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

std::vector<NewStripe> RegroupBlocks(std::span<const ProtectionGroup> stripes,
                                     const Topology& topology, int max_pieces_per_rack,
                                     uint64_t max_merged_bytes) {
  const std::vector<Member> blocks =
      MergeMembers(ChooseMembers(stripes, topology), max_merged_bytes);
  std::list<Member> members(blocks.begin(), blocks.end());
  std::vector<NewStripe> groups;
  while (!members.empty()) groups.push_back(TakeGroup(members, topology, max_pieces_per_rack));
  return groups;
}

}  // namespace stripeline
