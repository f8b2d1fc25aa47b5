#include "gateway/storage/group_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace stripeline::gateway {
namespace {

constexpr Duration kProbeInterval = 1s;
// A group that fails a probe is down. Queries do not wait for a failover of the writer.
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kDownProbeInterval = 100ms;

}  // namespace

GroupMonitor::GroupMonitor(Executor executor, MetaGroups& meta, const ClusterViewWatcher& watcher)
    : executor_(std::move(executor)), meta_(meta), watcher_(watcher), groups_(kMaxGroupCount) {}

void GroupMonitor::Start() {
  answer_time_ = Clock::now();
  meta_.ForEachGroup([this](GroupId group) { Spawn(executor_, MonitorGroup(group)); });
}

absl::StatusOr<GroupMonitor::Ticket> GroupMonitor::AdmitRequest(std::optional<GroupId> group) {
  std::atomic<int>& count = group ? groups_[*group].request_count : cross_group_request_count_;
  Ticket ticket(&count);
  if (++count <= kMaxWaitingRequestCount) return ticket;
  const GroupId end = group ? *group + 1 : meta_.group_count();
  for (GroupId needed = group.value_or(0); needed < end; ++needed) {
    if (IsDown(needed)) {
      return absl::UnavailableError(absl::StrCat("metadata group=", needed, " does not answer"));
    }
  }
  return ticket;
}

// An idle gateway with a current cluster view sends no probes.
Task<void> GroupMonitor::MonitorGroup(GroupId group) {
  Group& state = groups_[group];
  while (true) {
    co_await Sleep(state.is_down ? kDownProbeInterval : kProbeInterval);
    const bool has_other_groups = meta_.group_count() > 1;
    answer_time_ = std::max(answer_time_, watcher_.view_time());
    // Queries can succeed without a writer, so a late cluster view is not yet a failure.
    const bool is_view_late = Clock::now() - watcher_.view_time() >= kProbeInterval;
    const bool is_needed = state.request_count > 0 || cross_group_request_count_ > 0;
    if (!is_view_late && !state.is_down && !(has_other_groups && is_needed)) continue;
    // Like the lookup of an S3 request, it needs a quorum.
    const auto lease = co_await meta_.group(group).Call(
        proto::GetLeaseRequest(), has_other_groups ? kProbeTimeout : kDefaultMetaTimeout);
    if (lease.ok()) answer_time_ = Clock::now();
    if (!has_other_groups || state.is_down.exchange(!lease.ok()) != lease.ok()) continue;
    if (lease.ok()) {
      spdlog::info("metadata group={} answers again", group);
    } else {
      spdlog::warn("metadata group={} is down: {}", group, ToStd(lease.status().message()));
      // It cannot tell of the slots that it has given away.
      if (group != kRootGroup)
        (co_await meta_.ReloadSlotMap(kRootGroup, kProbeTimeout)).IgnoreError();
    }
  }
}

}  // namespace stripeline::gateway
