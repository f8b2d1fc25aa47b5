#include "tests/simulation/moves.h"

#include "metadata/slots.h"
#include "tests/simulation/faults.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/move_invariants.h"

namespace stripeline::simulation {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr double kOwnershipFaultProbability = 0.1;
constexpr double kBatchFaultProbability = 0.003;

// Spreads the slots over a random number of consecutive groups.
proto::SetSlotTargetsRequest DrawTargets(World& world) {
  SeededRandom& random = world.timeline.random();
  const size_t first_group = random.DrawIndex(world.group_count);
  const size_t target_count = 1 + random.DrawIndex(world.group_count);
  const size_t run_length = 1 + random.DrawIndex(4);
  proto::SetSlotTargetsRequest request;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    request.add_target_groups((first_group + (slot / run_length % target_count)) %
                              world.group_count);
  }
  return request;
}

absl::Status SetTargets(World& world) {
  if (!world.root().is_up()) return absl::UnavailableError("the root is down");
  proto::PublishGroupsRequest publication;
  for (GroupId group = 0; group < world.group_count; ++group) {
    publication.mutable_directory()->add_members()->set_group_id(group);
  }
  RETURN_IF_ERROR(world.root().RunRequest(publication).status());
  return world.root().RunRequest(DrawTargets(world)).status();
}

void ChangeTargets(World& world) {
  Timeline& timeline = world.timeline;
  const bool is_last = timeline.now() >= world.fault_end_time;
  const bool is_set = SetTargets(world).ok();
  if (is_set && is_last) return world.move_invariants->RecordLastTargets();
  // A short delay cancels the moves.
  const Duration delay = timeline.DrawDuration(1s, timeline.DrawChance(0.3) ? 4s : 14s);
  timeline.Schedule(
      is_set ? std::min(delay, world.fault_end_time - timeline.now()) : kRetryInterval,
      [&world] { ChangeTargets(world); });
}

}  // namespace

void ScheduleMoves(World& world) {
  world.timeline.Schedule(world.timeline.DrawDuration({}, 2s), [&world] { ChangeTargets(world); });
}

void DisturbMoveStep(World& world, MetaServer& meta, const WriteSet& writes) {
  Timeline& timeline = world.timeline;
  const auto has_key = [&](std::string_view key) { return writes.contains(std::string(key)); };
  if (timeline.now() < 1s + TimePoint() || timeline.now() >= world.fault_end_time) return;
  const bool changes_ownership =
      has_key(metadata::kOwnedSlotsKey) || has_key(metadata::kMovingSlotsKey);
  if (!changes_ownership && !has_key(metadata::kOutgoingMoveKey) &&
      !has_key(metadata::kSlotStateKey)) {
    return;
  }
  if (changes_ownership && world.on_move_step) world.on_move_step();
  if (!timeline.DrawChance(changes_ownership ? kOwnershipFaultProbability
                                             : kBatchFaultProbability)) {
    return;
  }
  world.Count(changes_ownership ? "fault_at_change_of_owner" : "fault_at_batch");
  MetaServer& victim = timeline.DrawChance(0.5)
                           ? meta
                           : *world.metas[timeline.random().DrawIndex(world.group_count)];
  timeline.Schedule(timeline.DrawDuration({}, 10ms), [&world, &victim] {
    if (world.timeline.now() < world.fault_end_time) InjectProcessFault(world, victim);
  });
}

}  // namespace stripeline::simulation
