#include "meta/gateway_gate.h"

#include "metadata/reader.h"

namespace stripeline {

absl::Status GatewayGate::AdmitPeer(const KeyValueReader& state, const std::string& peer_name) {
  const metadata::Reader reader(state);
  const size_t node_count =
      reader.GetOrDefault<proto::ClusterRecord>(metadata::kClusterKey).node_count();
  const std::string buckets = metadata::MakeKey(metadata::Table::kBucket);
  is_open_ = is_open_ || 2 * node_count >= config_.nodes.size() ||
             !reader.ListKeys(buckets, GetPrefixEnd(buckets), 1).empty();
  if (is_open_ || std::ranges::count(config_.gateways, peer_name, &ProcessConfig::name) == 0) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(
      absl::StrFormat("the cluster is empty, and only %d of its %d nodes have registered; start "
                      "half of them or, if "
                      "they belong to another cluster_id, restore a backup of the metadata",
                      node_count, config_.nodes.size()));
}

}  // namespace stripeline
