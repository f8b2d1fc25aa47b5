#pragma once

#include "base/status.h"
#include "config/cluster_config.h"
#include "metadata/key_value.h"

namespace stripeline {

// Voters that have lost all their state form a new, empty cluster, which the nodes with data refuse
// to join. Gateways must not answer from it, so a cluster without buckets serves them only once
// half of the configured nodes have registered.
class GatewayGate {
 public:
  explicit GatewayGate(const ClusterConfig& config) : config_(config) {}

  // Returns Unavailable if `peer_name` is a gateway that must wait.
  absl::Status AdmitPeer(const KeyValueReader& state, const std::string& peer_name);

  bool is_open() const { return is_open_; }

 private:
  const ClusterConfig& config_;
  bool is_open_ = false;
};

}  // namespace stripeline
