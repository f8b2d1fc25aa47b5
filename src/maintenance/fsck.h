#pragma once

#include <cstdint>
#include <functional>
#include <map>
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

struct FsckOptions {
  bool verify_contents = true;           // Otherwise only the presence of files is checked.
  bool report_to_meta = true;            // Bad copies are then repaired, and orphans deleted.
  double bytes_per_second = 200 * kMiB;  // Read from each node's disk.
  int max_pieces_per_rack = 0;
  PlacementOptions placement;
};

struct FsckReport {
  struct Problem {
    std::string kind;  // Such as "corrupt_copy"; docs/repair.md lists them.
    std::string detail;
  };
  static constexpr size_t kMaxListedProblems = 1000;

  void AddProblem(std::string kind, std::string detail);

  uint64_t node_count = 0;
  uint64_t copy_count = 0;
  uint64_t adopted_copy_count = 0;
  uint64_t rebuilt_block_count = 0;
  uint64_t verified_bytes = 0;
  uint64_t object_count = 0;
  uint64_t block_count = 0;
  uint64_t stripe_count = 0;
  // The nodes that could not be checked, except those that are down and being drained.
  std::vector<std::string> unchecked_node_names;
  // As "NODE PATH", the active disks that are out of service on the other nodes.
  std::vector<std::string> unchecked_disk_names;
  std::set<std::string> undecodable_stripe_ids;
  std::map<std::string, uint64_t> problem_counts;  // By kind.
  std::vector<Problem> problems;                   // The first kMaxListedProblems.
};

// What the checks share. Safe on a cluster in use: a finding is confirmed against the current
// metadata before it is reported.
struct FsckContext {
  MetaClient& meta;
  ClusterViewWatcher& cluster;  // Loaded.
  RpcClient& rpc;
  FsckOptions options;
  FsckReport report;
  ForgottenStripes forgotten_stripes;  // Filled by CheckDisks.
};

// Compares every node's files with the copy index and with the recorded checksums, and has the
// nodes adopt the unindexed files that blocks need.
Task<void> CheckDisks(FsckContext& context);

// Decodes the unreadable blocks that forgotten stripes hold, and has them adopted.
Task<void> RebuildLostBlocks(FsckContext& context);

// Waits until every known block of a forgotten stripe survives the loss of two nodes without that
// stripe. Returns how many do not, once repair has made no progress on them for a minute. Passes
// their number to `on_wait` before it starts to wait.
Task<absl::StatusOr<size_t>> WaitUntilParitiesAreUnneeded(FsckContext& context,
                                                          std::function<void(size_t)> on_wait);

// Checks each object's blocks, each block's copies, and each stripe's placement and fingerprints.
Task<absl::Status> CheckRecords(FsckContext& context);

}  // namespace stripeline
