#include "monitoring/cluster_report.h"

#include <boost/asio/this_coro.hpp>
#include <utility>

#include "client/meta_listings.h"
#include "monitoring/job_summary.h"
#include "monitoring/space_monitor.h"

namespace stripeline {
namespace {

constexpr Duration kMetaTimeout = 2s;

Task<absl::Status> ReadMetadata(MetaClient& meta, ClusterViewWatcher& cluster,
                                ClusterReport& report) {
  CO_RETURN_IF_ERROR(co_await cluster.Refresh(kMetaTimeout));
  CO_ASSIGN_OR_RETURN(const auto stored, co_await FetchJobs(meta, kMetaTimeout));
  CO_ASSIGN_OR_RETURN(report.history, ParseJobHistory(stored, GetUnixMilliseconds()));
  co_return absl::OkStatus();
}

}  // namespace

Task<ClusterReport> CollectClusterReport(const ClusterConfig& config, MetaGroups& groups) {
  MetaClient& meta = groups.root();
  ClusterReport report;
  ClusterViewWatcher cluster(co_await asio::this_coro::executor, meta);
  const absl::Status status = co_await ReadMetadata(meta, cluster, report);
  report.metadata_error = std::string(status.message());
  report.roles = co_await ProbeRoles(config, cluster.view());
  if (status.ok()) {
    report.roles.insert(report.roles.begin(), {"Nodes", ListNodeHealth(config, cluster)});
    report.disks = ListDiskHealth(cluster);
    const auto probe_groups = [&]() -> Task<void> {
      report.groups = co_await ProbeGroups(groups, cluster.view());
    };
    const auto fetch_space = [&]() -> Task<void> {
      report.space = co_await FetchSpaceReport(groups, cluster);
    };
    std::vector<Task<void>> requests;
    requests.push_back(probe_groups());
    requests.push_back(fetch_space());
    co_await WhenAll(std::move(requests));
  }
  co_return report;
}

}  // namespace stripeline
