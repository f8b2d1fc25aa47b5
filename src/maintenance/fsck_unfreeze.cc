// Decides whether `fsck --force-unfreeze` may end a freeze of deletes.

#include <absl/strings/str_join.h>

#include <algorithm>
#include <utility>

#include "maintenance/block_group_pages.h"
#include "maintenance/fsck.h"
#include "maintenance/group_lookup.h"
#include "metadata/block_copies.h"
#include "metadata/disk_state.h"
#include "metadata/recovery.h"

namespace stripeline {
namespace {

constexpr Duration kRepairPollInterval = 1s;
constexpr Duration kRepairStallTimeout = 1min;

using Refusal = std::optional<std::string>;

std::string FormatDisk(const proto::NodeRecord& node, int disk_index) {
  return absl::StrCat(node.declaration().name(), " ", node.disks(disk_index).path());
}

// The lost entries may have put a drained node or a removed disk back in service, and a removed
// disk may have been the only one to list those that were added. A drain after the recovery is the
// operator's statement that a node which is down is lost, unless it has run since then.
Refusal FindRetiredStorage(const FsckContext& context) {
  std::vector<std::string> names;
  for (const proto::NodeRecord& node : context.cluster.view().nodes()) {
    const auto checked = context.checked_disks.find(node.node_id());
    if (checked == context.checked_disks.end()) {
      const proto::ClusterRecord& cluster = context.cluster.view().cluster();
      if (node.drain_recovery_number() != GetRecoveryNumber(cluster) ||
          HasRunSinceRecovery(cluster, node)) {
        names.push_back(node.declaration().name());
      }
      continue;
    }
    for (int index = 0; index < node.disks_size(); ++index) {
      if (!checked->second[index]) names.push_back(FormatDisk(node, index));
    }
  }
  if (names.empty()) return std::nullopt;
  return "objects are unreadable, and their files may be on disks that fsck has not seen; start "
         "each node and `disk add` each disk that was in use after the backup, delete the objects, "
         "or add --accept-data-loss. Drained or removed: " +
         absl::StrJoin(names, ", ");
}

// The file of a block that the metadata knows is no parity of a forgotten stripe.
Task<absl::StatusOr<Refusal>> FindPossibleParity(FsckContext& context) {
  const std::vector<std::string>& block_ids = context.possible_parity_block_ids;
  for (auto next = block_ids.begin(); next != block_ids.end();) {
    proto::LookupBlocksRequest request;
    while (next != block_ids.end() && std::cmp_less(request.block_ids_size(), kGroupPageSize)) {
      request.add_block_ids(*next++);
    }
    CO_ASSIGN_OR_RETURN(const auto found, co_await context.meta.Call(request));
    if (found.blocks_size() == request.block_ids_size()) continue;
    co_return "objects are unreadable, and orphans that version 0.1.0 wrote may be their parities, "
              "which have no manifests; restore a later backup, start the lost nodes, delete the "
              "objects, or add --accept-data-loss";
  }
  co_return std::nullopt;
}

// Blocks that would not survive the loss of two nodes.
struct EndangeredBlocks {
  std::set<std::string> ids;
  size_t unreadable_count = 0;
};

Task<absl::StatusOr<EndangeredBlocks>> ListEndangeredBlocks(
    FsckContext& context, const std::set<std::string>& block_ids) {
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  const Topology& topology = context.cluster.topology();
  EndangeredBlocks endangered;
  const auto add_page = [&](const std::vector<ProtectionGroup>& groups) -> Task<absl::Status> {
    for (const ProtectionGroup& group : groups) {
      for (const proto::BlockRecord& block : group.blocks) {
        if (block.deleted() || !block_ids.contains(block.block_id())) continue;
        const int margin = std::max(GetLossMargin(ProtectionGroup::FromBlock(block), topology),
                                    GetLossMargin(group, topology));
        if (margin >= kLiveReplicaCount - 1) continue;
        if (endangered.ids.insert(block.block_id()).second && margin < 0) {
          ++endangered.unreadable_count;
        }
      }
    }
    co_return absl::OkStatus();
  };
  CO_RETURN_IF_ERROR(co_await VisitBlockGroups(context.meta, block_ids, add_page));
  co_return endangered;
}

Task<absl::StatusOr<Refusal>> WaitUntilParitiesAreUnneeded(FsckContext& context,
                                                           std::function<void(size_t)> on_wait) {
  CO_ASSIGN_OR_RETURN(EndangeredBlocks blocks,
                      co_await ListEndangeredBlocks(context, context.protected_block_ids));
  if (!blocks.ids.empty()) on_wait(blocks.ids.size());
  TimePoint deadline = Clock::now() + kRepairStallTimeout;
  while (!blocks.ids.empty()) {
    if (blocks.unreadable_count > 0) {
      co_return absl::StrCat(blocks.unreadable_count,
                             " blocks have become unreadable and depend on orphaned parities; run "
                             "fsck again to rebuild them, or add --accept-data-loss");
    }
    if (Clock::now() >= deadline) {
      co_return absl::StrCat(blocks.ids.size(),
                             " blocks lack replicas and depend on orphaned parities; run fsck "
                             "again when repair has finished, or add --accept-data-loss");
    }
    co_await Sleep(kRepairPollInterval);
    const size_t old_count = blocks.ids.size();
    CO_ASSIGN_OR_RETURN(blocks, co_await ListEndangeredBlocks(context, blocks.ids));
    const bool has_progressed = blocks.ids.size() < old_count;
    if (blocks.ids.empty()) {
      // A block may have lost replicas since it left the set.
      CO_ASSIGN_OR_RETURN(blocks,
                          co_await ListEndangeredBlocks(context, context.protected_block_ids));
    }
    if (has_progressed) deadline = Clock::now() + kRepairStallTimeout;
  }
  co_return std::nullopt;
}

}  // namespace

std::vector<std::string> ListUnregisteredNodes(const ClusterConfig& config,
                                               const proto::ClusterView& view) {
  std::set<std::string> names;
  for (const ProcessConfig& node : config.nodes) names.insert(node.name);
  for (const proto::NodeRecord& node : view.nodes()) names.erase(node.declaration().name());
  return {names.begin(), names.end()};
}

// The copies listed for an unchecked disk may not exist, and its unindexed files may be needed.
// Only one that is out of service and no longer active may remain unchecked.
Refusal FindUncheckedStorage(const FsckContext& context, const ClusterConfig& config) {
  std::vector<std::string> node_names = ListUnregisteredNodes(config, context.cluster.view());
  std::vector<std::string> disk_names;
  for (const proto::NodeRecord& node : context.cluster.view().nodes()) {
    if (node.mode() == proto::NODE_DRAINED && !context.cluster.view().cluster().deletes_frozen()) {
      continue;
    }
    const proto::NodeStatus& status = context.cluster.status(node.node_id());
    const bool is_running = status.alive() && status.reported();
    const auto checked = context.checked_disks.find(node.node_id());
    if (checked == context.checked_disks.end()) {
      if (node.mode() == proto::NODE_ACTIVE || is_running) {
        node_names.push_back(node.declaration().name());
      }
      continue;
    }
    for (int index = 0; index < node.disks_size(); ++index) {
      const proto::DiskMode mode = node.disks(index).mode();
      if (checked->second[index] || mode == proto::DISK_RETIRED) continue;
      if (mode == proto::DISK_ACTIVE ||
          (is_running && GetDiskState(status.load(), index) == proto::DISK_SERVING)) {
        disk_names.push_back(FormatDisk(node, index));
      }
    }
  }
  if (!node_names.empty()) {
    return "start these nodes, or run `drain --no-wait` for each: " +
           absl::StrJoin(node_names, " ");
  }
  if (disk_names.empty()) return std::nullopt;
  return "mount these disks, or run `disk remove` for each: " + absl::StrJoin(disk_names, ", ");
}

Task<absl::StatusOr<Refusal>> FindUnfreezeRefusal(FsckContext& context, const ClusterConfig& config,
                                                  bool accept_data_loss,
                                                  std::function<void(size_t)> on_wait) {
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  Refusal refusal = FindUncheckedStorage(context, config);
  const auto& problems = context.report.problem_counts;
  // Only during a freeze can those slots get an owner.
  if (problems.contains(kUnownedSlots)) refusal = "resolve unowned_slots first";
  if (problems.contains(kMovedSlots)) refusal = "slots moved during the check; run fsck again";
  if (refusal || accept_data_loss) co_return refusal;
  if (problems.contains(kBrokenMovedObject)) {
    co_return "moved objects need bytes that the group of their blocks has no record of; restore a "
              "later backup of that group, delete each broken_moved_object, or add "
              "--accept-data-loss";
  }
  if (context.report.problem_counts.contains(kFailedRebuild)) {
    co_return "lost blocks have yet to be rebuilt; run fsck again, or add --accept-data-loss";
  }
  if (context.report.problem_counts.contains(kUnconfirmedFile)) {
    co_return "unreadable blocks may need unconfirmed files; resolve each unconfirmed_file, or add --accept-data-loss";
  }
  CO_ASSIGN_OR_RETURN(refusal, co_await WaitUntilParitiesAreUnneeded(context, std::move(on_wait)));
  // A node or a disk may have appeared during the wait.
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  if (!refusal) refusal = FindUncheckedStorage(context, config);
  if (!refusal &&
      (context.has_unreadable_block || context.report.problem_counts.contains(kUnreadableObject))) {
    refusal = FindRetiredStorage(context);
    if (!refusal) co_return co_await FindPossibleParity(context);
  }
  co_return refusal;
}

}  // namespace stripeline
