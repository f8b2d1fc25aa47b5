#pragma once

#include <optional>

#include "client/meta_client.h"
#include "metadata/transaction.h"
#include "metalog/call_coalescer.h"
#include "metalog/replicated_store.h"

namespace stripeline {

// The link from the writer of a group to the root. It updates the group's copy of the root's tables
// (metadata/root_copy.h), has the root witness the group's history, and holds the root's view of
// the nodes' health. Used from the store's event loop. `store` and `root` must outlive it.
class RootLink {
 public:
  RootLink(ReplicatedStore& store, GroupId group, GroupId group_count, MetaClient& root)
      : store_(store), group_(group), group_count_(group_count), root_(root) {}

  // Acts while this member is the writer.
  Task<void> SyncForever();

  // Returns once the copy has every change that the root made before the call. Fails at once while
  // the root is known to be unreachable. Only on the writer.
  Task<absl::Status> CatchUp();

  // Whether this writer has asked the root since it took over, with or without success.
  bool HasTriedInThisTerm() const;
  // Whether the root has recently confirmed this writer's history and the nodes' health.
  bool IsCurrent() const;
  // The result of the latest sync.
  const absl::Status& status() const { return status_; }

  // Makes the transactions of `environment` use the root's failure detector. Unless IsCurrent, no
  // node counts as alive, so nothing is reclaimed, but any may report the copies of a write.
  void ProvideHealth(metadata::Environment& environment) const;

 private:
  Task<absl::Status> SyncAndRecord();
  // Returns whether another round must follow.
  Task<absl::StatusOr<bool>> SyncOnce();
  // As metadata::ApplySyncResponse.
  Task<absl::StatusOr<bool>> Apply(const ReadSnapshot& snapshot, proto::SyncGroupRequest request,
                                   proto::SyncGroupResponse response);
  std::optional<uint64_t> FindLocalTerm() const;
  const proto::NodeStatus* FindException(NodeId node_id) const;
  bool IsNodeAlive(NodeId node_id) const;

  ReplicatedStore& store_;
  const GroupId group_;
  const GroupId group_count_;
  MetaClient& root_;
  metalog::CallCoalescer<absl::Status> syncs_{[this] { return SyncAndRecord(); }};
  absl::Status status_;
  std::optional<uint64_t> term_;  // Of the latest sync.
  TimePoint start_time_;          // Of the latest sync.
  TimePoint current_until_;
  bool is_report_due_ = false;  // Of changes that the group has applied.
  proto::HistoryMark checked_mark_;
  uint64_t liveness_version_ = 0;
  proto::NodeLiveness liveness_;
};

}  // namespace stripeline
