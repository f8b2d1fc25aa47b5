#include "node/reconciler.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "metadata/disk_state.h"

namespace stripeline {
namespace {

// Disks that open within this time share one reconcile.
constexpr Duration kDiskOpenTimeout = 5s;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kMaxRetryDelay = 30s;

}  // namespace

bool Reconciler::Group::HasCompared(const IndexedDisk& disk) const {
  const auto compared = compared_disks.find(disk.index);
  return compared != compared_disks.end() && compared->second.lock() == disk.disk;
}

Reconciler::Reconciler(NodeContext& context, MetaGroups& meta, DiskManager& disks,
                       Callbacks callbacks)
    : context_(context), disks_(disks), callbacks_(std::move(callbacks)) {
  meta.ForEachGroup([this, &meta](GroupId id) {
    groups_.push_back({.id = id, .meta = &meta.group(id)});
    if (id != kRootGroup) Spawn(context_.executors.customer, ReconcileGroupForever(groups_.back()));
  });
}

void Reconciler::Schedule(Duration delay) {
  // The jitter spreads the calls of nodes that started together.
  const Duration jittered = FromSeconds(ToSeconds(delay) * absl::Uniform(absl::BitGen(), 0.5, 1.5));
  next_listing_time_ = std::min(next_listing_time_, Clock::now() + jittered);
  scheduled_.NotifyAll();
}

bool Reconciler::IsReconciled() const { return reconciled_incarnation_ == context_.incarnation; }

void Reconciler::ReportLaggingGroup(proto::NodeLoad& load) const {
  const proto::NodeRecord& record = disks_.record();
  const auto is_current = [&](const Group& group) {
    for (int index = 0; index < record.disks_size(); ++index) {
      if (GetDiskMode(record, index) == proto::DISK_RETIRED &&
          GetDiskMode(group.compared_record, index) != proto::DISK_RETIRED) {
        return false;
      }
    }
    return group.compared_record.incarnation() == record.incarnation() &&
           std::ranges::all_of(context_.disks.ListDisks(), [&](const IndexedDisk& disk) {
             return GetDiskState(load, disk.index) != proto::DISK_SERVING ||
                    group.HasCompared(disk);
           });
  };
  const auto group = std::find_if_not(groups_.begin() + 1, groups_.end(), is_current);
  if (group == groups_.end()) return;
  for (proto::DiskLoad& disk : *load.mutable_disks()) {
    if (disk.state() != proto::DISK_SERVING) continue;
    disk.set_cause(absl::StrCat("has yet to reconcile with metadata group ", group->id));
  }
}

bool Reconciler::NeedsLengths() const {
  return std::ranges::any_of(context_.disks.ListDisks(), [&](const IndexedDisk& disk) {
    return IsWorking(*disk.disk) && !std::ranges::all_of(groups_, [&](const Group& group) {
             return group.HasCompared(disk);
           });
  });
}

void Reconciler::HandleFailure(const absl::Status& status, Duration retry_delay) {
  spdlog::warn("reconcile: {}", ToStd(status.message()));
  Schedule(retry_delay);
}

Task<void> Reconciler::RunForever() {
  while (true) {
    while (Clock::now() < next_listing_time_) co_await scheduled_.WaitUntil(next_listing_time_);
    co_await disks_.WaitUntilOpen(kDiskOpenTimeout);
    next_listing_time_ = TimePoint::max();
    absl::StatusOr<FileInventory> listed =
        co_await ListFileInventory(context_, disks_.record(), NeedsLengths());
    if (!listed.ok()) {
      HandleFailure(listed.status(), kRetryDelay);
      continue;
    }
    const auto inventory = std::make_shared<const FileInventory>(*std::move(listed));
    for (Group& group : groups_ | std::views::drop(1)) group.next_inventory = inventory;
    listed_.NotifyAll();
    // The other groups cannot answer a node without the root, so they lose nothing by this wait.
    const absl::Status status = co_await RunPass(groups_.front(), inventory);
    if (!status.ok()) HandleFailure(status, kRetryDelay);
    Schedule(context_.options.reconcile_interval);
  }
}

Task<void> Reconciler::ReconcileGroupForever(Group& group) {
  // Each retry lists all files, so a group that keeps refusing the node must not cause many.
  Duration retry_delay = kRetryDelay;
  while (true) {
    while (!group.next_inventory) co_await listed_.Wait();
    const absl::Status status = co_await RunPass(group, std::exchange(group.next_inventory, {}));
    if (status.ok()) retry_delay = kRetryDelay;
    if (status.ok() || group.next_inventory) continue;
    HandleFailure(AddContext(status, absl::StrCat("group_id=", group.id)), retry_delay);
    retry_delay = std::min(2 * retry_delay, kMaxRetryDelay);
  }
}

Task<absl::Status> Reconciler::RunPass(Group& group,
                                       std::shared_ptr<const FileInventory> inventory) {
  const auto on_compared = [&](std::vector<IndexedDisk> disks) -> Task<void> {
    if (group.id != kRootGroup) co_return;
    for (const IndexedDisk& disk : disks) disks_.MarkReconciled(disk);
    co_await callbacks_.on_disks_serving();
  };
  const auto on_reconciled = [&](const std::vector<IndexedDisk>& disks) {
    for (const IndexedDisk& disk : disks) group.compared_disks[disk.index] = disk.disk;
    group.compared_record = inventory->record;
    if (group.id != kRootGroup) return;
    reconciled_incarnation_ = inventory->incarnation;
    callbacks_.on_reconciled();
  };
  co_return co_await ReconcileWithGroup(
      context_, *group.meta, inventory,
      {.group_id = group.id,
       .checks_lengths = [&](const IndexedDisk& disk) { return !group.HasCompared(disk); },
       .is_inventory_current =
           [&] { return !group.next_inventory && Clock::now() < next_listing_time_; },
       .on_compared = on_compared,
       .on_reconciled = on_reconciled});
}

}  // namespace stripeline
