#include "monitoring/space_monitor.h"

#include <algorithm>
#include <utility>

#include "maintenance/scan_progress.h"

namespace stripeline {
namespace {

constexpr const char* kHistoryName = "space-history";
constexpr Duration kMetaTimeout = 4s;
constexpr Duration kStartDelay = 2s;  // Nodes report their space in this time.
constexpr Duration kPollInterval = 15s;

Task<std::optional<proto::SpaceHistory>> FetchHistory(MetaClient& root) {
  proto::GetScanProgressRequest request;
  request.set_name(kHistoryName);
  const auto response = co_await root.Call(std::move(request), kMetaTimeout);
  if (!response.ok()) co_return std::nullopt;
  proto::SpaceHistory history;
  if (!history.ParseFromString(response->progress())) history.Clear();
  co_return history;
}

Task<OldestDeletion> FetchOldestDeletion(MetaGroups& groups, const ClusterViewWatcher& cluster) {
  const auto responses = co_await groups.CallAll(proto::GetOldestDeletionRequest(), kMetaTimeout);
  const int64_t now_unix_ms = GetUnixMilliseconds();
  const auto add_time = [&](int64_t unix_ms, std::optional<Duration>& age) {
    // The time of an uncommitted tail may be in the future.
    if (unix_ms == 0) return;
    age = std::max<Duration>(age.value_or(0s), std::chrono::milliseconds(now_unix_ms - unix_ms));
  };
  OldestDeletion oldest{.is_complete = true,
                        .retained_object_count = cluster.view().space().retained_object_count()};
  for (const auto& response : responses) {
    if (!response.ok() || response->is_lower_bound()) oldest.is_complete = false;
    if (!response.ok()) continue;
    add_time(response->hole_unix_ms(), oldest.hole_age);
    add_time(response->tombstone_unix_ms(), oldest.file_age);
  }
  co_return oldest;
}

}  // namespace

Task<SpaceReport> FetchSpaceReport(MetaGroups& groups, const ClusterViewWatcher& cluster) {
  SpaceReport report;
  std::optional<proto::SpaceHistory> history;
  if (SupportsParallelScans(cluster)) {
    history = co_await FetchHistory(groups.root());
    report.oldest_deletion = co_await FetchOldestDeletion(groups, cluster);
  }
  report.trend = ComputeSpaceTrend(cluster.view(), GetUnixMilliseconds(),
                                   std::move(history).value_or(proto::SpaceHistory()));
  co_return report;
}

Task<void> SpaceMonitor::RunForever() {
  co_await Sleep(kStartDelay);
  while (true) {
    if (!SupportsParallelScans(cluster_)) {
      co_await Sleep(kStartDelay);
      continue;
    }
    co_await RecordSample();
    oldest_deletion_ = co_await FetchOldestDeletion(groups_, cluster_);
    co_await Sleep(kPollInterval);
  }
}

Task<void> SpaceMonitor::RecordSample() {
  if (!history_) history_ = co_await FetchHistory(groups_.root());
  if (history_ && AddSpaceSample(cluster_.view(), GetUnixMilliseconds(), *history_)) {
    co_await StoreScanProgress(groups_.root(), kHistoryName, history_->SerializeAsString());
  }
}

SpaceReport SpaceMonitor::GetReport() const {
  return {.trend = ComputeSpaceTrend(cluster_.view(), GetUnixMilliseconds(),
                                     history_.value_or(proto::SpaceHistory())),
          .oldest_deletion = oldest_deletion_};
}

}  // namespace stripeline
