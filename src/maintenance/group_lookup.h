#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/meta_client.h"
#include "repair/protection_group.h"

namespace stripeline {

// The page size of the scans that feed the lookups below.
inline constexpr uint32_t kGroupPageSize = 1000;

// These take at most kGroupPageSize entries, and leave out what no longer exists.
Task<absl::StatusOr<std::vector<ProtectionGroup>>> LookupStripeGroups(
    MetaClient& meta, std::vector<std::string> stripe_ids);
// Returns each block's own group, or that of its stripe.
Task<absl::StatusOr<std::vector<ProtectionGroup>>> LookupBlockGroups(
    MetaClient& meta, std::vector<std::string> block_ids);

// Passes the group of each copy on `disks` of `node` to `visit`.
Task<absl::Status> VisitNodeGroups(MetaClient& meta, NodeId node, DiskMask disks,
                                   std::function<void(const ProtectionGroup&)> visit);

// Returns the IDs of the blocks to which the copies of `page` on `disks` belong.
std::vector<std::string> ListBlockIds(const proto::ListCopiesResponse& page,
                                      const DiskMask& disks = ~DiskMask());

}  // namespace stripeline
