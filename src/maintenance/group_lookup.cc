#include "maintenance/group_lookup.h"

#include <set>
#include <utility>

#include "metadata/block_copies.h"

namespace stripeline {

Task<absl::StatusOr<std::vector<ProtectionGroup>>> LookupStripeGroups(
    MetaClient& meta, std::vector<std::string> stripe_ids) {
  std::vector<ProtectionGroup> groups;
  if (stripe_ids.empty()) co_return groups;
  proto::LookupStripesRequest request;
  request.mutable_stripe_ids()->Add(stripe_ids.begin(), stripe_ids.end());
  CO_ASSIGN_OR_RETURN(const auto found, co_await meta.Call(std::move(request)));
  for (const auto& detail : found.stripes()) groups.push_back(ProtectionGroup::FromStripe(detail));
  co_return groups;
}

Task<absl::StatusOr<std::vector<ProtectionGroup>>> LookupBlockGroups(
    MetaClient& meta, std::vector<std::string> block_ids) {
  if (block_ids.empty()) co_return std::vector<ProtectionGroup>();
  proto::LookupBlocksRequest request;
  request.mutable_block_ids()->Add(block_ids.begin(), block_ids.end());
  CO_ASSIGN_OR_RETURN(auto found, co_await meta.Call(std::move(request)));
  std::set<std::string> stripe_ids;
  for (const proto::BlockRecord& block : found.blocks()) {
    if (IsStriped(block)) stripe_ids.insert(block.stripe_id());
  }
  CO_ASSIGN_OR_RETURN(std::vector<ProtectionGroup> groups,
                      co_await LookupStripeGroups(meta, {stripe_ids.begin(), stripe_ids.end()}));
  for (proto::BlockRecord& block : *found.mutable_blocks()) {
    if (!IsStriped(block)) groups.push_back(ProtectionGroup::FromBlock(std::move(block)));
  }
  co_return groups;
}

Task<absl::Status> VisitNodeGroups(MetaClient& meta, NodeId node, DiskMask disks,
                                   std::function<void(const ProtectionGroup&)> visit) {
  const auto visit_page = [&](const proto::ListCopiesResponse& page) -> Task<absl::Status> {
    CO_ASSIGN_OR_RETURN(const std::vector<ProtectionGroup> groups,
                        co_await LookupBlockGroups(meta, ListBlockIds(page, disks)));
    std::ranges::for_each(groups, visit);
    co_return absl::OkStatus();
  };
  proto::ListNodeCopiesRequest request;
  request.set_node_id(node);
  request.set_limit(kGroupPageSize);
  co_return co_await meta.VisitPages(std::move(request), visit_page);
}

std::vector<std::string> ListBlockIds(const proto::ListCopiesResponse& page,
                                      const DiskMask& disks) {
  std::vector<std::string> block_ids;
  for (const proto::CopyRecord& copy : page.copies()) {
    if (BelongsToBlock(copy) && disks[copy.disk_index()]) block_ids.push_back(copy.block_id());
  }
  return block_ids;
}

}  // namespace stripeline
