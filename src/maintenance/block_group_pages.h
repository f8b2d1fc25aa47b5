#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "client/meta_groups.h"
#include "repair/protection_group.h"

namespace stripeline {

// As LookupBlockGroups, for any number of blocks of any metadata groups. It reads several pages at
// once, and visits one at a time. A stripe can be in several pages.
Task<absl::Status> VisitBlockGroups(
    MetaGroups& meta, const std::set<std::string>& block_ids,
    std::function<Task<absl::Status>(const std::vector<ProtectionGroup>&)> visit);

}  // namespace stripeline
