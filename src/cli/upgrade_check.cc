#include "cli/upgrade_check.h"

#include "base/version.h"
#include "client/cluster_view.h"

namespace stripeline {

Task<absl::Status> CheckClusterIsUpgraded(ClientContext& context, MetaClient& meta,
                                          std::string feature) {
  ClusterViewWatcher cluster(context.executor, meta);
  CO_RETURN_IF_ERROR(co_await cluster.Refresh());
  const uint32_t version = cluster.view().cluster().format_version();
  if (version > kPreviousProtocolVersion) co_return absl::OkStatus();
  co_return absl::FailedPreconditionError(absl::StrCat(
      feature, " needs version ", kVersion, " in every process: cluster_version=", version));
}

}  // namespace stripeline
