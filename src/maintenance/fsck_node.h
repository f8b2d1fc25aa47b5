#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "maintenance/fsck_contents.h"
#include "metadata/copy_digest.h"

namespace stripeline {

// The phases of the check of one node, in their order. Each covers all metadata groups.
class NodeCheck {
 public:
  // `listing_slots` bounds the concurrent listings of all nodes.
  NodeCheck(FsckContext& context, NodeId node, Semaphore& listing_slots)
      : context_(context),
        node_(node),
        name_(context.cluster.node(node).declaration().name()),
        listing_slots_(listing_slots),
        verifier_(context, node) {}

  // Reports the absent copies, and finds the unindexed files. It lists only the prefixes whose
  // digests differ.
  Task<absl::Status> CompareFiles();
  // Reads every copy, from the node's position in the progress. It may be repeated after an error.
  Task<absl::Status> VerifyAllCopies();
  // Runs when the bad copies of all nodes are known, because they decide which files are needed.
  // Adds to the context's forgotten stripes, proposed files and possible parities.
  Task<absl::Status> OfferUnindexedFiles();
  // Also adds the node to the context's checked disks.
  Task<absl::Status> ReportOrphans();

  void RecordResult(const absl::Status& status) { context_.RecordNodeResult(node_, status); }
  bool has_failed() const { return context_.failed_nodes.contains(node_); }

 private:
  // After a recovery, the file of a write that the metadata has as open or aborted may hold data
  // whose commit was lost. It then counts as an orphan, so that fsck does not unfreeze deletes.
  bool AreDeletesFrozen() const { return context_.cluster.view().cluster().deletes_frozen(); }
  Address GetAddress() const;
  Task<absl::StatusOr<DiskMask>> FetchServingDisks();
  Task<absl::StatusOr<CopyPrefixSet>> CompareDigests(GroupId group);
  Task<absl::Status> CompareRange(GroupId group, const CopyIdRange& range);
  // Returns the copy IDs of the node's files that `group` owns, sorted.
  Task<absl::StatusOr<std::vector<std::string>>> ListFiles(GroupId group, const CopyIdRange& range);
  Task<absl::Status> OfferFiles(std::span<const std::string> copy_ids);
  Task<absl::StatusOr<std::vector<std::string>>> FindUnknownFiles(GroupId group);
  Task<absl::Status> ReportGroupOrphans(GroupId group, const std::vector<std::string>& orphan_ids);
  void ReportUncheckedDisks();

  FsckContext& context_;
  NodeId node_;
  std::string name_;
  Semaphore& listing_slots_;
  ContentVerifier verifier_;
  std::map<GroupId, std::vector<std::string>> unindexed_ids_;  // Sorted.
  std::set<std::string> proposed_ids_;                         // AdoptProposedFiles reports these.
  std::vector<std::pair<std::string, FileLocation>> tombstoned_files_;  // With their block IDs.
  DiskMask listed_disks_;  // A listing omits the disks that are out of service.
};

}  // namespace stripeline
