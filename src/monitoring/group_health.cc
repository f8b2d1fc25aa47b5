#include "monitoring/group_health.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace stripeline {
namespace {

constexpr Duration kProbeTimeout = 4s;

bool IsMoving(const GroupHealth::value_type& status) {
  return status.ok() && status->moves().has_outgoing();
}

// Counts none unless every group has answered and none is moving slots.
int64_t CountUnownedSlots(const GroupHealth& health) {
  int64_t slot_count = health.empty() ? 0 : kSlotCount;
  for (const auto& status : health) {
    if (!status.ok() || IsMoving(status)) return 0;
    slot_count -= status->slot_count();
  }
  return std::max<int64_t>(slot_count, 0);
}

}  // namespace

Task<GroupHealth> ProbeGroups(MetaGroups& groups, const proto::ClusterView& view) {
  if (groups.group_count() > 1)
    co_return co_await groups.CallAll(proto::GetGroupStatusRequest(), kProbeTimeout);
  // The only group may run version 0.2.1, which lacks the request.
  proto::GroupStatus status;
  *status.mutable_space() = view.space();
  status.set_slot_count(kSlotCount);
  co_return GroupHealth{status};
}

bool AreGroupsUp(const GroupHealth& health) {
  return std::ranges::all_of(health, &GroupHealth::value_type::ok) &&
         CountUnownedSlots(health) == 0;
}

std::string SummarizeGroups(const GroupHealth& health) {
  std::vector<std::string> parts;
  for (const auto& status : health) {
    std::string state = "down";
    if (status.ok()) state = absl::StrCat(status->space().object_count(), " objects");
    if (status.ok() && status->slot_count() == 0) state += ", no slots";
    if (IsMoving(status)) {
      absl::StrAppend(&state, ", moving slots to ", status->moves().outgoing().destination_group());
    }
    parts.push_back(absl::StrCat(parts.size(), ": ", state));
  }
  if (const int64_t slot_count = CountUnownedSlots(health); slot_count > 0) {
    parts.push_back(absl::StrCat(slot_count, " slots have no owner"));
  }
  return absl::StrJoin(parts, "; ");
}

nlohmann::json DescribeGroups(const GroupHealth& health) {
  using nlohmann::json;
  json groups = json::array();
  for (const auto& status : health) {
    const proto::GroupStatus values = status.value_or(proto::GroupStatus());
    const auto if_up = [&](json value) { return status.ok() ? std::move(value) : json(); };
    const proto::SlotMoveStatus::Outgoing& move = values.moves().outgoing();
    const json outgoing = {{"destination", move.destination_group()},
                           {"slot_count", move.slot_count()},
                           {"copied_record_count", move.copied_record_count()},
                           {"handed_over", move.is_handed_over()},
                           {"delay_cause", move.delay_cause()}};
    groups.push_back({{"id", groups.size()},
                      {"state", status.ok() ? "up" : "down"},
                      {"object_count", if_up(values.space().object_count())},
                      {"stripe_count", if_up(values.space().stripe_count())},
                      {"slot_count", if_up(values.slot_count())},
                      {"move", IsMoving(status) ? outgoing : json()}});
  }
  return groups;
}

}  // namespace stripeline
