#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/units.h"
#include "client/cluster_view.h"
#include "client/meta_client.h"
#include "maintenance/forgotten_stripes.h"
#include "net/rpc.h"
#include "placement/placement.h"

namespace stripeline {

// The kind of problem of a lost block whose decoding may succeed when it is repeated.
inline constexpr const char* kFailedRebuild = "failed_rebuild";
inline constexpr const char* kUnreadableObject = "unreadable_object";
inline constexpr const char* kUnconfirmedFile = "unconfirmed_file";

struct FsckOptions {
  bool verify_contents = true;           // Otherwise only the presence of files is checked.
  bool report_to_meta = true;            // Bad copies are then repaired, and orphans deleted.
  bool force_unfreeze = false;           // Ends a freeze despite problems, unless that is unsafe.
  bool accept_data_loss = false;         // With `force_unfreeze`.
  double bytes_per_second = 200 * kMiB;  // Read from each node's disk.
  int max_pieces_per_rack = 0;
  PlacementOptions placement;
  // Gets the number of blocks that repair must replicate before `force_unfreeze` takes effect.
  std::function<void(size_t)> on_repair_wait = [](size_t) {};
};

struct FsckReport {
  struct Problem {
    std::string kind;  // Such as "corrupt_copy"; docs/repair.md lists them.
    std::string detail;
  };
  static constexpr size_t kMaxListedProblems = 1000;

  void AddProblem(std::string kind, std::string detail);

  bool are_deletes_frozen = false;  // After the check.
  uint64_t node_count = 0;
  uint64_t copy_count = 0;
  uint64_t adopted_copy_count = 0;
  uint64_t rebuilt_block_count = 0;
  uint64_t verified_bytes = 0;
  uint64_t object_count = 0;
  uint64_t block_count = 0;
  uint64_t stripe_count = 0;
  std::map<std::string, uint64_t> problem_counts;  // By kind.
  std::vector<Problem> problems;  // The first kMaxListedProblems, and the first of each kind.
};

// A shortened file that its node has proposed as the replacement of an unreadable block.
struct ProposedFile {
  proto::VerifiedCopy copy;
  proto::BlockOrigin origin;
};

// What the checks share. Safe on a cluster in use: a finding is confirmed against the current
// metadata before it is reported.
struct FsckContext {
  MetaClient& meta;
  ClusterViewWatcher& cluster;
  RpcClient& rpc;
  FsckOptions options;
  FsckReport report;
  ForgottenStripes forgotten_stripes;  // Filled by CheckDisks.
  // For each node that CheckDisks has checked, the disks whose files it has seen.
  std::map<NodeId, DiskMask> checked_disks;
  // The blocks that forgotten stripes hold, but for those that RebuildLostBlocks found undecodable.
  std::set<std::string> protected_block_ids;
  // The blocks of unindexed files of version 0.1.0 without a manifest. Any may be a parity.
  std::vector<std::string> possible_parity_block_ids;
  std::map<std::string, std::vector<ProposedFile>> proposed_files;  // By original block ID.
  std::optional<std::string> unchecked_storage;  // FindUncheckedStorage after CheckDisks.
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
Task<void> CheckDisks(FsckContext& context);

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

}  // namespace stripeline
