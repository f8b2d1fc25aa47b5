#include "monitoring/group_health.h"

#include <absl/strings/str_join.h>

#include <algorithm>

namespace stripeline {
namespace {

constexpr Duration kProbeTimeout = 4s;

}  // namespace

Task<GroupHealth> ProbeGroups(MetaGroups& groups, const proto::ClusterView& view) {
  // The only group may run version 0.2.1, which lacks the request.
  if (groups.group_count() == 1) co_return GroupHealth{view.space()};
  GroupHealth health;
  for (const auto& status :
       co_await groups.CallAll(proto::GetGroupStatusRequest(), kProbeTimeout)) {
    health.push_back(status.ok() ? GroupHealth::value_type(status->space()) : status.status());
  }
  co_return health;
}

bool AreGroupsUp(const GroupHealth& health) {
  return std::ranges::all_of(health, &GroupHealth::value_type::ok);
}

std::string SummarizeGroups(const GroupHealth& health) {
  std::vector<std::string> parts;
  for (const auto& space : health) {
    parts.push_back(absl::StrCat(
        parts.size(), ": ", space.ok() ? absl::StrCat(space->object_count(), " objects") : "down"));
  }
  return absl::StrJoin(parts, "; ");
}

}  // namespace stripeline
