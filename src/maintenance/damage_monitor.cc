#include "maintenance/damage_monitor.h"

#include <algorithm>
#include <utility>

#include "metadata/recovery.h"

namespace stripeline {
namespace {

constexpr Duration kUpdateInterval = 250ms;
// About 5 GB. A rack of 670 TB has 3 to 8 million.
constexpr size_t kMaxEntryCount = 32'000'000;

// A node gives its serving disks a cause until it has reconciled with every metadata group.
std::string DescribeLaggingNode(const proto::ClusterView& view) {
  for (int node = 0; node < view.statuses_size(); ++node) {
    const proto::NodeStatus& status = view.statuses(node);
    const auto& disks = status.load().disks();
    const auto disk = std::ranges::find(disks, proto::DISK_SERVING, &proto::DiskLoad::state);
    if (!status.alive() || disk == disks.end() || disk->cause().empty()) continue;
    return absl::StrCat(view.nodes(node).declaration().name(), " ", disk->cause());
  }
  return "";
}

}  // namespace

DamageMonitor::DamageMonitor(Executor executor, MetaGroups& meta, ClusterViewWatcher& cluster,
                             const NodeDirectory& directory, std::vector<Duration> repair_delays)
    : executor_(std::move(executor)),
      cluster_(cluster),
      directory_(directory),
      assessor_(std::move(repair_delays)) {
  const DamageScanner::Callbacks callbacks{
      .on_progress = [this] { has_progressed_.NotifyAll(); },
      .on_new_damaged_copy = [this](NodeId node) { on_new_damaged_copy_(node); },
      .is_memory_exhausted = [this] { return IsMemoryExhausted(); }};
  for (GroupId meta_group = 0; meta_group < meta.group_count(); ++meta_group) {
    scanners_.emplace_back(executor_, meta.group(meta_group), assessor_, callbacks);
  }
}

void DamageMonitor::Start() {
  UpdateNodes();
  for (DamageScanner& scanner : scanners_) scanner.Start();
  Spawn(executor_, RunUpdates());
  Spawn(executor_, RunReassessments());
  Spawn(executor_, RunRequestedChecks());
}

void DamageMonitor::UpdateNodes() {
  view_time_ = std::max(view_time_, cluster_.view_time());
  // Until the directory has settled, running nodes look dead in it.
  const Topology* task_topology = directory_.is_settled() ? &directory_.topology() : nullptr;
  for (const NodeId node :
       assessor_.Update(cluster_.view(), cluster_.topology(), task_topology, Clock::now())) {
    for (DamageScanner& scanner : scanners_) {
      scanner.UpdateNode(node);
      scanner.RequestCheck();
    }
    change_time_ = Clock::now();
    changed_nodes_.resize(std::max<size_t>(changed_nodes_.size(), node + 1));
    changed_nodes_[node] = true;
    has_changed_nodes_.Set();
  }
  if (std::string cause = DescribeLaggingNode(cluster_.view()); cause != lagging_node_cause_) {
    lagging_node_cause_ = std::move(cause);
    change_time_ = Clock::now();
    for (DamageScanner& scanner : scanners_) scanner.RequestCheck();
  }
  const uint32_t recovery_number = GetRecoveryNumber(cluster_.view().cluster());
  if (std::exchange(recovery_number_, recovery_number).value_or(recovery_number) !=
      recovery_number) {
    for (DamageScanner& scanner : scanners_) scanner.RescanNodes();
  }
}

void DamageMonitor::RequestCheck() { is_check_requested_.Set(); }

DamageCounts DamageMonitor::SumCounts() const {
  DamageCounts counts;
  for (const DamageScanner& scanner : scanners_) counts += scanner.table().counts();
  return counts;
}

std::optional<TimePoint> DamageMonitor::GetCheckTime() const {
  std::optional<TimePoint> time = view_time_;
  for (const DamageScanner& scanner : scanners_) time = std::min(time, scanner.check_time());
  return time;
}

std::string DamageMonitor::FindIncompleteCause(TimePoint time) const {
  size_t unscanned_count = 0;
  for (GroupId meta_group = 0; meta_group < meta_group_count(); ++meta_group) {
    const DamageScanner& scanner = scanners_[meta_group];
    if (!scanner.IsReachable())
      return absl::StrCat("metadata group ", meta_group, " is not answering");
    unscanned_count = std::max(unscanned_count, scanner.CountUnscannedNodes());
  }
  if (unscanned_count > 0) {
    return absl::StrCat("the copies of ", unscanned_count, " nodes ",
                        IsMemoryExhausted() ? "await memory for their scan" : "are being scanned");
  }
  if (view_time_ < time) return "the state of the nodes is not current";
  if (!lagging_node_cause_.empty()) return lagging_node_cause_;
  for (GroupId meta_group = 0; meta_group < meta_group_count(); ++meta_group) {
    // A node that has returned may have reported missing files.
    if (scanners_[meta_group].check_time() >= std::max(time, change_time_)) continue;
    return absl::StrCat("the damaged blocks of metadata group ", meta_group, " are being scanned");
  }
  return is_reassessing_ || has_changed_nodes_.is_set() ? "a change of nodes is being counted" : "";
}

Task<void> DamageMonitor::RunUpdates() {
  while (true) {
    co_await Sleep(kUpdateInterval);
    UpdateNodes();
  }
}

Task<void> DamageMonitor::RunReassessments() {
  while (true) {
    co_await has_changed_nodes_.Wait();
    has_changed_nodes_.Reset();
    is_reassessing_ = true;
    const std::vector<bool> changed_nodes = std::exchange(changed_nodes_, {});
    co_await VisitShards([&](size_t index) {
      size_t entry_count = 0;
      for (DamageScanner& scanner : scanners_) {
        entry_count += scanner.table().ReassessShard(index, changed_nodes);
      }
      return entry_count;
    });
    is_reassessing_ = false;
    has_progressed_.NotifyAll();
  }
}

Task<void> DamageMonitor::RunRequestedChecks() {
  while (true) {
    co_await is_check_requested_.Wait();
    is_check_requested_.Reset();
    if (!(co_await cluster_.Refresh()).ok()) continue;
    UpdateNodes();
    for (DamageScanner& scanner : scanners_) scanner.RequestCheck();
    has_progressed_.NotifyAll();
  }
}

bool DamageMonitor::IsMemoryExhausted() const {
  size_t entry_count = 0;
  for (const DamageScanner& scanner : scanners_) entry_count += scanner.table().size();
  return entry_count >= kMaxEntryCount;
}

}  // namespace stripeline
