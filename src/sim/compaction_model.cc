#include "sim/compaction_model.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

#include "metadata/compaction_gain.h"
#include "planning/update_planner.h"

namespace stripeline {
namespace {

// A page is compacted at once, so it must be a small part of the sample.
constexpr size_t kStripesPerPageStripe = 32;
constexpr size_t kMinPageSize = 200;
constexpr size_t kMaxPageSize = 1000;
// Few stripes of a sample become due in a day, and their blocks would match worse than the real
// ones. So a pass waits for a full page, but no longer than this.
constexpr double kMaxWaitDays = 3;

}  // namespace

std::vector<SampledStripeId> CompactionModel::ListCandidates() const {
  std::vector<std::pair<double, SampledStripeId>> candidates;
  proto::StripeRecord record;
  for (const auto& [id, stripe] : cluster_.stripes()) {
    if (stripe.first_delete_day < 0) continue;
    SampledCluster::FillRecord(stripe, record);
    if (policy_.IsDue(record, cluster_.GetUnixMilliseconds()) || policy_.ShouldReuseSlots(record)) {
      candidates.emplace_back(-GetCompactionGain(record), id);
    }
  }
  std::ranges::sort(candidates);
  const auto ids = std::views::values(candidates);
  return {ids.begin(), ids.end()};
}

std::vector<ProtectionGroup> CompactionModel::MakeGroups(
    std::span<const SampledStripeId> ids) const {
  std::vector<ProtectionGroup> groups;
  for (const SampledStripeId id : ids) {
    if (cluster_.stripes().contains(id)) groups.push_back(cluster_.MakeGroup(id));
  }
  return groups;
}

void CompactionModel::Compact(const PlanningContext& context) {
  if (!budget_.HasCredit()) return;
  const std::vector<SampledStripeId> ids = ListCandidates();
  const size_t page_size =
      std::clamp(cluster_.stripes().size() / kStripesPerPageStripe, kMinPageSize, kMaxPageSize);
  if (ids.size() < page_size &&
      cluster_.day() - last_pass_day_ < std::min(kMaxWaitDays, std::floor(cluster_.scale()))) {
    return;
  }
  last_pass_day_ = cluster_.day();
  for (std::span<const SampledStripeId> rest = ids; !rest.empty() && budget_.HasCredit();) {
    // The last page takes a small remainder.
    const size_t count = rest.size() < page_size + kMinPageSize ? rest.size() : page_size;
    CompactPage(rest.first(count), context);
    rest = rest.subspan(count);
  }
}

void CompactionModel::CompactPage(std::span<const SampledStripeId> ids,
                                  const PlanningContext& context) {
  const Topology& topology = cluster_.topology();
  std::vector<ProtectionGroup> stripes = MakeGroups(ids);
  while (true) {
    const std::vector<SlotReuse> updates =
        PlanSlotReuse(stripes, policy_, topology, context.max_pieces_per_rack);
    if (updates.empty()) break;
    for (const SlotReuse& update : updates) UpdateStripe(update);
    stripes = MakeGroups(ids);
  }
  std::erase_if(stripes, [&](const ProtectionGroup& group) {
    return !policy_.IsDue(*group.stripe, cluster_.GetUnixMilliseconds());
  });
  // Merges change the number of stripes, but neither footprint nor traffic.
  for (const NewStripe& group :
       RegroupBlocks(stripes, topology, context.max_pieces_per_rack, /*max_merged_bytes=*/0)) {
    CompactGroup(group, context);
  }
  cluster_.UpdateNodeStates();
}

void CompactionModel::UpdateStripe(const SlotReuse& update) {
  const SampledStripeId id = SampledBlockId::FromBytes(update.stripe->id()).stripe_id;
  SampledStripe stripe = cluster_.stripes().at(id);
  cluster_.RemoveStripe(id);
  std::vector<SlotChange> changes;
  for (const SlotAssignment& slot : update.slots) {
    const SampledBlockId source_id = SampledBlockId::FromBytes(slot.source_block_id);
    SampledPiece& piece = stripe.pieces.at(slot.piece_index);
    const StoredBlock old_block{.length = piece.length, .node = piece.node};
    if (source_id.stripe_id != id) {
      piece = cluster_.GetPiece(source_id);
      cluster_.TakeObjects(source_id);
    }
    piece.length = piece.objects.bytes;
    rewritten_bytes_ += cluster_.scale() * piece.length;
    changes.push_back({.piece_index = slot.piece_index,
                       .old_block = old_block,
                       .new_block = {.length = piece.length, .node = piece.node}});
  }
  const uint32_t parity_length =
      std::ranges::max(std::span(stripe.pieces).first(kStripeBlockCount), {}, &SampledPiece::length)
          .length;
  std::array<StoredBlock, kStripeParityCount> parities;
  for (size_t row = 0; row < parities.size(); ++row) {
    SampledPiece& parity = stripe.pieces.at(kStripeBlockCount + row);
    parities[row] = {.length = std::exchange(parity.length, parity_length), .node = parity.node};
  }
  if (stripe.SumLiveBytes() == stripe.SumDataBytes()) stripe.first_delete_day = -1;
  cluster_.AddStripe(stripe);
  budget_.Charge(cluster_.topology(),
                 PlanStripeUpdate(parities, changes, parity_length, cluster_.topology()),
                 TrafficClass::kCompaction);
}

void CompactionModel::CompactGroup(const NewStripe& sources, const PlanningContext& context) {
  StripeBlocks blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const SampledPiece& piece =
        cluster_.GetPiece(SampledBlockId::FromBytes(sources[index].front()));
    blocks[index].length = piece.objects.bytes;
    blocks[index].holders[0] = piece.node;
  }
  PlanningContext byte_context = context;
  byte_context.peak_weight = 0;
  byte_context.keeps_rack_margin = true;
  const absl::StatusOr<Plan> plan =
      PlanStripe(Strategy::kAuto, blocks, byte_context, random_.DrawBits());
  if (!plan.ok()) return;
  std::array<LiveObjects, kStripeBlockCount> objects;
  for (size_t index = 0; index < objects.size(); ++index) {
    objects[index] = cluster_.TakeObjects(SampledBlockId::FromBytes(sources[index].front()));
    rewritten_bytes_ += cluster_.scale() * objects[index].bytes;
  }
  cluster_.AddStripe(*plan, objects);
  budget_.Charge(cluster_.topology(), *plan, TrafficClass::kCompaction);
}

}  // namespace stripeline
