#include "tests/simulation/move_invariants.h"

#include "metadata/name_tables.h"
#include "metadata/object_codec.h"
#include "metadata/slot_map.h"
#include "metadata/slot_purges.h"
#include "metadata/slot_state.h"
#include "metadata/slots.h"
#include "tests/simulation/gateway.h"
#include "tests/simulation/loss_invariant.h"
#include "tests/simulation/meta_server.h"
#include "tests/simulation/node.h"

namespace stripeline::simulation {
namespace {

using metadata::MakeKey;
using metadata::Reader;
using metadata::Subtract;
using metadata::Table;

constexpr Duration kMaxPause = 1s;
// By then the calls that a fault has hit have timed out.
constexpr Duration kFaultAftermath = 6s;

// Returns the names of `slots`, with the parts of their uploads.
std::map<std::string, std::string> ListNames(const Reader& state, const SlotSet& slots) {
  std::map<std::string, std::string> names;
  const auto add_record = [&](std::string_view key, std::string_view value) {
    return names.emplace(key, value).second;
  };
  state.store().Scan("", "", [&](std::string_view key, std::string_view value) {
    const std::optional<SlotIndex> slot = metadata::FindNameSlot(key, value);
    if (!slot || !slots.Contains(*slot)) return true;
    if (key.starts_with(MakeKey(Table::kUpload))) {
      state.store().ScanPrefix(MakeKey(Table::kPart, metadata::GetTrailingId(key)), add_record);
    }
    return add_record(key, value);
  });
  return names;
}

}  // namespace

void MoveInvariants::CheckTransaction(GroupId group, const Reader& before,
                                      const BufferedTransaction& after) {
  const Reader state(after);
  if (before.Contains(metadata::kOutgoingMoveKey) && !state.Contains(metadata::kOutgoingMoveKey) &&
      before.GetMovingSlots()) {
    world_.Count("move_cancelled");
  }
  if (!after.writes().contains(std::string(metadata::kOwnedSlotsKey)) ||
      !before.Contains(metadata::kOwnedSlotsKey)) {
    return;
  }
  if (!metadata::LoadSlotState(state).superseded_slots().empty()) world_.Count("slots_superseded");
  if (world_.first_rollback_time) return;
  if (const SlotSet lost = Subtract(before.GetOwnedSlots(), state.GetOwnedSlots()); !lost.empty()) {
    handovers_[group] = {
        .slots = lost, .names = ListNames(before, lost), .time = world_.timeline.now()};
  }
  const SlotSet gained = Subtract(state.GetOwnedSlots(), before.GetOwnedSlots());
  if (!gained.empty()) CheckNewSlots(group, state, gained);
}

void MoveInvariants::CheckNewSlots(GroupId group, const Reader& after, const SlotSet& slots) {
  const auto entry = std::ranges::find_if(
      handovers_, [&](const auto& candidate) { return candidate.second.slots == slots; });
  if (entry == handovers_.end()) {
    return world_.Fail(absl::StrCat("a slot has two owners: group=", group));
  }
  const Handover& handover = entry->second;
  if (ListNames(after, slots) != handover.names) {
    world_.Fail(absl::StrCat("a move has changed names: group=", group));
  }
  if (handover.time > world_.fault_end_time + kFaultAftermath) {
    world_.Count("handover_timed");
    if (world_.timeline.now() > handover.time + kMaxPause) world_.Fail("a handover was slow");
  }
  world_.Count(entry->first == group ? "handover_taken_back" : "move_completed");
  for (const auto& [key, value] : handover.names) {
    if (key.starts_with(MakeKey(Table::kPart))) world_.Count("part_moved");
    if (key.starts_with(MakeKey(Table::kCopyIntents))) world_.Count("intent_moved");
  }
  handovers_.erase(entry);
}

// LossInvariant excuses an object that any history has deleted, even that of a group which did not
// own it any more.
void MoveInvariants::CheckDeletion(NodeId node, const std::string& copy_id) {
  const MetaServer& owner = world_.GetIdOwner(copy_id);
  const auto copy = owner.state().FindCopy(node, copy_id);
  const Disk::Files& files = world_.nodes[node]->disk().files();
  if (!files.contains(copy_id) || owner.state().FindCurrentBlock(files.at(copy_id).block_id) ||
      !copy || world_.loss_invariant->HasLostTombstone(copy_id)) {
    return;
  }
  for (const auto& meta : world_.metas) {
    if (meta.get() == &owner || meta->has_rolled_back()) continue;
    const Reader state = meta->state();
    for (const std::string& key :
         metadata::ListOwnedNames(state, metadata::MakeObjectKey(kBucket, ""), SIZE_MAX)) {
      const proto::ObjectRecord object = metadata::DecodeObject(key, *state.store().Get(key));
      if (std::ranges::count(object.extents(), files.at(copy_id).block_id,
                             &proto::Extent::block_id) > 0) {
        world_.Fail(absl::StrCat("deleted a file that another group needs: key=", object.key(),
                                 " group=", meta->group(), " copy_id=", EncodeHex(copy_id)));
      }
    }
  }
}

std::string MoveInvariants::FindUnfinishedWork() const {
  if (!has_last_targets_) return "the targets were refused";
  const proto::SlotMap map = metadata::LoadSlotMap(world_.root().state());
  if (!map.unowned_slots().empty()) return "a slot has no owner";
  if (!map.target_groups().empty() && !std::ranges::equal(map.groups(), map.target_groups())) {
    return "a slot is not at its target";
  }
  for (const auto& meta : world_.metas) {
    const Reader state = meta->state();
    const SlotSet expected =
        SlotSet::Select([&](SlotIndex slot) { return GetSlotGroup(map, slot) == meta->group(); });
    const proto::SlotMoveStatus status = metadata::GetSlotMoveStatus(state);
    if (state.GetOwnedSlots() != expected || status.ByteSizeLong() > 0 ||
        metadata::IsPurgeDue(state)) {
      return absl::StrCat("group=", meta->group(), " is moving: ", status.ShortDebugString());
    }
    if (!ListNames(state, Subtract(SlotSet::MakeFull(), expected)).empty()) {
      return absl::StrCat("group=", meta->group(), " has names of another");
    }
    for (const auto& write : state.List<proto::OperationRecord>(MakeKey(Table::kOperation))) {
      if (!write.foreign_extents().empty()) return "a write has foreign extents";
    }
  }
  return "";
}

}  // namespace stripeline::simulation
