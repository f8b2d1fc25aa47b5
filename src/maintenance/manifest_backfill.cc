#include "maintenance/manifest_backfill.h"

#include <absl/random/random.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "maintenance/verification.h"
#include "metadata/disk_state.h"

namespace stripeline {
namespace {

constexpr size_t kMaxRunningNodeCount = 64;
// Each parity of a page costs a lookup of its stripe.
constexpr uint32_t kPageCopyCount = 256;
constexpr Duration kPollInterval = 500ms;
constexpr Duration kManifestTimeout = 30s;
constexpr Duration kMinRetryDelay = 2s;
constexpr Duration kMaxRetryDelay = 10min;

}  // namespace

void ManifestBackfill::Start() {
  StartDueNodes();
  Spawn(executor_, StartNodesForever());
}

Task<void> ManifestBackfill::WaitUntilIdle(Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (!running_nodes_.empty() && Clock::now() < deadline) {
    co_await pass_finished_.WaitUntil(deadline);
  }
}

Task<void> ManifestBackfill::StartNodesForever() {
  while (true) {
    co_await Sleep(kPollInterval);
    StartDueNodes();
  }
}

bool ManifestBackfill::IsDue(const proto::NodeRecord& node) const {
  if (!AwaitsManifests(node) || !cluster_.topology().node_state(node.node_id()).alive ||
      running_nodes_.contains(node.node_id())) {
    return false;
  }
  const auto pass = last_passes_.find(node.node_id());
  return pass == last_passes_.end() || Clock::now() >= pass->second.retry_time;
}

void ManifestBackfill::StartDueNodes() {
  std::vector<NodeId> nodes;
  for (const proto::NodeRecord& node : cluster_.view().nodes()) {
    if (IsDue(node)) nodes.push_back(node.node_id());
  }
  std::ranges::shuffle(nodes, absl::BitGen());
  for (const NodeId node : nodes) {
    if (running_nodes_.size() == kMaxRunningNodeCount) break;
    running_nodes_.insert(node);
    Spawn(executor_, RunPass(node));
  }
}

Task<void> ManifestBackfill::RunPass(NodeId node) {
  Pass& pass = last_passes_[node];
  proto::ConfirmManifestsRequest confirmation;
  confirmation.set_node_id(node);
  confirmation.set_incarnation(cluster_.node(node).incarnation());
  absl::Status status = co_await StoreNodeManifests(node);
  if (status.ok()) {
    status = (co_await meta_.Call(confirmation)).status();
  }
  if (status.ok()) {
    pass.retry_time = TimePoint::max();
  } else {
    spdlog::warn("cannot store the manifests of node_id={}: {}", node, status.ToString());
    pass.retry_delay = std::clamp(2 * pass.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    pass.retry_time = Clock::now() + pass.retry_delay;
  }
  running_nodes_.erase(node);
  StartDueNodes();
  pass_finished_.NotifyAll();
}

Task<absl::Status> ManifestBackfill::StoreNodeManifests(NodeId node) {
  proto::ListNodeCopiesRequest request;
  request.set_node_id(node);
  request.set_limit(kPageCopyCount);
  absl::Status write_status;
  CO_RETURN_IF_ERROR(co_await meta_.VisitPages(request, [&](const proto::ListCopiesResponse& page) {
    return StorePageManifests(node, page, write_status);
  }));
  co_return write_status;
}

Task<absl::Status> ManifestBackfill::StorePageManifests(NodeId node,
                                                        const proto::ListCopiesResponse& page,
                                                        absl::Status& write_status) {
  CO_ASSIGN_OR_RETURN(std::vector<ExpectedCopy> copies, co_await LookupExpectedCopies(meta_, page));
  std::erase_if(copies, [](const ExpectedCopy& copy) { return !copy.source.is_parity(); });
  CO_ASSIGN_OR_RETURN(const auto requests, co_await LookupManifests(meta_, copies));
  for (const proto::AddManifestRequest& request : requests) {
    const auto added = co_await client_.Call<proto::AddManifestResponse>(
        cluster_.GetAddress(node), request, {.timeout = kManifestTimeout});
    write_status.Update(added.status());
    if (!cluster_.topology().node_state(node).alive) CO_RETURN_IF_ERROR(added.status());
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline
