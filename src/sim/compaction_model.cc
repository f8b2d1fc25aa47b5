#include "sim/compaction_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace stripeline {
namespace {

constexpr size_t kWindowStripeCount = 200;
// Few stripes of a sample become due in a day, and their blocks would match worse than the real
// ones. So they wait for a full window, but no longer than this.
constexpr double kMaxWaitDays = 4;

}  // namespace

std::vector<SampledStripeId> CompactionModel::ListDueStripes() const {
  std::vector<SampledStripeId> ids;
  proto::StripeRecord record;
  for (const auto& [id, stripe] : cluster_.stripes()) {
    if (stripe.first_delete_day < 0) continue;
    SampledCluster::FillRecord(stripe, record);
    if (policy_.IsDue(record, cluster_.GetUnixMilliseconds())) ids.push_back(id);
  }
  // IDs are random in the product.
  std::ranges::sort(ids, {}, MixBits);
  return ids;
}

void CompactionModel::Compact(const PlanningContext& context) {
  if (!budget_.HasCredit()) return;
  std::vector<SampledStripeId> ids = ListDueStripes();
  if (ids.size() < kWindowStripeCount &&
      cluster_.day() - last_window_day_ < std::min(kMaxWaitDays, std::floor(cluster_.scale()))) {
    return;
  }
  last_window_day_ = cluster_.day();
  for (std::span<const SampledStripeId> rest = ids; !rest.empty() && budget_.HasCredit();) {
    // The last window takes the remainder.
    const size_t count = rest.size() < 2 * kWindowStripeCount ? rest.size() : kWindowStripeCount;
    CompactWindow(rest.first(count), context);
    rest = rest.subspan(count);
  }
}

void CompactionModel::CompactWindow(std::span<const SampledStripeId> ids,
                                    const PlanningContext& context) {
  std::vector<ProtectionGroup> stripes;
  for (const SampledStripeId id : ids) stripes.push_back(cluster_.MakeGroup(id));
  for (const auto& group :
       RegroupBlocks(stripes, cluster_.topology(), context.max_pieces_per_rack)) {
    CompactGroup(group, context);
  }
  cluster_.UpdateNodeStates();
}

void CompactionModel::CompactGroup(std::span<const std::string> block_ids,
                                   const PlanningContext& context) {
  StripeBlocks blocks;
  for (size_t index = 0; index < blocks.size(); ++index) {
    const SampledBlockId id = SampledBlockId::FromBytes(block_ids[index]);
    const SampledPiece& piece = cluster_.stripes().at(id.stripe_id).pieces.at(id.piece_index);
    blocks[index].length = piece.objects.bytes;
    blocks[index].holders[0] = piece.node;
  }
  PlanningContext byte_context = context;
  byte_context.peak_weight = 0;
  const absl::StatusOr<Plan> plan =
      PlanStripe(Strategy::kAuto, blocks, byte_context, random_.DrawBits());
  if (!plan.ok()) return;
  std::array<LiveObjects, kStripeBlockCount> objects;
  for (size_t index = 0; index < objects.size(); ++index) {
    objects[index] = cluster_.TakeObjects(SampledBlockId::FromBytes(block_ids[index]));
    rewritten_bytes_ += cluster_.scale() * objects[index].bytes;
  }
  cluster_.AddStripe(*plan, objects);
  budget_.Charge(cluster_.topology(), *plan, TrafficClass::kCompaction);
}

}  // namespace stripeline
