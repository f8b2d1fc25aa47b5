#include "maintenance/repair_finder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "maintenance/group_lookup.h"
#include "metadata/block_copies.h"
#include "metadata/copy_messages.h"
#include "metadata/disk_state.h"

namespace stripeline {
namespace {

constexpr Duration kScanInterval = 1s;
constexpr Duration kOutageInterval = 250ms;
constexpr Duration kMinEmptyScanInterval = 30s;
constexpr Duration kMaxEmptyScanInterval = 1h;
// A scan waits this many times its own duration before it runs again.
constexpr int kScanIdleFactor = 4;
// A failed disk stays until an operator comes, and each scan reads its node's whole index.
constexpr int kEmptyScanIdleFactor = 1000;

bool IsDraining(const proto::NodeRecord& node) {
  return node.mode() == proto::NODE_DRAINING ||
         std::ranges::count(node.disks(), proto::DISK_DRAINING, &proto::DiskRecord::mode) > 0;
}

}  // namespace

void RepairFinder::Start() {
  Spawn(services_.executor, RepeatScan(&RepairFinder::UpdateOutages, kOutageInterval));
  Spawn(services_.executor, RepeatScan(&RepairFinder::ScanDamagedBlocks, kScanInterval));
  Spawn(services_.executor, RepeatScan(&RepairFinder::ScanMisplacedBlocks, kScanInterval));
  Spawn(services_.executor, RepeatScan(&RepairFinder::ScanLeavingNodes, kScanInterval));
}

Task<void> RepairFinder::RepeatScan(Scan scan, Duration min_interval) {
  while (true) {
    const TimePoint start_time = Clock::now();
    Duration idle_time = min_interval;
    if (services_.runner.directory().is_settled()) {
      if (const absl::Status status = co_await (this->*scan)(); status.ok()) {
        idle_time = std::max(min_interval, kScanIdleFactor * (Clock::now() - start_time));
      } else {
        spdlog::warn("maintenance scan: {}", status.ToString());
      }
    }
    co_await Sleep(idle_time);
  }
}

Task<absl::Status> RepairFinder::UpdateOutages() {
  repairer_.UpdateOutages();
  co_return absl::OkStatus();
}

Task<absl::Status> RepairFinder::EnqueueBlocks(std::vector<std::string> block_ids) {
  CO_ASSIGN_OR_RETURN(const std::vector<ProtectionGroup> groups,
                      co_await LookupBlockGroups(services_.meta, std::move(block_ids)));
  for (const ProtectionGroup& group : groups) repairer_.Enqueue(group);
  co_return absl::OkStatus();
}

Task<absl::Status> RepairFinder::ScanDamagedBlocks() {
  proto::ListDamagedBlocksRequest request;
  request.set_limit(kGroupPageSize);
  absl::flat_hash_set<std::string> damaged_copy_ids;
  CO_RETURN_IF_ERROR(co_await services_.meta.VisitPages(request, [&](const auto& page) {
    std::vector<std::string> block_ids;
    for (const proto::BlockRecord& block : page.blocks()) {
      block_ids.push_back(block.block_id());
      for (const proto::BlockCopy& copy : block.copies()) {
        if (copy.state() != proto::COPY_DAMAGED) continue;
        damaged_copy_ids.insert(copy.copy_id());
        if (!damaged_copy_ids_.contains(copy.copy_id())) scrubber_.ExpediteNode(copy.node_id());
      }
    }
    return EnqueueBlocks(std::move(block_ids));
  }));
  damaged_copy_ids_ = std::move(damaged_copy_ids);
  co_return absl::OkStatus();
}

Task<absl::Status> RepairFinder::ScanMisplacedBlocks() {
  const size_t rack_limit =
      GetReplicasPerRack(services_.cluster.topology(), services_.options.placement);
  for (size_t replica_count = kSurplusReplicaCount; replica_count > rack_limit; --replica_count) {
    proto::ListColocatedBlocksRequest request;
    request.set_limit(kGroupPageSize);
    request.set_replicas_in_rack(replica_count);
    CO_RETURN_IF_ERROR(co_await services_.meta.VisitPages(
        request, [&](const auto& page) { return EnqueueMisplacedBlocks(page, replica_count); }));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> RepairFinder::EnqueueMisplacedBlocks(const proto::ListBlocksResponse& page,
                                                        size_t replicas_in_rack) {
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
  co_return (co_await services_.meta.Call(std::move(stale))).status();
}

Task<absl::Status> RepairFinder::ScanLeavingNodes() {
  for (NodeId node = 0; node < services_.cluster.topology().node_count(); ++node) {
    const proto::NodeMode mode = services_.cluster.node(node).mode();
    const DiskMask disks =
        mode == proto::NODE_ACTIVE ? repairer_.outages().GetLeavingDisks(node) : ~DiskMask();
    const TimePoint start_time = Clock::now();
    const auto& [empty_disks, next_scan_time] = empty_scans_[node];
    if (disks == empty_disks && start_time < next_scan_time &&
        !IsDraining(services_.cluster.node(node))) {
      continue;
    }
    empty_scans_.erase(node);
    if (!IsDraining(services_.cluster.node(node))) disk_drains_.erase(node);
    if (disks.none()) continue;
    CO_ASSIGN_OR_RETURN(const DiskMask occupied_disks, co_await ScanNode(node, disks));
    CO_RETURN_IF_ERROR(co_await FinishDiskDrains(node, disks & ~occupied_disks));
    if (occupied_disks.any()) continue;
    const Duration idle_time = kEmptyScanIdleFactor * (Clock::now() - start_time);
    empty_scans_[node] = {
        disks, Clock::now() + std::clamp(idle_time, kMinEmptyScanInterval, kMaxEmptyScanInterval)};
    if (mode != proto::NODE_ACTIVE) CO_RETURN_IF_ERROR(co_await FinishDrain(node));
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<DiskMask>> RepairFinder::ScanNode(NodeId node, DiskMask disks) {
  const Topology& topology = services_.runner.directory().topology();
  DiskMask occupied_disks;
  const auto visit = [&](const ProtectionGroup& group) {
    for (const proto::BlockRecord& block : group.blocks) {
      for (const proto::BlockCopy& copy : block.copies()) {
        if (copy.node_id() == node) occupied_disks.set(copy.disk_index());
      }
    }
    if (services_.cluster.node(node).mode() != proto::NODE_ACTIVE ||
        repairer_.outages().ListLeavingNodes(group, topology).contains(node)) {
      repairer_.Enqueue(group);
    }
  };
  CO_RETURN_IF_ERROR(co_await VisitNodeGroups(services_.meta, node, disks, visit));
  co_return occupied_disks& disks;
}

Task<absl::Status> RepairFinder::FinishDiskDrains(NodeId node, DiskMask empty_disks) {
  const proto::NodeStatus& status = services_.cluster.status(node);
  const proto::NodeRecord& record = services_.cluster.node(node);
  proto::ChangeDisksRequest request;
  request.set_node_id(node);
  request.set_mode(proto::DISK_DRAINED);
  std::map<DiskIndex, DiskDrain>& drains = disk_drains_[node];
  std::map<DiskIndex, DiskDrain> previous_drains = std::exchange(drains, {});
  for (int index = 0; index < record.disks_size(); ++index) {
    if (!empty_disks[index] || record.disks(index).mode() != proto::DISK_DRAINING) continue;
    // Waits for reclaim, and for writes in progress, whose commits a drained disk would fail.
    const bool may_have_files =
        status.alive() && GetDiskState(status.load(), index) == proto::DISK_SERVING &&
        (index >= status.load().disks_size() || status.load().disks(index).copy_count() > 0);
    if (may_have_files) {
      drains.insert(previous_drains.extract(index));
      drains.try_emplace(index, index).first->second.StartScan();
    } else {
      request.add_disk_indexes(index);
    }
  }
  if (!drains.empty()) {
    proto::ListNodeCopiesRequest listing;
    listing.set_node_id(node);
    listing.set_limit(kGroupPageSize);
    CO_RETURN_IF_ERROR(co_await services_.meta.VisitPages(listing, [&](const auto& page) {
      for (const proto::CopyRecord& copy : page.copies()) {
        for (auto& [index, drain] : drains) drain.AddCopy(copy);
      }
    }));
    for (auto& [index, drain] : drains) {
      if (!drain.FinishScan()) request.add_disk_indexes(index);
    }
  }
  if (request.disk_indexes().empty()) co_return absl::OkStatus();
  co_return (co_await services_.meta.Call(std::move(request))).status();
}

// The tombstones of a node that is down are purged without a delete: if it ever returns, its
// reconcile finds the files again, and they are tombstoned without a quarantine.
Task<absl::Status> RepairFinder::PurgeTombstones(const proto::ListCopiesResponse& page) {
  proto::PurgeCopiesRequest request;
  request.set_is_node_down(true);
  for (const proto::CopyRecord& copy : page.copies()) {
    if (copy.state() != proto::COPY_TOMBSTONED) continue;
    *request.add_copies() = MakeCopyLocation(copy.node_id(), copy.copy_id());
  }
  if (request.copies().empty()) co_return absl::OkStatus();
  co_return (co_await services_.meta.Call(std::move(request))).status();
}

Task<absl::Status> RepairFinder::FinishDrain(NodeId node) {
  proto::ListNodeCopiesRequest listing;
  listing.set_node_id(node);
  bool has_files = false;
  if (services_.cluster.status(node).alive()) {
    // Waits for reclaim, and for writes in progress, whose commits a drained node would fail.
    CO_ASSIGN_OR_RETURN(const auto page, co_await services_.meta.Call(listing));
    has_files = !page.copies().empty() && services_.cluster.status(node).load().copy_count() > 0;
  } else {
    CO_RETURN_IF_ERROR(co_await services_.meta.VisitPages(
        listing, [this](const auto& page) { return PurgeTombstones(page); }));
  }
  if (has_files || services_.cluster.node(node).mode() != proto::NODE_DRAINING) {
    co_return absl::OkStatus();
  }
  proto::SetNodeModeRequest request;
  request.set_node_id(node);
  request.set_mode(proto::NODE_DRAINED);
  CO_RETURN_IF_ERROR((co_await services_.meta.Call(request)).status());
  spdlog::info("node {} is drained", services_.cluster.node(node).declaration().name());
  co_return absl::OkStatus();
}

}  // namespace stripeline
