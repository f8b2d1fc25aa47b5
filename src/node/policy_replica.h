#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "client/meta_client.h"
#include "metadata/policy.h"
#include "node/node_context.h"

namespace stripeline {

// A node's copy of the records of metadata/policy.h, in the file `policy` of each of its disks.
class PolicyReplica {
 public:
  // Calls `on_stored` when stored_unix_ms() has changed.
  PolicyReplica(NodeContext& context, MetaClient& meta, std::function<void()> on_stored)
      : context_(context), meta_(meta), on_stored_(std::move(on_stored)) {}

  Task<void> RunForever();

  void NoteHeartbeat(const proto::NodeHeartbeatResponse& response);

  // Called if the node starts without any of its previous disks, and so without their records.
  void NoteAllDisksAreNew() { is_former_holder_ = has_only_new_disks_ = true; }

  int64_t stored_unix_ms() const { return stored_unix_ms_; }

 private:
  using Records = std::map<int64_t, proto::PolicyRecord>;  // By time.

  struct DiskFile {
    std::weak_ptr<Disk> disk;  // A disk that is opened again is read again.
    uint64_t digest = 0;
    bool is_former_holder = false;
  };

  void SetRecords(Records records);
  void UpdateHolderState();
  Task<void> LoadFiles();
  Task<void> StoreFiles();
  Task<absl::Status> Synchronize();
  // These return the digest of `meta`.
  Task<absl::StatusOr<uint64_t>> FetchRecords(Records records);
  Task<absl::StatusOr<uint64_t>> OfferRecords();

  NodeContext& context_;
  MetaClient& meta_;
  std::function<void()> on_stored_;
  Records records_;
  uint64_t digest_ = 0;  // Of `records_`.
  bool is_former_holder_ = false;
  // The node was a holder when the current recovery began, and so lacks none of the lost records.
  bool was_holder_before_recovery_ = false;
  bool has_only_new_disks_ = false;  // The only cause of `is_former_holder_`.
  bool is_meta_incomplete_ = false;
  std::string branch_id_;  // Of the latest heartbeat. A restore starts another branch.
  std::optional<uint64_t> meta_digest_;
  std::optional<bool> is_holder_;  // According to the latest heartbeat.
  // While `meta` lacks some of `records_`, they are offered again when its digest changes, and at
  // intervals, because another recovery discards the votes.
  std::optional<uint64_t> offered_digest_;
  TimePoint next_offer_time_;
  std::map<DiskIndex, DiskFile> files_;
  int64_t stored_unix_ms_ = metadata::kPolicyNotLoaded;
  Event has_digest_;
};

}  // namespace stripeline
