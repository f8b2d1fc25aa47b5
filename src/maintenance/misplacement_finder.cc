#include "maintenance/misplacement_finder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "maintenance/group_lookup.h"
#include "metadata/block_copies.h"

namespace stripeline {
namespace {

constexpr Duration kScanInterval = 1s;
// The pause after a scan, for each block that it has listed.
constexpr Duration kPausePerBlock = 200us;
// A scan waits while so many of the blocks that it has found are queued.
constexpr size_t kMaxRequestedCount = 10'000;

class MisplacementScan {
 public:
  MisplacementScan(const MaintenanceServices& services, Repairer& repairer, GroupId meta_group)
      : services_(services),
        repairer_(repairer),
        meta_(services.groups.group(meta_group)),
        table_(services.damage.table(meta_group)) {}

  Task<absl::Status> Run() {
    const size_t rack_limit =
        GetReplicasPerRack(services_.cluster.topology(), services_.options.placement);
    for (size_t replica_count = kSurplusReplicaCount; replica_count > rack_limit; --replica_count) {
      proto::ListColocatedBlocksRequest request;
      request.set_limit(kGroupPageSize);
      request.set_replicas_in_rack(replica_count);
      CO_RETURN_IF_ERROR(co_await meta_.VisitPages(
          request, [&](const auto& page) { return EnqueueBlocks(page, replica_count); }));
    }
    co_return absl::OkStatus();
  }

  int64_t block_count() const { return block_count_; }

 private:
  Task<absl::Status> EnqueueBlocks(const proto::ListBlocksResponse& page, size_t replicas_in_rack) {
    while (table_.requested_count() >= kMaxRequestedCount) co_await Sleep(kScanInterval);
    block_count_ += page.blocks_size();
    proto::IndexColocatedBlocksRequest stale;
    for (const proto::BlockRecord& block : page.blocks()) {
      const bool is_stale =
          replicas_in_rack == kSurplusReplicaCount
              ? !HasSurplusReplicas(block)
              : CountMaxCopiesInRack(block, services_.cluster.topology()) < replicas_in_rack;
      if (is_stale) {
        stale.add_block_ids(block.block_id());
      } else {
        repairer_.EnqueueIfRepairable(ProtectionGroup::FromBlock(block));
      }
    }
    if (stale.block_ids().empty()) co_return absl::OkStatus();
    co_return (co_await meta_.Call(std::move(stale))).status();
  }

  const MaintenanceServices& services_;
  Repairer& repairer_;
  MetaClient& meta_;
  const DamageTable& table_;
  int64_t block_count_ = 0;
};

}  // namespace

Task<void> FindMisplacedBlocks(const MaintenanceServices& services, Repairer& repairer,
                               GroupId meta_group) {
  while (true) {
    MisplacementScan scan(services, repairer, meta_group);
    if (services.runner.directory().is_settled()) {
      if (const absl::Status status = co_await scan.Run(); !status.ok()) {
        spdlog::warn("scan of misplaced blocks: {}", status.ToString());
      }
    }
    co_await Sleep(std::max(kScanInterval, kPausePerBlock * scan.block_count()));
  }
}

}  // namespace stripeline
