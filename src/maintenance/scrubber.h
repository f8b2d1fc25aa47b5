#pragma once

#include <deque>
#include <span>

#include "maintenance/maintenance.h"
#include "maintenance/metrics.h"
#include "maintenance/scrub_batch.h"
#include "maintenance/verification.h"
#include "proto/scans.pb.h"

namespace stripeline {

// Has every node read its copies in full, evenly spread over the scrub interval and within the
// scrub rate of each disk, and reports those that differ from their records. No payload crosses the
// network. A new leader continues from the stored positions.
//
// It and its arguments live until the process ends.
class Scrubber {
 public:
  Scrubber(const MaintenanceServices& services, MaintenanceMetrics& metrics)
      : services_(services), metrics_(metrics) {}

  Task<void> RunForever();

  // Damage comes in clusters, so the node's next copies are verified at once and at a higher rate.
  // Each further finding extends that.
  void ExpediteNode(NodeId node);

 private:
  struct NodeScrub {
    proto::CopyPosition position;  // Of the first copy that this pass has not read.
    size_t expedited_copy_count = 0;
    TimePoint expedited_time;
    Condition expedited;
  };

  Task<proto::ScrubProgress> LoadProgress();
  Task<void> StoreProgressForever();
  Task<void> ScrubNodeForever(NodeId node);
  // Scrubs one page from the node's position, and advances that.
  Task<absl::Status> ScrubPage(NodeId node);
  Task<absl::Status> ScrubBatch(MetaClient& meta, NodeId node,
                                std::span<const ExpectedCopy> copies);
  // Waits for the turn of the next batch, and removes that from `copies`.
  Task<std::vector<ExpectedCopy>> WaitForBatch(NodeId node, std::vector<ExpectedCopy>& copies);
  ScrubPace GetPace(NodeId node) const;
  bool CanScrub(NodeId node) const;

  const MaintenanceServices& services_;
  MaintenanceMetrics& metrics_;
  std::deque<NodeScrub> nodes_;  // By NodeId.
};

}  // namespace stripeline
