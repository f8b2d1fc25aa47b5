#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "base/version.h"
#include "client/cluster_snapshot.h"
#include "gateway/storage/read_cost_model.h"

namespace stripeline::gateway {

// One version of the cluster view. It is immutable, so all event loops share it.
class ClusterState {
 public:
  explicit ClusterState(std::shared_ptr<const ClusterSnapshot> snapshot)
      : snapshot_(std::move(snapshot)), topology_(snapshot_->topology()) {}

  const Topology& topology() const { return topology_; }
  uint32_t GetClusterVersion() const { return snapshot_->cluster().format_version(); }
  // Whether no process of the previous version runs.
  bool IsUpgraded() const { return GetClusterVersion() >= kProtocolVersion; }
  uint64_t GetStoredBytes() const;

  // False for a node that registered after this version.
  bool IsNodeKnown(NodeId node) const { return node < topology_.node_count(); }
  bool IsNodeAlive(NodeId node) const;
  bool CanRead(const proto::BlockCopy& copy) const;

  // These require IsNodeKnown.
  Address GetAddress(NodeId node) const;
  ReadTarget GetReadTarget(const proto::BlockCopy& copy) const;

  // Returns how long `byte_count` bytes take to reach `node` over its idle links.
  Duration GetTransferTime(NodeId node, uint64_t byte_count) const;

  // Returns whether `meta` may refuse a copy of `block`.
  bool HasStaleCopy(const proto::WrittenBlock& block) const;
  // Returns whether a copy of `block` is unavailable, or all are in maintenance.
  bool NeedsOtherHolders(const proto::WrittenBlock& block) const;
  // Returns how many copies of `block` are on dead nodes or failed disks.
  int CountUnavailableCopies(const proto::WrittenBlock& block) const;

 private:
  const std::shared_ptr<const ClusterSnapshot> snapshot_;
  const Topology& topology_;
};

}  // namespace stripeline::gateway
