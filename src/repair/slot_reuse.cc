#include "repair/slot_reuse.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <tuple>

#include "metadata/block_copies.h"
#include "metadata/compaction_gain.h"
#include "planning/plan_validator.h"

namespace stripeline {
namespace {

// A shorter block leaves padding in its slot, and a longer one pads the nine others.
constexpr double kMinLengthRatio = 0.5;
constexpr double kMaxLengthRatio = 1.02;

struct Candidate {
  const ProtectionGroup* stripe = nullptr;
  std::vector<NodeId> nodes;  // By piece index, with the assigned slots. Empty unless a recipient.
  std::vector<SlotAssignment> slots;
  bool is_donor = false;
};

struct Slot {
  Candidate* recipient = nullptr;
  const proto::BlockRecord* block = nullptr;
  bool is_assigned = false;
};

std::span<const proto::BlockRecord> GetDataBlocks(const ProtectionGroup& stripe) {
  return std::span(stripe.blocks).first(kDataPieceCount);
}

// A block that is read so often that it has spares would lose them.
bool CanMove(const proto::BlockRecord& block, const Topology& topology) {
  return CountBlockCopies(block, proto::COPY_SPARE) == 0 && CanShorten(block, topology);
}

// Returns the nodes of the 14 pieces, or none unless the stripe's update could commit. Repair and
// drains find a stripe by its ID, so it must not need them.
std::vector<NodeId> ListUpdatableNodes(const ProtectionGroup& stripe, const Topology& topology,
                                       int max_pieces_per_rack) {
  std::vector<NodeId> nodes;
  for (const proto::BlockRecord& piece : stripe.blocks) {
    const proto::BlockCopy* copy = FindLiveCopy(piece);
    const uint64_t new_bytes = piece.piece_index() < kDataPieceCount ? 0 : piece.length();
    if (copy == nullptr || copy->node_id() >= topology.node_count() ||
        !IsReadable(*copy, topology) || topology.node_state(copy->node_id()).draining ||
        (new_bytes > 0 && !topology.CanStore(copy->node_id(), new_bytes))) {
      return {};
    }
    nodes.push_back(copy->node_id());
  }
  if (!ValidateStripePlacement(nodes, topology, max_pieces_per_rack).ok()) return {};
  return nodes;
}

class SlotMatcher {
 public:
  explicit SlotMatcher(const Topology& topology)
      : topology_(topology), rack_slots_(topology.rack_count()) {}

  void AddRecipient(Candidate& recipient) {
    for (const proto::BlockRecord& block : GetDataBlocks(*recipient.stripe)) {
      if (!block.deleted()) continue;
      rack_slots_[topology_.rack_of(recipient.nodes[block.piece_index()])].push_back(
          {.recipient = &recipient, .block = &block});
    }
  }

  // Assigns the donor's live blocks to slots: all or none of them, or else up to `partial_limit`.
  // Appends the stripes that get their first block to `recipients`, and returns the blocks' number.
  size_t AssignBlocks(Candidate& donor, std::optional<size_t> partial_limit,
                      std::vector<Candidate*>& recipients) {
    donor.is_donor = true;
    std::vector<Slot*> assigned;
    for (const proto::BlockRecord& block : GetDataBlocks(*donor.stripe)) {
      if (block.deleted() || assigned.size() == partial_limit) continue;
      if (Slot* slot = CanMove(block, topology_) ? FindSlot(block) : nullptr) {
        Assign(*slot, block);
        assigned.push_back(slot);
      } else if (!partial_limit) {
        std::ranges::for_each(assigned, Unassign);
        donor.is_donor = false;
        return 0;
      }
    }
    for (const Slot* slot : assigned) {
      if (slot->recipient->slots.front().piece_index == slot->block->piece_index()) {
        recipients.push_back(slot->recipient);
      }
    }
    return assigned.size();
  }

 private:
  // A further slot of an update costs one crossing, and a first one three or four.
  Slot* FindSlot(const proto::BlockRecord& block) {
    const NodeId node = FindLiveCopy(block)->node_id();
    const auto length = static_cast<double>(block.length() - block.deleted_bytes());
    Slot* best_slot = nullptr;
    std::tuple<bool, int, double> best_rank;
    for (Slot& slot : rack_slots_[topology_.rack_of(node)]) {
      const Candidate& recipient = *slot.recipient;
      const proto::StripeRecord& stripe = *recipient.stripe->stripe;
      const auto parity_length = static_cast<double>(stripe.parity_length());
      if (slot.is_assigned || recipient.is_donor || recipient.slots.size() == kMaxReusedSlotCount ||
          length > kMaxLengthRatio * parity_length ||
          length < kMinLengthRatio * static_cast<double>(slot.block->length()) ||
          (recipient.nodes[slot.block->piece_index()] != node &&
           std::ranges::count(recipient.nodes, node) > 0)) {
        continue;
      }
      const std::tuple rank(recipient.slots.empty(),
                            -static_cast<int>(stripe.deleted_block_count()),
                            std::abs(parity_length - length));
      if (best_slot == nullptr || rank < best_rank) {
        best_slot = &slot;
        best_rank = rank;
      }
    }
    return best_slot;
  }

  static void Assign(Slot& slot, const proto::BlockRecord& block) {
    slot.is_assigned = true;
    const auto piece_index = static_cast<uint8_t>(slot.block->piece_index());
    slot.recipient->nodes[piece_index] = FindLiveCopy(block)->node_id();
    slot.recipient->slots.push_back(
        {.piece_index = piece_index, .source_block_id = block.block_id()});
  }

  static void Unassign(Slot* slot) {
    slot->is_assigned = false;
    slot->recipient->nodes[slot->block->piece_index()] = FindLiveCopy(*slot->block)->node_id();
    slot->recipient->slots.pop_back();
  }

  const Topology& topology_;
  std::vector<std::vector<Slot>> rack_slots_;  // By RackId.
};

// The parities are rewritten anyway, so shortening a block in its own slot adds at most a crossing.
// That pays off from about half the threshold.
void AddOwnSparseBlocks(const CompactionPolicy& policy, const Topology& topology,
                        Candidate& recipient) {
  const auto parity_length = static_cast<double>(recipient.stripe->stripe->parity_length());
  std::vector<const proto::BlockRecord*> blocks;
  for (const proto::BlockRecord& block : GetDataBlocks(*recipient.stripe)) {
    if (!block.deleted()) blocks.push_back(&block);
  }
  std::ranges::sort(blocks, std::greater(), &proto::BlockRecord::deleted_bytes);
  for (const proto::BlockRecord* block : blocks) {
    if (recipient.slots.size() == kMaxReusedSlotCount ||
        static_cast<double>(block->deleted_bytes()) < policy.threshold / 2 * parity_length) {
      break;
    }
    if (!CanMove(*block, topology)) continue;
    recipient.slots.push_back({.piece_index = static_cast<uint8_t>(block->piece_index()),
                               .source_block_id = block->block_id()});
  }
}

}  // namespace

std::vector<SlotReuse> PlanSlotReuse(std::span<const ProtectionGroup> stripes,
                                     const CompactionPolicy& policy, const Topology& topology,
                                     int max_pieces_per_rack) {
  std::vector<Candidate> candidates;
  for (const ProtectionGroup& stripe : stripes) {
    if (stripe.stripe->compacting()) continue;
    Candidate& candidate = candidates.emplace_back(Candidate{.stripe = &stripe});
    if (policy.ShouldReuseSlots(*stripe.stripe)) {
      candidate.nodes = ListUpdatableNodes(stripe, topology, max_pieces_per_rack);
    }
  }
  std::ranges::sort(candidates, std::greater(), [](const Candidate& candidate) {
    return GetDeletedFraction(*candidate.stripe->stripe);
  });
  SlotMatcher matcher(topology);
  for (Candidate& candidate : candidates) {
    if (!candidate.nodes.empty()) matcher.AddRecipient(candidate);
  }
  // The blocks that such a donor keeps are regrouped. It never becomes a recipient, so blocks
  // cannot move back and forth. Any other donor is emptied at once.
  const auto is_regrouped = [&](const Candidate& candidate) {
    const proto::StripeRecord& stripe = *candidate.stripe->stripe;
    return GetDeletedFraction(stripe) >= policy.threshold &&
           (stripe.deleted_block_count() > kMaxReusedSlotCount ||
            std::ranges::all_of(GetDataBlocks(*candidate.stripe), &proto::BlockRecord::is_packed));
  };
  size_t spare_count = 0;
  for (const Candidate& candidate : candidates) {
    if (!is_regrouped(candidate)) continue;
    spare_count +=
        std::ranges::count(GetDataBlocks(*candidate.stripe), false, &proto::BlockRecord::deleted);
  }
  // Blocks that are too few for a stripe would need replicas.
  if (spare_count >= kDataPieceCount) spare_count -= kDataPieceCount;
  std::vector<Candidate*> recipients;
  for (Candidate& candidate : candidates) {
    if (is_regrouped(candidate)) {
      spare_count -= matcher.AssignBlocks(candidate, spare_count, recipients);
    } else if (candidate.slots.empty()) {
      matcher.AssignBlocks(candidate, std::nullopt, recipients);
    }
  }
  std::vector<SlotReuse> updates;
  for (Candidate* recipient : recipients) {
    AddOwnSparseBlocks(policy, topology, *recipient);
    updates.push_back({.stripe = recipient->stripe, .slots = std::move(recipient->slots)});
  }
  return updates;
}

}  // namespace stripeline
