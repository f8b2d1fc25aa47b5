#include "node/disk_manager.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "metadata/disk_state.h"

namespace stripeline {
namespace {

constexpr Duration kStartProbeTimeout = 10s;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kSearchInterval = 2s;
// A disk that fails again soon after it was reopened waits twice as long for its next attempt.
constexpr Duration kMinRetryDelay = 5s;
constexpr Duration kMaxRetryDelay = 1h;
constexpr size_t kMaxCauseBytes = 300;

bool ContainsPath(const std::vector<proto::FoundDisk>& disks, const std::string& path) {
  return std::ranges::count(disks, path, &proto::FoundDisk::path) > 0;
}

bool IsExpected(const proto::NodeRecord& node, const std::string& path) {
  return std::ranges::count(node.expected_disks(), path, &proto::ExpectedDisk::path) > 0;
}

}  // namespace

DiskManager::DiskManager(const ProcessConfig& process, DiskOptions options, NodeContext& context,
                         MetaClient& meta, Callbacks callbacks)
    : process_(process),
      options_(std::move(options)),
      context_(context),
      meta_(meta),
      callbacks_(std::move(callbacks)) {}

bool DiskManager::IsRetryDue(DiskIndex index) const {
  const Retry& retry = retries_.at(index);
  return monitors_.at(index)->CanReopen() && Clock::now() >= retry.last_time + retry.delay;
}

bool DiskManager::IsRecorded(const std::string& disk_id) const {
  return std::ranges::count(record_.disks(), disk_id, &proto::DiskRecord::disk_id) > 0;
}

void DiskManager::SaveDiskLists() {
  if (record_.disks_size() <= 1) return;
  DiskPaths paths;
  // A disk that restored metadata has forgotten stays listed until it is recorded again.
  for (const auto& [index, monitor] : monitors_) {
    for (const proto::DiskRecord& disk : monitor->identity().listed_disks())
      paths[disk.disk_id()] = disk.path();
  }
  for (const proto::DiskRecord& disk : record_.disks()) {
    paths[disk.disk_id()] = disk.path();
    if (disk.mode() == proto::DISK_RETIRED) paths.erase(disk.disk_id());
  }
  for (const auto& [index, monitor] : monitors_) monitor->UpdateDiskList(paths);
}

Task<std::vector<proto::FoundDisk>> DiskManager::FindDisks(Duration timeout) {
  std::vector<proto::FoundDisk> disks;
  std::set<std::string> failed_paths;
  for (const auto& [index, monitor] : monitors_) {
    if (!IsRetryDue(index)) {
      disks.push_back(monitor->identity());
    } else if (monitor->state() == proto::DISK_FAILED) {
      failed_paths.insert(monitor->identity().path());
    }
  }
  const auto search = [&](std::vector<std::string> paths, bool may_create) -> Task<void> {
    Candidates candidates;
    for (const std::string& path : paths) {
      if (ContainsPath(disks, path)) continue;
      candidates[path] = {.may_create = may_create,
                          .must_be_writable = failed_paths.contains(path),
                          .is_expected = IsExpected(record_, path)};
    }
    for (proto::FoundDisk& disk : co_await finder_.FindDisks(std::move(candidates), timeout)) {
      disk.set_generation(last_generation_ + 1);
      disks.push_back(std::move(disk));
    }
  };
  co_await search({process_.disks.begin(), process_.disks.end()}, context_.incarnation == 0);
  // Disks that `disk add` has named need not be in the configuration.
  const auto is_configured = [&](const std::filesystem::path& path) {
    return std::ranges::count(process_.disks, path) > 0;
  };
  const auto is_missing = [&](const proto::DiskRecord& disk) {
    return disk.mode() != proto::DISK_RETIRED &&
           std::ranges::count(disks, disk.disk_id(), &proto::FoundDisk::disk_id) == 0;
  };
  std::vector<std::string> paths;
  for (const proto::ExpectedDisk& disk : record_.expected_disks()) paths.push_back(disk.path());
  // A missing disk may be at the path of any other.
  if (std::ranges::any_of(record_.disks(), is_missing)) {
    for (const proto::DiskRecord& disk : record_.disks()) {
      if (disk.mode() != proto::DISK_RETIRED) paths.push_back(disk.path());
    }
  }
  std::erase_if(paths, is_configured);
  co_await search(std::move(paths), /*may_create=*/false);
  // The empty directory that a disk has left behind is no new disk.
  std::set<std::string> missing_paths;
  for (const proto::DiskRecord& disk : record_.disks()) {
    if (is_missing(disk)) missing_paths.insert(disk.path());
  }
  std::erase_if(disks, [&](const proto::FoundDisk& disk) {
    return disk.cluster_id().empty() && !IsRecorded(disk.disk_id()) &&
           !is_configured(disk.path()) && !IsExpected(record_, disk.path()) &&
           !missing_paths.contains(disk.path());
  });
  if (context_.incarnation == 0) {
    meta_.ResumeFromMark(finder_.latest_mark(), callbacks_.request_reconcile);
  }
  co_return disks;
}

Task<absl::StatusOr<std::vector<proto::FoundDisk>>> DiskManager::ListDisksToRegister() {
  if (context_.incarnation == 0) {
    // Voters without a writer answer no query, and need the mark before they resume.
    co_await FindDisks(kStartProbeTimeout);
    proto::GetNodeRequest request;
    request.set_name(process_.name);
    const absl::StatusOr<proto::NodeRecord> record = co_await meta_.Call(request);
    if (!absl::IsNotFound(record.status())) {
      CO_ASSIGN_OR_RETURN(record_, record);
      if (record_.is_placeholder()) record_.clear_disks();
    }
  }
  std::vector<proto::FoundDisk> disks = co_await FindDisks(kStartProbeTimeout);
  // A running node registers again even if all its disks have failed.
  for (const auto& [index, monitor] : monitors_) {
    if (!ContainsPath(disks, monitor->identity().path())) disks.push_back(monitor->identity());
  }
  if (!disks.empty()) co_return disks;
  co_return absl::Status(
      finder_.is_probing() ? absl::StatusCode::kUnavailable : absl::StatusCode::kFailedPrecondition,
      finder_.GetError(process_.disks.front()));
}

void DiskManager::ApplyDecisions(const std::vector<proto::FoundDisk>& offered,
                                 const proto::RegisterNodeResponse& response) {
  const size_t count = std::min<size_t>(offered.size(), response.decisions_size());
  for (size_t position = 0; position < count; ++position) {
    const proto::DiskDecision& decision = response.decisions(static_cast<int>(position));
    proto::FoundDisk identity = offered[position];
    finder_.SetError(identity.path(), decision.refusal());
    if (!decision.refusal().empty()) continue;
    const bool is_new = identity.cluster_id().empty();
    identity.set_cluster_id(response.cluster_id());
    identity.set_node_id(response.node().node_id());
    identity.set_incarnation(response.node().incarnation());
    identity.set_rack_name(process_.rack);
    identity.set_node_name(process_.name);
    identity.clear_is_empty();
    // Restored metadata may give an open disk another index.
    std::erase_if(monitors_, [&](const auto& entry) {
      const auto& [index, monitor] = entry;
      const bool is_same_disk = monitor->identity().disk_id() == identity.disk_id();
      const bool is_same_index = index == decision.disk_index();
      if (!is_same_disk && !is_same_index) return false;
      // It is reopened only under a generation that `meta` has recorded for that purpose.
      const bool is_reopened = identity.generation() > monitor->identity().generation();
      if (is_same_disk && is_same_index && !is_reopened) {
        identity.set_generation(monitor->identity().generation());
        return false;
      }
      monitor->Close();
      return true;
    });
    const auto monitor = monitors_.find(decision.disk_index());
    if (monitor == monitors_.end()) {
      OpenDisk(decision.disk_index(), std::move(identity), is_new);
    } else if (monitor->second->identity().SerializeAsString() != identity.SerializeAsString()) {
      monitor->second->UpdateIdentity(std::move(identity));
    }
  }
  ApplyRecord(response.node());
}

void DiskManager::OpenDisk(DiskIndex index, proto::FoundDisk identity, bool is_new) {
  const TimePoint now = Clock::now();
  const auto [retry, is_first] = retries_.try_emplace(index);
  retry->second.delay = is_first || now - retry->second.last_time > 2 * kMaxRetryDelay
                            ? Duration::zero()
                            : std::clamp(2 * retry->second.delay, kMinRetryDelay, kMaxRetryDelay);
  retry->second.last_time = now;
  last_generation_ = std::max(last_generation_, identity.generation());
  const auto on_change = [this, index] {
    const bool is_serving =
        monitors_.contains(index) && monitors_.at(index)->state() == proto::DISK_SERVING;
    if (IsOpening(index) || (is_serving && context_.disks.TakeSkippedDelete(index)))
      callbacks_.request_reconcile();
    SaveDiskLists();
    state_changed_.NotifyAll();
    callbacks_.on_state_change();
  };
  const auto monitor = monitors_[index] =
      std::make_shared<DiskMonitor>(context_.disks, index, std::move(identity), on_change);
  Spawn(context_.executors.customer,
        [this, monitor, is_new] { return monitor->Run(options_, is_new); });
}

void DiskManager::ApplyRecord(const proto::NodeRecord& record) {
  // The reconcile reports the copies of a retired disk as missing.
  for (int index = 0; index < record.disks_size(); ++index) {
    const proto::DiskMode mode = GetDiskMode(record, index);
    if (!IsInUse(mode) && mode != GetDiskMode(record_, index)) callbacks_.request_reconcile();
  }
  record_ = record;
  std::erase_if(monitors_, [&](const auto& entry) {
    const auto& [index, monitor] = entry;
    const proto::DiskMode mode = GetDiskMode(record_, index);
    monitor->SetMode(mode);
    if (mode == proto::DISK_RETIRED) monitor->Close();
    return mode == proto::DISK_RETIRED;
  });
  SaveDiskLists();
  callbacks_.on_state_change();
}

void DiskManager::NoteRecordChecksum(uint32_t checksum) {
  if (checksum != ComputeRecordChecksum(record_)) is_record_stale_.Set();
}

Task<void> DiskManager::RunForever() {
  while (true) {
    co_await is_record_stale_.WaitFor(kSearchInterval);
    if (const absl::Status status = co_await Synchronize(); !status.ok()) {
      spdlog::warn("cannot update the disks: {}", ToStd(status.message()));
    }
  }
}

Task<absl::Status> DiskManager::Synchronize() {
  const uint64_t incarnation = context_.incarnation;
  if (is_record_stale_.is_set()) {
    is_record_stale_.Reset();
    proto::GetNodeRequest query;
    query.set_name(process_.name);
    CO_ASSIGN_OR_RETURN(const proto::NodeRecord record, co_await meta_.Call(query));
    // The agent registers again if the incarnation differs.
    if (record.incarnation() != context_.incarnation) co_return absl::OkStatus();
    if (record.SerializeAsString() != record_.SerializeAsString()) ApplyRecord(record);
  }
  const std::vector<proto::FoundDisk> offered = co_await FindDisks(kProbeTimeout);
  const auto is_attached = [&](const proto::FoundDisk& disk) {
    const auto is_recorded = std::bind_front(&DiskManager::IsRecorded, this);
    if (!std::ranges::all_of(disk.listed_disks(), is_recorded, &proto::DiskRecord::disk_id)) {
      return false;
    }
    return std::ranges::any_of(monitors_, [&](const auto& entry) {
      return entry.second->identity().path() == disk.path() && !IsRetryDue(entry.first);
    });
  };
  proto::AttachDisksRequest request;
  request.set_node_id(context_.node_id);
  request.set_incarnation(incarnation);
  request.mutable_disks()->Assign(offered.begin(), offered.end());
  std::string offer = request.SerializeAsString() + record_.SerializeAsString();
  if (std::ranges::all_of(offered, is_attached) || offer == refused_offer_)
    co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const auto response, co_await meta_.Call(std::move(request)));
  if (incarnation != context_.incarnation) co_return absl::OkStatus();
  const auto previous_monitors = monitors_;
  // An open disk that restored metadata had forgotten may hold files to adopt.
  const bool has_new_disks = response.node().disks_size() > record_.disks_size();
  const bool is_same_record = response.node().SerializeAsString() == record_.SerializeAsString();
  ApplyDecisions(offered, response);
  if (has_new_disks) callbacks_.request_reconcile();
  refused_offer_ = is_same_record && monitors_ == previous_monitors ? std::move(offer) : "";
  co_return absl::OkStatus();
}

Task<void> DiskManager::WaitUntilOpen(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  const auto is_opening = [](const auto& entry) {
    return entry.second->state() == proto::DISK_OPENING && !entry.second->disk();
  };
  while (std::ranges::any_of(monitors_, is_opening)) {
    if (!co_await state_changed_.WaitUntil(deadline)) break;
  }
}

bool DiskManager::IsOpening(DiskIndex index) const {
  return monitors_.contains(index) && monitors_.at(index)->state() == proto::DISK_OPENING;
}

void DiskManager::MarkReconciled(const IndexedDisk& disk) {
  if (monitors_.contains(disk.index)) monitors_.at(disk.index)->MarkReconciled(*disk.disk);
}

proto::DiskLoad DiskManager::GetDiskLoad(DiskIndex index) const {
  proto::DiskLoad load;
  const proto::DiskRecord& record = record_.disks(static_cast<int>(index));
  const auto entry = monitors_.find(index);
  const DiskMonitor* monitor = entry == monitors_.end() ? nullptr : entry->second.get();
  load.set_state(monitor != nullptr ? monitor->state() : proto::DISK_ABSENT);
  if (load.state() != proto::DISK_SERVING && !IsInUse(record.mode())) {
    load.set_state(proto::DISK_ABSENT);
    return load;
  }
  std::string cause = monitor != nullptr ? monitor->cause() : "no directory holds the disk";
  if (load.state() == proto::DISK_ABSENT && !finder_.GetError(record.path()).empty()) {
    cause = finder_.GetError(record.path());
  }
  // ServesReads must not hold for a read-only disk that has since stalled.
  if (load.state() == proto::DISK_FAILED && monitor->disk()) {
    const absl::Status stall = monitor->disk()->queue().CheckAvailable();
    if (!stall.ok()) cause = std::string(stall.message());
  }
  load.set_cause(absl::CHexEscape(cause.substr(0, kMaxCauseBytes)));
  if (monitor == nullptr || !monitor->disk()) return load;
  const StoreUsage usage = monitor->disk()->store().GetUsage();
  const DiskSpeed speed = monitor->disk()->queue().GetSpeed();
  load.set_capacity_bytes(usage.capacity_bytes);
  load.set_free_bytes(usage.free_bytes);
  load.set_used_bytes(usage.used_bytes);
  load.set_copy_count(usage.piece_count);
  load.set_access_seconds(static_cast<float>(ToSeconds(speed.access_time)));
  load.set_bytes_per_second(static_cast<float>(speed.bytes_per_s));
  return load;
}

void DiskManager::ReportLoad(proto::NodeLoad& load) {
  for (int index = 0; index < record_.disks_size(); ++index) *load.add_disks() = GetDiskLoad(index);
  for (const auto& [index, monitor] : monitors_) {
    if (!monitor->disk() || monitor->state() == proto::DISK_FAILED) continue;
    const StoreUsage usage = monitor->disk()->store().GetUsage();
    load.set_used_bytes(load.used_bytes() + usage.used_bytes);
    load.set_copy_count(load.copy_count() + usage.piece_count);
    load.set_capacity_bytes(load.capacity_bytes() + (monitor->takes_new_copies()
                                                         ? usage.capacity_bytes
                                                         : usage.used_bytes));
    if (!monitor->takes_new_copies()) continue;
    load.set_free_bytes(load.free_bytes() + usage.free_bytes);
    load.set_reserve_bytes(load.reserve_bytes() + usage.reserve_bytes);
    load.set_withheld_bytes(load.withheld_bytes() + usage.withheld_bytes);
  }
  const NodeMetrics& metrics = context_.metrics;
  metrics.used_bytes.Set(static_cast<double>(load.used_bytes()));
  metrics.free_bytes.Set(static_cast<double>(load.free_bytes()));
  metrics.piece_count.Set(static_cast<double>(load.copy_count()));
  const std::map<std::string, std::string> problems = ListProblems();
  for (const auto& [path, problem] : problems) {
    problem_gauges_[path] = &metrics.disk_problems.Add({{"disk", path}});
  }
  for (const auto& [path, gauge] : problem_gauges_) gauge->Set(problems.contains(path) ? 1 : 0);
}

std::map<std::string, std::string> DiskManager::ListProblems() const {
  std::map<std::string, std::string> problems;
  for (const std::filesystem::path& path : process_.disks) {
    if (std::ranges::count(record_.disks(), path.string(), &proto::DiskRecord::path) == 0) {
      problems[path] = "refused: " + finder_.GetError(path);
    }
  }
  for (const proto::ExpectedDisk& disk : record_.expected_disks()) {
    problems[disk.path()] = "expected: " + finder_.GetError(disk.path());
  }
  for (int index = 0; index < record_.disks_size(); ++index) {
    if (const proto::DiskLoad load = GetDiskLoad(index); !IsHealthy(load)) {
      problems[record_.disks(index).path()] = FormatDiskState(load.state()) + ": " + load.cause();
    }
  }
  return problems;
}

std::string DiskManager::DescribeProblems() const {
  return absl::StrJoin(ListProblems(), "", [](std::string* text, const auto& problem) {
    absl::StrAppend(text, "disk ", problem.first, " is ", problem.second, "\n");
  });
}

absl::Status DiskManager::CheckHealth() const {
  const auto count_disks = [&](proto::DiskState state) {
    return std::ranges::count(monitors_, state,
                              [](const auto& entry) { return entry.second->state(); });
  };
  if (count_disks(proto::DISK_OPENING) > 0) return absl::UnavailableError("opening disks");
  if (count_disks(proto::DISK_SERVING) == 0) return absl::UnavailableError("no disk serves");
  return absl::OkStatus();
}

}  // namespace stripeline
