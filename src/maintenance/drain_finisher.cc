#include "maintenance/drain_finisher.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "maintenance/group_lookup.h"
#include "metadata/copy_messages.h"
#include "metadata/disk_state.h"

namespace stripeline {
namespace {

constexpr Duration kCheckInterval = 1s;
constexpr Duration kPurgeInterval = 30s;

}  // namespace

Task<void> DrainFinisher::RunForever() {
  while (true) {
    co_await Sleep(kCheckInterval);
    if (!services_.runner.directory().is_settled()) continue;
    for (NodeId node = 0; node < services_.cluster.topology().node_count(); ++node) {
      if (const absl::Status status = co_await CheckNode(node); !status.ok()) {
        spdlog::warn("drain of node_id={}: {}", node, status.ToString());
      }
    }
  }
}

Task<absl::Status> DrainFinisher::CheckNode(NodeId node) {
  const proto::NodeMode mode = services_.cluster.node(node).mode();
  const DiskMask draining_disks = services_.damage.outages().GetDrainingDisks(node);
  if (draining_disks.none()) disk_drains_.erase(node);
  DiskMask empty_disks;
  for (DiskIndex index = 0; index < draining_disks.size() && draining_disks.any(); ++index) {
    if (!draining_disks[index]) continue;
    CO_ASSIGN_OR_RETURN(const bool holds_blocks, co_await HoldsBlocks(node, DiskMask().set(index)));
    empty_disks[index] = !holds_blocks;
  }
  if (draining_disks.any()) CO_RETURN_IF_ERROR(co_await FinishDiskDrains(node, empty_disks));

  if (mode == proto::NODE_ACTIVE) co_return absl::OkStatus();
  if (mode == proto::NODE_DRAINED) {
    TimePoint& purge_time = next_purge_times_[node];
    if (Clock::now() < purge_time) co_return absl::OkStatus();
    purge_time = Clock::now() + kPurgeInterval;
  }
  CO_ASSIGN_OR_RETURN(const bool holds_blocks, co_await HoldsBlocks(node, ~DiskMask()));
  co_return holds_blocks ? absl::OkStatus() : co_await FinishDrain(node);
}

Task<absl::StatusOr<bool>> DrainFinisher::HoldsBlocks(NodeId node, DiskMask disks) {
  for (GroupId meta_group = 0; meta_group < services_.groups.group_count(); ++meta_group) {
    proto::ScanPlacementsRequest request = MakeNodeScanRequest(node, disks);
    request.set_limit(1);
    do {
      CO_ASSIGN_OR_RETURN(const proto::PlacementPage page,
                          co_await services_.groups.group(meta_group).Call(request));
      if (!page.copy_counts().empty()) co_return true;
      request.set_page_token(page.next_page_token());
    } while (!request.page_token().empty());
  }
  co_return false;
}

Task<absl::Status> DrainFinisher::FinishDiskDrains(NodeId node, DiskMask empty_disks) {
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
    CO_RETURN_IF_ERROR(co_await services_.groups.VisitPages(listing, [&](const auto& page) {
      for (const proto::CopyRecord& copy : page.copies()) {
        for (auto& [index, drain] : drains) drain.AddCopy(copy);
      }
    }));
    for (auto& [index, drain] : drains) {
      if (!drain.FinishScan()) request.add_disk_indexes(index);
    }
  }
  if (request.disk_indexes().empty()) co_return absl::OkStatus();
  co_return (co_await services_.groups.Call(std::move(request))).status();
}

// The tombstones of a node that is down are purged without a delete: if it ever returns, its
// reconcile finds the files again, and they are tombstoned without a quarantine.
Task<absl::Status> DrainFinisher::PurgeTombstones(const proto::ListCopiesResponse& page) {
  proto::PurgeCopiesRequest request;
  request.set_is_node_down(true);
  for (const proto::CopyRecord& copy : page.copies()) {
    if (copy.state() != proto::COPY_TOMBSTONED) continue;
    *request.add_copies() = MakeCopyLocation(copy.node_id(), copy.copy_id());
  }
  if (request.copies().empty()) co_return absl::OkStatus();
  co_return (co_await services_.groups.Call(std::move(request))).status();
}

Task<absl::Status> DrainFinisher::FinishDrain(NodeId node) {
  proto::ListNodeCopiesRequest listing;
  listing.set_node_id(node);
  bool has_files = false;
  if (services_.cluster.status(node).alive()) {
    // Waits for reclaim, and for writes in progress, whose commits a drained node would fail.
    listing.set_limit(1);
    for (const auto& page : co_await services_.groups.CallAll(listing)) {
      CO_RETURN_IF_ERROR(page.status());
      has_files |= !page->copies().empty();
    }
    has_files &= services_.cluster.status(node).load().copy_count() > 0;
  } else {
    CO_RETURN_IF_ERROR(co_await services_.groups.VisitPages(
        listing, [this](const auto& page) { return PurgeTombstones(page); }));
  }
  if (has_files || services_.cluster.node(node).mode() != proto::NODE_DRAINING) {
    co_return absl::OkStatus();
  }
  proto::SetNodeModeRequest request;
  request.set_node_id(node);
  request.set_mode(proto::NODE_DRAINED);
  // With several metadata groups, the mode changes only once each has confirmed that.
  CO_RETURN_IF_ERROR((co_await services_.groups.Call(request)).status());
  spdlog::info("node {} holds no copy any more", services_.cluster.node(node).declaration().name());
  co_return absl::OkStatus();
}

}  // namespace stripeline
