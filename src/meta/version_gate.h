#pragma once

#include <string>

#include "config/cluster_config.h"
#include "meta/peer_versions.h"
#include "metalog/replicated_store.h"
#include "net/rpc.h"

namespace stripeline {

// Raises the cluster version (base/version.h) once every process has it, and from then on refuses
// each call from a process of an earlier version. Every role depends on the metadata, so such a
// process does nothing more. The constructor's arguments must outlive the gate.
class VersionGate {
 public:
  VersionGate(RoleContext& context, ReplicatedStore& store, RpcServer& server);

  // Returns Unavailable if `peer` runs a release before the previous one.
  absl::Status CheckRelease(const PeerIdentity& peer, const proto::MetaRequest& request);

  // Runs forever, and acts while this member is the writer.
  Task<void> RaiseVersionWhenUpgraded();

 private:
  absl::Status AdmitPeer(const PeerIdentity& peer);
  Task<void> CollectPeerVersions(const ProcessConfig& meta);

  const ClusterConfig& config_;
  ReplicatedStore& store_;
  RpcClient client_;
  PeerVersionTable versions_;
  ReleaseFilter release_filter_;
  bool is_upgrading_ = true;  // As of the last poll.
};

}  // namespace stripeline
