#include "metadata/slot_map.h"

#include <algorithm>
#include <map>
#include <set>

#include "metadata/groups.h"
#include "metadata/handlers.h"
#include "metadata/recovery.h"
#include "metadata/slot_state.h"
#include "metadata/slots.h"

namespace stripeline::metadata {
namespace {

// A group that has not reported yet has the slots that it got when the cluster was created.
proto::SlotClaims LoadClaims(const Reader& state, const proto::SlotMap& map, GroupId group) {
  if (auto claims = state.Find<proto::SlotClaims>(MakeKey(Table::kSlotClaims, group))) {
    return *std::move(claims);
  }
  proto::SlotClaims claims;
  for (const GroupId owner : map.groups()) {
    claims.add_generations(owner == group ? kFirstSlotGeneration : 0);
  }
  return claims;
}

void StoreSlotMap(Transaction& state, proto::SlotMap& map, std::set<GroupId> new_data_groups) {
  const std::vector<GroupId> data_groups = ListDataGroups(state);
  new_data_groups.insert(data_groups.begin(), data_groups.end());
  new_data_groups.erase(kRootGroup);
  map.mutable_data_groups()->Assign(new_data_groups.begin(), new_data_groups.end());
  if (state.store().Get(kSlotMapKey) != map.SerializeAsString()) state.Put(kSlotMapKey, map);
}

SlotSet FindSupersededSlots(const proto::SlotMap& map, GroupId group,
                            const proto::SlotClaims& claims) {
  return SlotSet::Select([&](SlotIndex slot) {
    return GetSlotValue(claims.generations(), slot) > 0 && GetSlotGroup(map, slot) != group;
  });
}

}  // namespace

proto::SlotMap LoadSlotMap(const Reader& state) {
  auto map = state.GetOrDefault<proto::SlotMap>(kSlotMapKey);
  if (map.target_recovery_number() != ReadRecoveryNumber(state)) map.clear_target_groups();
  return map;
}

SlotSet UpdateSlotMap(Transaction& state, const proto::SlotClaims& root_claims) {
  proto::SlotMap map = LoadSlotMap(state);
  std::map<GroupId, proto::SlotClaims> all_claims = {{kRootGroup, root_claims}};
  for (const GroupId group : ListDataGroups(state))
    all_claims[group] = LoadClaims(state, map, group);
  const SlotSet unowned = SlotSet::Select([&](SlotIndex slot) {
    GroupId& owner = GetSlotValue(*map.mutable_groups(), slot);
    uint32_t latest_generation = GetSlotValue(all_claims.at(owner).generations(), slot);
    for (const auto& [group, claims] : all_claims) {
      if (GetSlotValue(claims.generations(), slot) <= latest_generation) continue;
      latest_generation = GetSlotValue(claims.generations(), slot);
      owner = group;
    }
    return latest_generation == 0;
  });
  map.set_unowned_slots(unowned.empty() ? "" : unowned.Encode());
  StoreSlotMap(state, map, /*new_data_groups=*/{});
  return FindSupersededSlots(map, kRootGroup, root_claims);
}

absl::Status SyncSlotClaims(Transaction& state, const proto::SyncGroupRequest& request,
                            proto::SyncGroupResponse& response) {
  const GroupId group = request.group_id();
  proto::SlotMap map = LoadSlotMap(state);
  const proto::SlotClaims& claims = request.slot_claims();
  if (!request.has_slot_claims()) {
    const proto::SlotClaims stored = LoadClaims(state, map, group);
    response.set_owned_slots(SlotSet::Select([&](SlotIndex slot) {
                               return GetSlotValue(stored.generations(), slot) ==
                                      kFirstSlotGeneration;
                             }).Encode());
    return absl::OkStatus();
  }
  if (claims.generations_size() != kSlotCount) {
    return absl::InvalidArgumentError(absl::StrFormat("slot_claims has %d generations, expected %d",
                                                      claims.generations_size(), kSlotCount));
  }
  std::string key = MakeKey(Table::kSlotClaims, group);
  if (std::string value = claims.SerializeAsString(); state.store().Get(key) != value) {
    state.PutBytes(std::move(key), std::move(value));
    if (claims.has_had_slots()) StoreSlotMap(state, map, {group});
    proto::SlotState root_slots = LoadSlotState(state);
    StoreSlotState(state, root_slots);
    map = LoadSlotMap(state);
  }
  const SlotSet superseded = FindSupersededSlots(map, group, claims);
  if (!superseded.empty()) response.set_superseded_slots(superseded.Encode());
  const SlotSet leaving = SlotSet::Select([&](SlotIndex slot) {
    return !map.target_groups().empty() && GetSlotValue(claims.generations(), slot) > 0 &&
           GetSlotValue(map.target_groups(), slot) != group;
  });
  if (!leaving.empty()) *response.mutable_target_groups() = map.target_groups();
  return absl::OkStatus();
}

absl::Status CheckSlotSet(std::string_view slots) {
  if (slots.size() == SlotSet::kEncodedBytes) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrFormat("slots has %d bytes, expected %d", slots.size(), SlotSet::kEncodedBytes));
}

absl::StatusOr<proto::MetaAck> SetSlotTargets(Transaction& state,
                                              const proto::SetSlotTargetsRequest& request) {
  if (!request.target_groups().empty() && request.target_groups_size() != kSlotCount) {
    return absl::InvalidArgumentError(absl::StrFormat("target_groups has size %d, expected %d",
                                                      request.target_groups_size(), kSlotCount));
  }
  if (!state.Contains(kSlotMapKey)) {
    return absl::FailedPreconditionError("no other metadata group has joined the root");
  }
  if (state.AreDeletesFrozen()) {
    return absl::FailedPreconditionError("deletes are frozen after a recovery; run fsck first");
  }
  const std::set<GroupId> groups(request.target_groups().begin(), request.target_groups().end());
  const std::vector<GroupId> data_groups = ListDataGroups(state);
  const GroupId published_count = state.Get<proto::ClusterRecord>(kClusterKey).group_count();
  for (const GroupId group : groups) {
    if (group == kRootGroup || group < published_count ||
        std::ranges::count(data_groups, group) > 0)
      continue;
    return absl::FailedPreconditionError(
        absl::StrCat("metadata group ", group, " has not been published"));
  }
  proto::SlotMap map = LoadSlotMap(state);
  *map.mutable_target_groups() = request.target_groups();
  map.set_target_recovery_number(ReadRecoveryNumber(state));
  StoreSlotMap(state, map, groups);
  return proto::MetaAck();
}

}  // namespace stripeline::metadata
