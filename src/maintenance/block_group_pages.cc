#include "maintenance/block_group_pages.h"

#include <map>
#include <utility>

#include "maintenance/group_lookup.h"

namespace stripeline {
namespace {

constexpr size_t kConcurrentPageCount = 12;

}  // namespace

Task<absl::Status> VisitBlockGroups(
    MetaGroups& meta, const std::set<std::string>& block_ids,
    std::function<Task<absl::Status>(const std::vector<ProtectionGroup>&)> visit) {
  for (auto next = block_ids.begin(); next != block_ids.end();) {
    std::vector<Task<absl::StatusOr<std::vector<ProtectionGroup>>>> lookups;
    while (next != block_ids.end() && lookups.size() < kConcurrentPageCount) {
      std::map<GroupId, std::vector<std::string>> pages;
      for (size_t count = 0; next != block_ids.end() && count < kGroupPageSize; ++count, ++next) {
        // A file can name any ID.
        if (const auto group = meta.FindIdGroup(*next); group.ok()) pages[*group].push_back(*next);
      }
      for (auto& [group, page] : pages) {
        lookups.push_back(LookupBlockGroups(meta.group(group), std::move(page)));
      }
    }
    for (const auto& groups : co_await WhenAll(std::move(lookups))) {
      CO_RETURN_IF_ERROR(groups.status());
      CO_RETURN_IF_ERROR(co_await visit(*groups));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline
