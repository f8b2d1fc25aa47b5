#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string>

#include "client/meta_client.h"
#include "net/async.h"
#include "repair/damage_table.h"

namespace stripeline {

// Fills the damage table of one metadata group.
//
// - A newly affected disk gets its *first scan* at once, in parallel on all replicas, and ahead of
//   the first scans of earlier failures.
// - A *check*, once a second, reads the index of damaged blocks. It also continues a slow *round*
//   over all affected disks, which notices deletes and late commits.
//
// Used from one event loop; it and its arguments live until the process ends.
class DamageScanner {
 public:
  struct Callbacks {
    std::function<void()> on_progress;
    std::function<void(NodeId)> on_new_damaged_copy;
    std::function<bool()> is_memory_exhausted;  // First scans wait while it is true.
  };

  DamageScanner(Executor executor, MetaClient& meta, const DamageAssessor& assessor,
                Callbacks callbacks);

  void Start();
  // Starts or cancels the node's first scan if its affected disks have changed.
  void UpdateNode(NodeId node);
  // Repeats all first scans, as a recovery of the metadata requires.
  void RescanNodes();
  void RequestCheck() { is_check_requested_.Set(); }

  DamageTable& table() { return table_; }
  const DamageTable& table() const { return table_; }
  // When the latest finished check began.
  std::optional<TimePoint> check_time() const { return check_time_; }
  size_t CountUnscannedNodes() const;
  // False once the metadata group has answered no request for some seconds.
  bool IsReachable() const;

 private:
  // A part of a first scan.
  struct KeyRange {
    NodeId node = 0;
    DiskMask disks;
    std::string begin;
    std::string end;  // Empty is unbounded.
    bool is_in_flight = false;
  };
  struct AffectedNode {
    DiskMask disks;
    // Since when the rounds have found no copy, and when the latest of them read the index.
    std::optional<TimePoint> empty_since;
    TimePoint scan_time;
  };
  // Where a round stands.
  struct Cursor {
    NodeId node = 0;
    std::string page_token;
    bool has_copies = false;
  };

  Task<void> RunFirstScans();
  Task<void> ScanNextPage(std::list<KeyRange>::iterator range);
  Task<void> RunChecks();
  // These return the number of index entries that they have read.
  Task<absl::StatusOr<size_t>> ScanDamagedBlocks();
  Task<absl::StatusOr<size_t>> ContinueRound();
  // Adds the page to the table, and passes its blocks to `observe`.
  Task<absl::StatusOr<proto::PlacementPage>> ScanPage(
      proto::ScanPlacementsRequest request,
      std::function<void(const BlockPlacement&)> observe = [](const BlockPlacement&) {});

  Executor executor_;
  MetaClient& meta_;
  const DamageAssessor& assessor_;
  Callbacks callbacks_;
  DamageTable table_{assessor_};
  std::map<NodeId, AffectedNode> affected_nodes_;
  std::list<KeyRange> ranges_;  // The latest failure first.
  Condition has_ranges_;
  Cursor cursor_;
  Event is_check_requested_;
  std::optional<TimePoint> check_time_;
  std::optional<TimePoint> unanswered_since_;
  absl::flat_hash_set<size_t> damaged_copy_hashes_;  // As of the latest check.
};

// Returns a request for the blocks with a copy on `disks` of `node`.
proto::ScanPlacementsRequest MakeNodeScanRequest(NodeId node, const DiskMask& disks);

// Calls `visit_shard` with each shard index of a DamageTable. It returns the number of entries that
// it has visited. Lets other tasks run in between.
Task<void> VisitShards(std::function<size_t(size_t)> visit_shard);

}  // namespace stripeline
