#include "node/disk_set.h"

#include <algorithm>
#include <random>

namespace stripeline {
namespace {

constexpr size_t kRememberedChoiceCount = 50'000;
constexpr size_t kMaxDeferredDeleteCount = 100'000;
// A disk with a request this old is a last resort, well before it counts as stalled.
constexpr Duration kSuspectStallTime = 500ms;
constexpr double kLastResortFactor = 1e-9;
// Measured rates of equal disks differ by less than this factor.
constexpr double kSlowDiskRatio = 2;

}  // namespace

DiskSet::~DiskSet() {
  for (const auto& [index, disk] : ListDisks()) disk->queue().Stop();
}

void DiskSet::SetDisk(DiskIndex index, std::shared_ptr<Disk> disk, bool takes_new_copies) {
  const std::scoped_lock lock(mutex_);
  STRIPELINE_CHECK(disk || !takes_new_copies);
  entries_[index] = {.disk = std::move(disk), .takes_new_copies = takes_new_copies};
}

void DiskSet::RemoveDisk(DiskIndex index) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(index);
}

absl::StatusOr<std::shared_ptr<Disk>> DiskSet::FindDisk(DiskIndex index) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(index);
  if (entry != entries_.end() && entry->second.disk) return entry->second.disk;
  return absl::UnavailableError(absl::StrCat("the disk is out of service: disk_index=", index));
}

absl::StatusOr<IndexedDisk> DiskSet::ChooseDisk(CopyId copy_id, uint64_t length,
                                                SpaceClass space_class) {
  std::unique_lock lock(mutex_);
  if (!recent_choices_.contains(copy_id)) {
    ASSIGN_OR_RETURN(const DiskIndex drawn, DrawDisk(length, space_class));
    recent_choices_[copy_id] = drawn;
    choice_order_.push_back(copy_id);
    if (choice_order_.size() > kRememberedChoiceCount) {
      recent_choices_.erase(choice_order_.front());
      choice_order_.pop_front();
    }
  }
  const DiskIndex index = recent_choices_.at(copy_id);
  lock.unlock();
  ASSIGN_OR_RETURN(std::shared_ptr<Disk> disk, FindDisk(index));
  return IndexedDisk{.index = index, .disk = std::move(disk)};
}

absl::StatusOr<DiskIndex> DiskSet::DrawDisk(uint64_t length, SpaceClass space_class) {
  std::vector<IndexedDisk> candidates;
  double best_rate = 0;
  for (const auto& [index, entry] : entries_) {
    if (!entry.takes_new_copies || !IsWorking(*entry.disk)) continue;
    candidates.push_back({index, entry.disk});
    best_rate = std::max(best_rate, entry.disk->queue().GetSpeed().bytes_per_s);
  }
  if (candidates.empty()) return absl::UnavailableError("no disk of the node takes new copies");
  std::vector<double> weights;
  for (const auto& [index, disk] : candidates) {
    const uint64_t available_bytes = disk->store().GetUsage().GetAvailableBytes(space_class);
    double& weight = weights.emplace_back(static_cast<double>(available_bytes) + 1);
    // If no disk has room, the copy may still end short of `length`, or its store says so.
    if (available_bytes < length) weight *= kLastResortFactor / static_cast<double>(length);
    const double rate = disk->queue().GetSpeed().bytes_per_s;
    if (rate > 0 && rate * kSlowDiskRatio < best_rate) weight *= rate / best_rate;
    if (disk->queue().GetStallTime() > kSuspectStallTime) weight *= kLastResortFactor;
  }
  // Background work runs at the pace of a node's busiest disk, and only its outputs can even it
  // out.
  if (space_class == SpaceClass::kMaintenance) {
    const auto get_cost = [&](size_t position) {
      return static_cast<double>(candidates[position].disk->planned_bytes() + length) /
             weights[position];
    };
    size_t best = 0;
    for (size_t position = 1; position < candidates.size(); ++position) {
      if (get_cost(position) < get_cost(best)) best = position;
    }
    return candidates[best].index;
  }
  std::discrete_distribution<size_t> distribution(weights.begin(), weights.end());
  const IndexedDisk& first = candidates[distribution(generator_)];
  const IndexedDisk& second = candidates[distribution(generator_)];
  return second.disk->queue().EstimateReadWait() < first.disk->queue().EstimateReadWait()
             ? second.index
             : first.index;
}

std::vector<IndexedDisk> DiskSet::ListDisks() const {
  const std::scoped_lock lock(mutex_);
  std::vector<IndexedDisk> disks;
  disks.reserve(entries_.size());
  for (const auto& [index, entry] : entries_) {
    if (entry.disk) disks.push_back({index, entry.disk});
  }
  return disks;
}

std::set<DiskIndex> DiskSet::ListIndexes() const {
  const std::scoped_lock lock(mutex_);
  std::set<DiskIndex> indexes;
  for (const auto& [index, entry] : entries_) indexes.insert(index);
  return indexes;
}

void DiskSet::DeferDeletes(DiskIndex index, std::span<const CopyId> copy_ids) {
  const std::scoped_lock lock(mutex_);
  auto& deferred = deferred_deletes_[index];
  if (deferred.size() >= kMaxDeferredDeleteCount) return;
  deferred.insert(copy_ids.begin(), copy_ids.end());
}

void DiskSet::ForgetDeferredDeletes(DiskIndex index, std::span<const CopyId> copy_ids) {
  const std::scoped_lock lock(mutex_);
  for (const CopyId copy_id : copy_ids) deferred_deletes_[index].erase(copy_id);
}

std::vector<CopyId> DiskSet::ListDeferredDeletes(DiskIndex index) {
  const std::scoped_lock lock(mutex_);
  const auto& deferred = deferred_deletes_[index];
  return {deferred.begin(), deferred.end()};
}

bool DiskSet::IsDeleteDeferred(DiskIndex index, CopyId copy_id) {
  const std::scoped_lock lock(mutex_);
  return deferred_deletes_[index].contains(copy_id);
}

void DiskSet::NoteSkippedDelete(DiskIndex index) {
  const std::scoped_lock lock(mutex_);
  skipped_delete_indexes_.insert(index);
}

bool DiskSet::TakeSkippedDelete(DiskIndex index) {
  const std::scoped_lock lock(mutex_);
  return skipped_delete_indexes_.erase(index) > 0;
}

bool DiskSet::MayHaveDeferredDelete(DiskIndex index, CopyId copy_id) {
  const std::scoped_lock lock(mutex_);
  const auto& deferred = deferred_deletes_[index];
  return deferred.size() >= kMaxDeferredDeleteCount || deferred.contains(copy_id);
}

}  // namespace stripeline
