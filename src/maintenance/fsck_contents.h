#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "maintenance/fsck.h"
#include "repair/repair_step.h"

namespace stripeline {

// Has one node read copies in full, and reports those that differ from their records.
class ContentVerifier {
 public:
  ContentVerifier(FsckContext& context, NodeId node) : context_(context), node_(node) {}

  // Reads on all disks at once, each within its share. Adds the findings to `report`.
  Task<absl::Status> VerifyCopies(std::vector<ExpectedCopy> copies, FsckReport& report);
  // For copies that a listing of the files lacks. They may have been written since.
  Task<absl::Status> VerifyUnlistedCopies(std::span<const ExpectedCopy> copies, FsckReport& report);

  // Returns false, and adds the disk to the context's skipped disks, if it is out of service.
  bool CheckDiskIsReadable(DiskIndex index);

 private:
  Task<absl::Status> VerifyOnDisk(DiskIndex index, std::span<const ExpectedCopy> copies,
                                  FsckReport& report);
  // `copies` are of one metadata group.
  Task<absl::Status> VerifyBatch(std::span<const ExpectedCopy> copies, bool are_listed,
                                 FsckReport& report);
  Task<void> AddManifest(const proto::AddManifestRequest& request, FsckReport& report);
  std::string GetNodeName() const { return context_.cluster.node(node_).declaration().name(); }
  Address GetAddress() const;

  FsckContext& context_;
  NodeId node_;
  std::set<std::string> missing_copy_ids_;  // Reported, but still listed after a read-only check.
  std::map<DiskIndex, TimePoint> disk_resume_times_;
  TimePoint node_resume_time_;
};

}  // namespace stripeline
