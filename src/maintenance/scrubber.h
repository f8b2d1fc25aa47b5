#pragma once

#include <deque>
#include <span>

#include "maintenance/maintenance.h"
#include "maintenance/metrics.h"
#include "maintenance/verification.h"

namespace stripeline {

// Has every node read its copies in full, evenly spread over the scrub interval and within the
// scrub rate, and reports those that differ from their records. No payload crosses the network.
//
// It stores no progress. Copy IDs are random and each leader starts at a random one, so frequent
// failovers favor no copy. It and its arguments live until the process ends.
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
    size_t expedited_copy_count = 0;
    Condition expedited;
  };

  Task<void> ScrubNodeForever(NodeId node);
  // Scrubs the page of `request` and advances its token.
  Task<absl::Status> ScrubPage(proto::ListNodeCopiesRequest& request);
  Task<absl::Status> ScrubBatch(NodeId node, std::span<const ExpectedCopy> copies);
  // Waits for the turn of the first few `copies`, and returns how many they are.
  Task<size_t> WaitForBatch(NodeId node, std::span<const ExpectedCopy> copies);
  // Returns the copy's share of a pass.
  Duration GetDelay(NodeId node, const ExpectedCopy& copy) const;
  bool CanScrub(NodeId node) const;

  const MaintenanceServices& services_;
  MaintenanceMetrics& metrics_;
  std::deque<NodeScrub> nodes_;  // By NodeId.
};

}  // namespace stripeline
