#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/cluster_view.h"
#include "client/meta_groups.h"
#include "maintenance/forgotten_stripes.h"
#include "maintenance/fsck_report.h"
#include "maintenance/scan_progress.h"
#include "net/rpc.h"
#include "placement/placement.h"

namespace stripeline {

enum class FsckScope : uint8_t {
  kFull,   // Reads every file, and checks every record.
  kQuick,  // Checks the presence of every file, and every record.
  // Checks the presence of every file. Reads the files and checks the records of only those blocks
  // for which a file that the metadata lacks could matter, which is enough to end a freeze.
  kChanges,
};

struct FsckOptions {
  FsckScope scope = FsckScope::kFull;
  bool report_to_meta = true;     // Bad copies are then repaired, and orphans deleted.
  bool force_unfreeze = false;    // Ends a freeze despite problems, unless that is unsafe.
  bool accept_data_loss = false;  // With `force_unfreeze`.
  bool resume = false;            // Continues an interrupted run with the same options, if any.
  double disk_share = 0.25;       // Of each disk's time.
  std::optional<double> bytes_per_second;  // Read from each node's disks together.
  int max_pieces_per_rack = 0;
  PlacementOptions placement;
  // Gets the number of blocks that repair must replicate before `force_unfreeze` takes effect.
  std::function<void(size_t)> on_repair_wait = [](size_t) {};
};

// A shortened file that its node has proposed as the replacement of an unreadable block.
struct ProposedFile {
  proto::VerifiedCopy copy;
  proto::BlockOrigin origin;  // Of a merged file, that of the unreadable block.
  bool is_merged = false;
};

// What the checks share. Safe on a cluster in use: a finding is confirmed against the current
// metadata before it is reported.
struct FsckContext {
  // Returns the group that owns a block, copy or stripe.
  MetaClient& GetOwner(std::string_view id) {
    return meta.group(meta.FindIdGroup(id).value_or(kRootGroup));
  }

  // Ends the check of `node`, unless `status` is OK.
  void RecordNodeResult(NodeId node, const absl::Status& status);

  MetaGroups& meta;
  ClusterViewWatcher& cluster;
  RpcClient& rpc;
  FsckOptions options;
  FsckReport report;
  FsckProgress progress;
  ForgottenStripes forgotten_stripes;  // Filled by CheckDisks.
  // For each node that CheckDisks has checked, the disks whose files it has seen.
  std::map<NodeId, DiskMask> checked_disks;
  std::set<NodeId> failed_nodes;
  std::map<NodeId, DiskMask> skipped_disks;  // With listed copies, but out of service.
  // The blocks that forgotten stripes hold, but for those that RebuildLostBlocks found undecodable.
  std::set<std::string> protected_block_ids;
  // The blocks of unindexed files of version 0.1.0 without a manifest. Any may be a parity.
  std::vector<std::string> possible_parity_block_ids;
  std::map<std::string, std::vector<ProposedFile>> proposed_files;  // By original block ID.
  std::set<std::string> origin_block_ids;  // The original blocks of all unindexed shortened files.
  std::optional<std::string> unchecked_storage;  // FindUncheckedStorage after CheckDisks.
  // For FsckScope::kChanges: the blocks whose listed copies have been read or found absent.
  std::set<std::string> changed_block_ids;
  bool has_unreadable_block = false;  // One of them that objects use.
  // Of CheckRecords: unreadable data blocks whose copies are all damaged, and those with objects.
  std::set<std::string> lost_block_ids;
  std::set<std::string> used_damaged_block_ids;
};

inline bool IsDiskChecked(const FsckContext& context, NodeId node, DiskIndex disk_index) {
  const auto disks = context.checked_disks.find(node);
  return disks != context.checked_disks.end() && disks->second[disk_index];
}

// Runs all the checks below, and ends a freeze of deletes if their result allows it. The findings
// are in context.report.
Task<absl::Status> RunFsck(FsckContext& context, const ClusterConfig& config);

// Compares every node's files with the copy index and with the recorded checksums, and has the
// nodes adopt the unindexed files that blocks need.
Task<absl::Status> CheckDisks(FsckContext& context);

// Returns the blocks that are damaged, and those that an unindexed file holds, protects or
// replaces.
Task<absl::StatusOr<std::set<std::string>>> ListChangedBlocks(FsckContext& context);

// Reads the listed copies of these blocks and of their stripes, unless it has done so before, and
// adds them to `changed_block_ids`. Returns whether one was bad.
Task<absl::StatusOr<bool>> VerifyChangedBlocks(FsckContext& context,
                                               const std::set<std::string>& block_ids);

// Decodes the unreadable blocks that forgotten stripes hold, and has them adopted.
Task<void> RebuildLostBlocks(FsckContext& context);

// Returns the names of the configured nodes that the metadata lacks.
std::vector<std::string> ListUnregisteredNodes(const ClusterConfig& config,
                                               const proto::ClusterView& view);

// Returns what the operator must do about the nodes and disks in use that CheckDisks has not seen.
std::optional<std::string> FindUncheckedStorage(const FsckContext& context,
                                                const ClusterConfig& config);

// Runs after the other checks. Waits until every block of `protected_block_ids` survives the loss
// of two nodes, and passes the number of awaited blocks to `on_wait` first. Returns why an end of
// the freeze could now delete files that known blocks need.
Task<absl::StatusOr<std::optional<std::string>>> FindUnfreezeRefusal(
    FsckContext& context, const ClusterConfig& config, bool accept_data_loss,
    std::function<void(size_t)> on_wait);

// Checks each object's blocks, each block's copies, and each stripe's placement and fingerprints.
Task<absl::Status> CheckRecords(FsckContext& context);

// Checks the blocks of `changed_block_ids`, those with a copy out of service, and their stripes.
Task<absl::Status> CheckChangedRecords(FsckContext& context);

}  // namespace stripeline
