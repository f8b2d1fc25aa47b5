// Finds and reads the blocks that a recovery of the metadata can have affected.
//
// Ending a freeze can delete only unindexed files. Such a file matters to a known block only if it
// holds that block, is a parity of it, or is a shortened form of it, and each file names those
// blocks. Whether the other blocks are intact changes nothing about what may be deleted.

#include <algorithm>
#include <utility>

#include "maintenance/block_group_pages.h"
#include "maintenance/fsck.h"
#include "maintenance/fsck_contents.h"
#include "maintenance/group_lookup.h"

namespace stripeline {
namespace {

// Bounds the memory, and gives each of tens of thousands of disks dozens of copies.
constexpr size_t kCopiesPerRound = 1'000'000;

using CopiesByNode = std::map<NodeId, std::vector<ExpectedCopy>>;

Task<absl::Status> AddCurrentBlocks(FsckContext& context, std::set<std::string>& block_ids) {
  const std::set<std::string>& origin_ids = context.origin_block_ids;
  for (auto next = origin_ids.begin(); next != origin_ids.end();) {
    proto::LookupBlocksRequest request;
    request.set_follow_forwarding(true);
    while (next != origin_ids.end() && std::cmp_less(request.block_ids_size(), kGroupPageSize)) {
      request.add_block_ids(*next++);
    }
    CO_ASSIGN_OR_RETURN(const auto found, co_await context.meta.Call(std::move(request)));
    for (const proto::BlockRecord& block : found.blocks()) block_ids.insert(block.block_id());
  }
  co_return absl::OkStatus();
}

Task<void> VerifyOnNode(FsckContext& context, NodeId node, std::vector<ExpectedCopy> copies,
                        FsckReport& findings) {
  ContentVerifier verifier(context, node);
  context.RecordNodeResult(node, co_await verifier.VerifyCopies(std::move(copies), findings));
}

// Returns whether a copy was bad.
Task<bool> VerifyOnNodes(FsckContext& context, CopiesByNode copies) {
  FsckReport findings;
  std::vector<Task<void>> tasks;
  for (auto& [node, node_copies] : copies) {
    if (context.failed_nodes.contains(node)) continue;
    tasks.push_back(VerifyOnNode(context, node, std::move(node_copies), findings));
  }
  co_await WhenAll(std::move(tasks));
  context.report.AddPart(findings);
  co_return findings.problem_counts.contains("corrupt_copy");
}

}  // namespace

Task<absl::StatusOr<std::set<std::string>>> ListChangedBlocks(FsckContext& context) {
  std::set<std::string> block_ids = context.forgotten_stripes.ListBlockIds();
  CO_RETURN_IF_ERROR(co_await AddCurrentBlocks(context, block_ids));
  CO_RETURN_IF_ERROR(co_await context.meta.VisitPages(
      proto::ListDamagedBlocksRequest(), [&](const proto::ListBlocksResponse& page) {
        for (const proto::BlockRecord& block : page.blocks()) block_ids.insert(block.block_id());
      }));
  co_return block_ids;
}

Task<absl::StatusOr<bool>> VerifyChangedBlocks(FsckContext& context,
                                               const std::set<std::string>& block_ids) {
  std::set<std::string> new_ids;
  std::ranges::set_difference(block_ids, context.changed_block_ids,
                              std::inserter(new_ids, new_ids.end()));
  CopiesByNode copies;
  size_t copy_count = 0;
  bool has_bad_copy = false;
  const auto verify_round = [&]() -> Task<void> {
    copy_count = 0;
    has_bad_copy |= co_await VerifyOnNodes(context, std::exchange(copies, {}));
  };
  const auto add_page = [&](const std::vector<ProtectionGroup>& groups) -> Task<absl::Status> {
    for (const ProtectionGroup& group : groups) {
      for (const proto::BlockRecord& block : group.blocks) {
        if (!context.changed_block_ids.insert(block.block_id()).second) continue;
        for (const proto::BlockCopy& copy : block.copies()) {
          if (copy.state() == proto::COPY_DAMAGED ||
              copy.node_id() >= context.cluster.topology().node_count()) {
            continue;
          }
          copies[copy.node_id()].push_back(MakeExpectedCopy(block, copy.copy_id()));
          ++copy_count;
        }
      }
    }
    if (copy_count >= kCopiesPerRound) co_await verify_round();
    co_return absl::OkStatus();
  };
  CO_RETURN_IF_ERROR(co_await context.cluster.Refresh());
  CO_RETURN_IF_ERROR(co_await VisitBlockGroups(context.meta, new_ids, add_page));
  co_await verify_round();
  co_return has_bad_copy;
}

}  // namespace stripeline
