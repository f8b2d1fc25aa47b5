#include "maintenance/repair_finder.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "maintenance/group_lookup.h"
#include "protocol/copy_messages.h"

namespace stripeline {
namespace {

constexpr Duration kScanInterval = 1s;
constexpr Duration kLostNodeInterval = 250ms;
constexpr Duration kEmptyNodeScanInterval = 30s;
// A scan waits this many times its own duration before it runs again.
constexpr int kScanIdleFactor = 4;
// A node that sends heartbeats but cannot run tasks, for example while it reconciles, is lost only
// after this many times repair_delay.
constexpr int kUnusableDelayFactor = 10;

// Returns for how long `is_true` has held for `node`.
Duration TrackCondition(std::map<NodeId, TimePoint>& start_times, NodeId node, bool is_true,
                        TimePoint start_time, TimePoint now) {
  if (is_true) return now - start_times.try_emplace(node, start_time).first->second;
  start_times.erase(node);
  return Duration::zero();
}

}  // namespace

void RepairFinder::Start() {
  Spawn(services_.executor, RepeatScan(&RepairFinder::UpdateLostNodes, kLostNodeInterval));
  Spawn(services_.executor, RepeatScan(&RepairFinder::ScanDamagedBlocks, kScanInterval));
  Spawn(services_.executor, RepeatScan(&RepairFinder::ScanMisplacedBlocks, kScanInterval));
  Spawn(services_.executor, RepeatScan(&RepairFinder::ScanLeavingNodes, kScanInterval));
  Spawn(services_.executor,
        RepeatScan(&RepairFinder::ScanSparseStripes, services_.options.compaction_interval));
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

bool RepairFinder::IsLost(NodeId node, TimePoint now) {
  const proto::NodeStatus& status = services_.cluster.status(node);
  const bool is_usable = services_.runner.directory().topology().node_state(node).alive;
  const Duration silent_time =
      TrackCondition(silent_since_, node, !status.alive() && !is_usable,
                     now - std::chrono::milliseconds(status.silent_ms()), now);
  const Duration unusable_time = TrackCondition(unusable_since_, node, !is_usable, now, now);
  return silent_time >= services_.options.repair_delay ||
         unusable_time >= kUnusableDelayFactor * services_.options.repair_delay;
}

Task<absl::Status> RepairFinder::UpdateLostNodes() {
  const TimePoint now = Clock::now();
  const Topology& topology = services_.runner.directory().topology();
  for (NodeId node = 0;
       node < std::min(topology.node_count(), services_.cluster.topology().node_count()); ++node) {
    if (!IsLost(node, now) || services_.cluster.node(node).mode() == proto::NODE_DRAINED) {
      lost_nodes_.erase(node);
    } else if (lost_nodes_.insert(node).second) {
      spdlog::warn("node {} is lost; rebuilding its copies", topology.node(node).name);
      next_scan_times_.erase(node);
    }
  }
  repairer_.SetLostNodes(lost_nodes_);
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
  for (size_t replica_count = kReplicaCount; replica_count > rack_limit; --replica_count) {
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
    if (CountMaxCopiesInRack(block, services_.cluster.topology()) < replicas_in_rack) {
      stale.add_block_ids(block.block_id());
    } else {
      repairer_.EnqueueIfRepairable(ProtectionGroup::FromBlock(block));
    }
  }
  if (stale.block_ids().empty()) co_return absl::OkStatus();
  co_return (co_await services_.meta.Call(std::move(stale))).status();
}

Task<absl::Status> RepairFinder::ScanSparseStripes() {
  return services_.meta.VisitPages(proto::ListSparseStripesRequest(), [this](const auto& page) {
    for (const proto::StripeDetail& detail : page.stripes()) {
      if (ShouldCompact(detail.stripe(), services_.options.compaction_threshold)) {
        repairer_.EnqueueCompaction(detail.stripe().stripe_id());
      }
    }
  });
}

Task<absl::Status> RepairFinder::ScanLeavingNodes() {
  for (NodeId node = 0; node < services_.cluster.topology().node_count(); ++node) {
    const proto::NodeMode mode = services_.cluster.node(node).mode();
    if (mode == proto::NODE_ACTIVE && !lost_nodes_.contains(node)) {
      next_scan_times_.erase(node);
      continue;
    }
    if (mode != proto::NODE_DRAINING && Clock::now() < next_scan_times_[node]) continue;
    CO_ASSIGN_OR_RETURN(const bool holds_blocks, co_await ScanNode(node));
    if (holds_blocks) continue;
    next_scan_times_[node] = Clock::now() + kEmptyNodeScanInterval;
    if (mode != proto::NODE_ACTIVE) CO_RETURN_IF_ERROR(co_await FinishDrain(node));
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<bool>> RepairFinder::ScanNode(NodeId node) {
  proto::ListNodeCopiesRequest request;
  request.set_node_id(node);
  request.set_limit(kGroupPageSize);
  bool holds_blocks = false;
  CO_RETURN_IF_ERROR(co_await services_.meta.VisitPages(request, [&](const auto& page) {
    std::vector<std::string> block_ids = ListBlockIds(page);
    holds_blocks |= !block_ids.empty();
    return EnqueueBlocks(std::move(block_ids));
  }));
  co_return holds_blocks;
}

// The tombstones of a node that is down are purged without a delete: if it ever returns, its
// reconcile finds the files again.
Task<absl::Status> RepairFinder::PurgeTombstones(const proto::ListCopiesResponse& page) {
  proto::PurgeCopiesRequest request;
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
