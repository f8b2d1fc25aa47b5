#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

#include "maintenance/fsck.h"
#include "maintenance/fsck_replacements.h"
#include "maintenance/group_lookup.h"
#include "maintenance/verification.h"
#include "metadata/disk_state.h"
#include "metadata/recovery.h"

namespace stripeline {
namespace {

constexpr size_t kConcurrentNodeCount = 64;
constexpr uint64_t kBatchBytes = 16 * kMiB;
constexpr Duration kListTimeout = 30s;
constexpr Duration kManifestTimeout = 30s;
// The node may read each file of a batch in full.
constexpr int kAdoptionBatchSize = 16;
constexpr Duration kAdoptionTimeout = 20min;

class NodeCheck {
 public:
  NodeCheck(FsckContext& context, NodeId node)
      : context_(context),
        node_(node),
        name_(context.cluster.node(node).declaration().name()),
        address_(context.cluster.GetAddress(node).WithPortOffset(kRepairPortOffset)) {}

  // Runs a phase unless an earlier one has failed.
  Task<void> RunPhase(Task<absl::Status> (NodeCheck::*phase)()) {
    if (!status_.ok()) co_return;
    status_ = co_await (this->*phase)();
    // A drained node may be switched off at any time.
    const bool is_drained = context_.cluster.node(node_).mode() == proto::NODE_DRAINED;
    if (status_.ok() || (is_drained && !AreDeletesFrozen())) co_return;
    context_.report.AddProblem("unchecked_node", absl::StrCat(name_, ": ", status_.message()));
  }

  // A copy enters the index before its file exists, so the files are listed first.
  Task<absl::Status> CompareFiles() {
    CO_ASSIGN_OR_RETURN(const DiskMask disks_before, co_await FetchServingDisks());
    CO_ASSIGN_OR_RETURN(file_ids_, co_await ListFiles());
    CO_ASSIGN_OR_RETURN(const DiskMask disks_after, co_await FetchServingDisks());
    listed_disks_ = disks_before & disks_after;
    is_indexed_.assign(file_ids_.size(), false);
    proto::ListNodeCopiesRequest request;
    request.set_node_id(node_);
    request.set_limit(kGroupPageSize);
    CO_RETURN_IF_ERROR(co_await context_.meta.VisitPages(
        request, [this](const proto::ListCopiesResponse& page) { return CheckPage(page); }));
    for (size_t index = 0; index < file_ids_.size(); ++index) {
      if (!is_indexed_[index]) unindexed_ids_.push_back(std::move(file_ids_[index]));
    }
    file_ids_ = {};
    ReportUncheckedDisks();
    co_return absl::OkStatus();
  }

  // Runs when the absent copies of all nodes are known, because they decide which files are needed.
  Task<absl::Status> ResolveUnindexedFiles() {
    std::set<std::string> proposed_ids;
    for (size_t index = 0; context_.options.report_to_meta && index < unindexed_ids_.size();) {
      proto::AdoptFilesRequest request;
      while (index < unindexed_ids_.size() && request.copy_ids_size() < kAdoptionBatchSize) {
        request.add_copy_ids(unindexed_ids_[index++]);
      }
      CO_ASSIGN_OR_RETURN(
          const auto response,
          co_await context_.rpc.Call<proto::AdoptFilesResponse>(
              context_.cluster.GetAddress(node_), request, {.timeout = kAdoptionTimeout}));
      context_.report.adopted_copy_count += response.adopted_count();
      CO_ASSIGN_OR_RETURN(const auto copy_ids,
                          co_await CollectProposals(context_, node_, response));
      proposed_ids.insert(copy_ids.begin(), copy_ids.end());
      for (const proto::AdoptFilesResponse::File& file : response.files()) {
        AddUnlistedFile(file, /*is_tombstoned=*/false);
        context_.forgotten_stripes.AddParity(node_, file.block_id(), file.manifest());
        if (file.is_version_1() && !file.has_manifest()) {
          context_.possible_parity_block_ids.push_back(file.block_id());
        }
      }
    }
    // AdoptProposedFiles reports these.
    std::erase_if(unindexed_ids_, [&](const std::string& id) { return proposed_ids.contains(id); });
    CO_RETURN_IF_ERROR(co_await ReportOrphans());
    ++context_.report.node_count;
    context_.checked_disks[node_] = listed_disks_ & ~disks_with_skipped_copies_;
    co_return absl::OkStatus();
  }

 private:
  template <typename File>
  void AddUnlistedFile(const File& file, bool is_tombstoned) {
    context_.forgotten_stripes.AddFile(
        file.block_id(),
        {node_, static_cast<DiskIndex>(file.disk_index()), file.copy_id(), is_tombstoned});
  }

  bool IsDiskReadable(DiskIndex index) const {
    const proto::NodeLoad& load = context_.cluster.status(node_).load();
    return ServesReads(load, index) || GetDiskState(load, index) == proto::DISK_OPENING;
  }

  Task<absl::StatusOr<DiskMask>> FetchServingDisks() {
    CO_RETURN_IF_ERROR(co_await context_.cluster.Refresh());
    const proto::NodeRecord& node = context_.cluster.node(node_);
    const proto::NodeStatus& status = context_.cluster.status(node_);
    if (!status.alive()) co_return absl::UnavailableError("is down");
    DiskMask disks;
    for (int index = 0; index < node.disks_size(); ++index) {
      disks[index] = node.disks(index).mode() != proto::DISK_RETIRED &&
                     GetDiskState(status.load(), index) == proto::DISK_SERVING;
    }
    co_return disks;
  }

  // While deletes are frozen, a disk may also hold needed files that no record lists.
  void ReportUncheckedDisks() {
    const proto::NodeRecord& node = context_.cluster.node(node_);
    for (int index = 0; index < node.disks_size(); ++index) {
      const bool is_needed = node.disks(index).mode() == proto::DISK_ACTIVE && AreDeletesFrozen();
      if (disks_with_skipped_copies_[index] || (is_needed && !listed_disks_[index])) {
        context_.report.AddProblem(
            "unchecked_disk",
            absl::StrCat(name_, " ", node.disks(index).path(), ": is out of service"));
      }
    }
  }

  // Returns the copy IDs of the node's files, sorted.
  Task<absl::StatusOr<std::vector<std::string>>> ListFiles() {
    std::vector<std::string> copy_ids;
    proto::ListPiecesRequest request;
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto page, co_await context_.rpc.Call<proto::ListPiecesResponse>(
                                               address_, request, {.timeout = kListTimeout}));
      copy_ids.insert(copy_ids.end(), page.copy_ids().begin(), page.copy_ids().end());
      if (!page.truncated() || copy_ids.empty()) co_return copy_ids;
      request.set_start_after_copy_id(copy_ids.back());
    }
  }

  Task<absl::Status> CheckPage(const proto::ListCopiesResponse& page) {
    for (const proto::CopyRecord& copy : page.copies()) {
      if (AreDeletesFrozen() && (copy.block_id().empty() || copy.state() == proto::COPY_DAMAGED)) {
        continue;
      }
      const auto file = std::ranges::lower_bound(file_ids_, copy.copy_id());
      if (file != file_ids_.end() && *file == copy.copy_id()) {
        is_indexed_[file - file_ids_.begin()] = true;
        if (AreDeletesFrozen() && copy.state() == proto::COPY_TOMBSTONED) {
          AddUnlistedFile(copy, /*is_tombstoned=*/true);
        }
      }
    }
    CO_ASSIGN_OR_RETURN(std::vector<ExpectedCopy> copies,
                        co_await LookupExpectedCopies(context_.meta, page));
    std::erase_if(copies, [&](const ExpectedCopy& copy) {
      if (IsDiskReadable(copy.source.disk_index())) return false;
      disks_with_skipped_copies_.set(copy.source.disk_index());
      return true;
    });
    context_.report.copy_count += copies.size();
    if (!context_.options.verify_contents) {
      // The others may have been written since the listing, which verifying them shows.
      std::erase_if(copies, [&](const ExpectedCopy& copy) { return IsListed(copy.source); });
    }
    for (std::span remaining(copies); !remaining.empty();) {
      uint64_t bytes = 0;
      size_t count = 0;
      while (count < remaining.size() && bytes < kBatchBytes) {
        bytes += remaining[count++].source.length();
      }
      const TimePoint start_time = Clock::now();
      CO_RETURN_IF_ERROR(co_await VerifyBatch(remaining.first(count)));
      context_.report.verified_bytes += bytes;
      co_await SleepUntil(
          start_time + FromSeconds(static_cast<double>(bytes) / context_.options.bytes_per_second));
      remaining = remaining.subspan(count);
    }
    co_return absl::OkStatus();
  }

  // After a recovery, the file of a write that the metadata has as open or aborted may hold data
  // whose commit was lost. It then counts as an orphan, so that fsck does not unfreeze deletes.
  bool AreDeletesFrozen() const { return context_.cluster.view().cluster().deletes_frozen(); }

  bool IsListed(const proto::SourceCopy& copy) const {
    return std::ranges::binary_search(file_ids_, copy.copy_id());
  }

  Task<absl::Status> VerifyBatch(std::span<const ExpectedCopy> copies) {
    const proto::VerifyCopiesRequest request = MakeVerifyRequest(copies);
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await context_.rpc.Call<proto::VerifyCopiesResponse>(
                            address_, request, {.timeout = GetVerifyTimeout(request)}));
    CO_ASSIGN_OR_RETURN(std::vector<BadCopy> bad_copies, FindBadCopies(copies, response));
    CO_RETURN_IF_ERROR(co_await RemoveDeletedCopies(context_.meta, node_, bad_copies));
    // Fails if a recovery of the metadata may have given `node_` to another node.
    if (!bad_copies.empty()) CO_RETURN_IF_ERROR(co_await context_.cluster.Refresh());
    for (const BadCopy& copy : bad_copies) {
      context_.report.AddProblem(
          IsListed(copy.source) ? "corrupt_copy" : "missing_copy",
          absl::StrCat(name_, " copy_id=", EncodeHex(copy.source.copy_id()),
                       " block_id=", EncodeHex(copy.source.block_id()), ": ", copy.cause));
      if (!context_.options.report_to_meta) continue;
      CO_RETURN_IF_ERROR(co_await ReportBadCopy(context_.meta, node_, copy.source.copy_id(),
                                                "fsck: " + copy.cause));
    }
    CO_ASSIGN_OR_RETURN(const auto manifests,
                        co_await LookupMissingManifests(context_.meta, copies, response));
    for (const proto::AddManifestRequest& manifest : manifests) co_await AddManifest(manifest);
    co_return absl::OkStatus();
  }

  Task<void> AddManifest(const proto::AddManifestRequest& request) {
    std::string detail = absl::StrCat(name_, " copy_id=", EncodeHex(request.copy().copy_id()));
    if (context_.options.report_to_meta) {
      const auto added = co_await context_.rpc.Call<proto::AddManifestResponse>(
          address_, request, {.timeout = kManifestTimeout});
      if (added.ok()) co_return;
      absl::StrAppend(&detail, ": ", added.status().message());
    }
    context_.report.AddProblem("missing_manifest", std::move(detail));
  }

  Task<absl::Status> ReportOrphans() {
    std::vector<std::string> unknown_ids;
    for (const std::string& copy_id : unindexed_ids_) {
      proto::IsCopyKnownRequest query;
      query.set_node_id(node_);
      query.set_copy_id(copy_id);
      CO_ASSIGN_OR_RETURN(const auto answer, co_await context_.meta.Call(std::move(query)));
      if (AreDeletesFrozen() ? answer.was_committed() : answer.known()) continue;
      unknown_ids.push_back(copy_id);
    }
    if (unknown_ids.empty()) co_return absl::OkStatus();
    // A copy is purged after its file is deleted, so this listing must follow the queries.
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> current_ids, co_await ListFiles());
    // For the node's current incarnation.
    CO_RETURN_IF_ERROR(co_await context_.cluster.Refresh());
    for (const std::string& copy_id : unknown_ids) {
      if (!std::ranges::binary_search(current_ids, copy_id)) continue;
      CO_RETURN_IF_ERROR(co_await ReportOrphan(copy_id));
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> ReportOrphan(const std::string& copy_id) {
    context_.report.AddProblem("orphan_file", absl::StrCat(name_, " copy_id=", EncodeHex(copy_id)));
    if (!context_.options.report_to_meta) co_return absl::OkStatus();
    proto::ReconcileNodeRequest request;
    request.set_node_id(node_);
    request.set_incarnation(context_.cluster.node(node_).incarnation());
    request.add_unknown_copy_ids(copy_id);
    co_return (co_await context_.meta.Call(std::move(request))).status();
  }

  FsckContext& context_;
  NodeId node_;
  std::string name_;
  Address address_;
  std::vector<std::string> file_ids_;
  std::vector<bool> is_indexed_;  // Parallel to `file_ids_`.
  std::vector<std::string> unindexed_ids_;
  DiskMask listed_disks_;  // A listing omits the disks that are out of service.
  DiskMask disks_with_skipped_copies_;
  absl::Status status_;
};

Task<void> RunPhaseOnAllNodes(std::vector<NodeCheck>& checks,
                              Task<absl::Status> (NodeCheck::*phase)()) {
  size_t next_index = 0;
  const auto run_worker = [&]() -> Task<void> {
    while (next_index < checks.size()) co_await checks[next_index++].RunPhase(phase);
  };
  std::vector<Task<void>> workers(kConcurrentNodeCount);
  std::ranges::generate(workers, std::cref(run_worker));
  co_await WhenAll(std::move(workers));
}

}  // namespace

void FsckReport::AddProblem(std::string kind, std::string detail) {
  const bool is_new_kind = ++problem_counts[kind] == 1;
  if (is_new_kind || problems.size() < kMaxListedProblems) {
    problems.push_back({.kind = std::move(kind), .detail = std::move(detail)});
  }
}

Task<void> CheckDisks(FsckContext& context) {
  std::vector<NodeCheck> checks;
  for (NodeId node = 0; node < context.cluster.topology().node_count(); ++node) {
    const proto::NodeMode mode = context.cluster.node(node).mode();
    const proto::NodeStatus& status = context.cluster.status(node);
    const proto::ClusterRecord& cluster = context.cluster.view().cluster();
    // The entries that a recovery has lost may have put a drained node back in service. One that
    // was declared lost may return with shortened files after the freeze.
    const bool may_hold_blocks = cluster.deletes_frozen() || (GetRecoveryNumber(cluster) != 0 &&
                                                              status.load().copy_count() > 0);
    if (mode != proto::NODE_DRAINED || (status.alive() && may_hold_blocks)) {
      checks.emplace_back(context, node);
    }
  }
  co_await RunPhaseOnAllNodes(checks, &NodeCheck::CompareFiles);
  co_await RunPhaseOnAllNodes(checks, &NodeCheck::ResolveUnindexedFiles);
}

}  // namespace stripeline
