#include "maintenance/fsck_node.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "maintenance/fsck_replacements.h"
#include "maintenance/group_lookup.h"
#include "maintenance/verification.h"
#include "metadata/disk_state.h"

namespace stripeline {
namespace {

// Bounds the file IDs in memory.
constexpr size_t kMaxRangePrefixCount = 16;
// A page takes as long as its fullest disk, so it needs many copies for each.
constexpr uint32_t kVerifiedPageCopyCount = 500;
constexpr Duration kListTimeout = 2min;
// The node may read each file of a batch in full.
constexpr size_t kAdoptionBatchSize = 64;
constexpr Duration kAdoptionTimeout = 30min;

// Returns the last copy ID before the prefix `page_token`, or nothing if that is the first.
std::string GetPrecedingId(const std::string& page_token) {
  if (page_token.front() == 0) return {};
  return static_cast<char>(page_token.front() - 1) + std::string(kIdSizeBytes - 1, '\xff');
}

}  // namespace

Address NodeCheck::GetAddress() const {
  return context_.cluster.GetAddress(node_).WithPortOffset(kRepairPortOffset);
}

Task<absl::StatusOr<DiskMask>> NodeCheck::FetchServingDisks() {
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

Task<absl::Status> NodeCheck::CompareFiles() {
  CO_ASSIGN_OR_RETURN(const DiskMask disks_before, co_await FetchServingDisks());
  for (GroupId group = 0; group < context_.meta.group_count(); ++group) {
    CO_ASSIGN_OR_RETURN(const CopyPrefixSet prefixes, co_await CompareDigests(group));
    // Version 0.2.1 cannot end a listing, so a small range would save it nothing.
    const size_t max_count =
        SupportsParallelScans(context_.cluster) ? kMaxRangePrefixCount : kCopyPrefixCount;
    for (const CopyIdRange& range : ListPrefixRanges(prefixes, max_count)) {
      CO_RETURN_IF_ERROR(co_await CompareRange(group, range));
    }
  }
  CO_ASSIGN_OR_RETURN(const DiskMask disks_after, co_await FetchServingDisks());
  listed_disks_ = disks_before & disks_after;
  co_return absl::OkStatus();
}

Task<absl::StatusOr<CopyPrefixSet>> NodeCheck::CompareDigests(GroupId group) {
  if (!SupportsParallelScans(context_.cluster)) co_return ~CopyPrefixSet();
  proto::GetFileDigestsRequest file_request;
  file_request.set_group_id(group);
  CO_ASSIGN_OR_RETURN(const auto files, co_await context_.rpc.Call<proto::GetFileDigestsResponse>(
                                            GetAddress(), file_request, {.timeout = kListTimeout}));
  proto::GetCopyDigestsRequest copy_request;
  copy_request.set_node_id(node_);
  CO_ASSIGN_OR_RETURN(const auto copies, co_await context_.meta.group(group).Call(copy_request));
  const CopyPrefixSet prefixes =
      FindDifferingPrefixes(files.digests(), copies.digests(), /*compares_lengths=*/false);
  for (int prefix = 0; prefix < copies.digests_size(); ++prefix) {
    if (!prefixes[prefix]) context_.report.copy_count += copies.digests(prefix).copy_count();
  }
  co_return prefixes;
}

Task<absl::StatusOr<std::vector<std::string>>> NodeCheck::ListFiles(GroupId group,
                                                                    const CopyIdRange& range) {
  std::vector<std::string> copy_ids;
  proto::ListPiecesRequest request;
  request.set_start_after_copy_id(GetPrecedingId(range.page_token));
  request.set_end_token(range.end_token);
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await context_.rpc.Call<proto::ListPiecesResponse>(
                                             GetAddress(), request, {.timeout = kListTimeout}));
    std::ranges::copy_if(page.copy_ids(), std::back_inserter(copy_ids), [&](const std::string& id) {
      return range.Contains(id) && GetOwnerGroup(id) == group;
    });
    if (!page.truncated() || page.copy_ids().empty()) co_return copy_ids;
    request.set_start_after_copy_id(*page.copy_ids().rbegin());
  }
}

// A copy enters the index before its file exists, so the files are listed first.
Task<absl::Status> NodeCheck::CompareRange(GroupId group, const CopyIdRange& range) {
  MetaClient& meta = context_.meta.group(group);
  CO_ASSIGN_OR_RETURN(std::vector<std::string> file_ids, co_await ListFiles(group, range));
  std::vector<bool> is_indexed(file_ids.size());
  proto::ListNodeCopiesRequest request;
  request.set_node_id(node_);
  request.set_limit(kGroupPageSize);
  request.set_page_token(range.page_token);
  request.set_end_token(range.end_token);
  do {
    Semaphore::Permit slot = co_await listing_slots_.Acquire();
    CO_ASSIGN_OR_RETURN(const auto page, co_await meta.Call(request));
    proto::ListCopiesResponse unlisted;
    for (const proto::CopyRecord& copy : page.copies()) {
      const auto file = std::ranges::lower_bound(file_ids, copy.copy_id());
      const bool is_listed = file != file_ids.end() && *file == copy.copy_id();
      const bool may_be_needed =
          AreDeletesFrozen() && (copy.block_id().empty() || copy.state() == proto::COPY_DAMAGED);
      if (is_listed && !may_be_needed) {
        is_indexed[file - file_ids.begin()] = true;
        if (AreDeletesFrozen() && copy.state() == proto::COPY_TOMBSTONED) {
          tombstoned_files_.emplace_back(
              copy.block_id(), FileLocation{node_, copy.disk_index(), copy.copy_id(), true});
        }
      }
      if (copy.state() != proto::COPY_LIVE && copy.state() != proto::COPY_SPARE) continue;
      if (!verifier_.CheckDiskIsReadable(copy.disk_index())) continue;
      ++context_.report.copy_count;
      if (!is_listed) *unlisted.add_copies() = copy;
    }
    CO_ASSIGN_OR_RETURN(const auto copies, co_await LookupExpectedCopies(meta, unlisted));
    slot.Release();
    CO_RETURN_IF_ERROR(co_await verifier_.VerifyUnlistedCopies(copies, context_.report));
    request.set_page_token(page.next_page_token());
  } while (!request.page_token().empty());
  for (size_t index = 0; index < file_ids.size(); ++index) {
    if (!is_indexed[index]) unindexed_ids_[group].push_back(std::move(file_ids[index]));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> NodeCheck::VerifyAllCopies() {
  proto::CopyPosition& stored_position = context_.progress.copy_positions[node_];
  proto::CopyPosition position = stored_position;
  while (position.group_id() < context_.meta.group_count()) {
    MetaClient& meta = context_.meta.group(position.group_id());
    proto::ListNodeCopiesRequest request;
    request.set_node_id(node_);
    request.set_limit(kVerifiedPageCopyCount);
    request.set_page_token(position.page_token());
    Semaphore::Permit slot = co_await listing_slots_.Acquire();
    CO_ASSIGN_OR_RETURN(auto page, co_await meta.Call(std::move(request)));
    CO_ASSIGN_OR_RETURN(auto copies, co_await LookupExpectedCopies(meta, page));
    slot.Release();
    position.set_page_token(page.next_page_token());
    if (position.page_token().empty()) position.set_group_id(position.group_id() + 1);
    page = {};

    // For the states of the disks.
    CO_RETURN_IF_ERROR(co_await context_.cluster.Refresh());
    FsckReport findings;
    const absl::Status status = co_await verifier_.VerifyCopies(std::move(copies), findings);
    if (!status.ok()) findings.verified_bytes = 0;
    context_.report.AddPart(findings);
    CO_RETURN_IF_ERROR(status);
    // A later run repeats the copies of a skipped disk.
    if (context_.skipped_disks[node_].any()) continue;
    stored_position = position;
    context_.progress.findings.AddPart(findings);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> NodeCheck::OfferUnindexedFiles() {
  for (const auto& [block_id, file] : tombstoned_files_) {
    context_.forgotten_stripes.AddFile(block_id, file);
  }
  proposed_ids_.clear();
  if (!context_.options.report_to_meta) co_return absl::OkStatus();
  for (const auto& [group, copy_ids] : unindexed_ids_) {
    for (std::span remaining(copy_ids); !remaining.empty();) {
      const size_t count = std::min(remaining.size(), kAdoptionBatchSize);
      CO_RETURN_IF_ERROR(co_await OfferFiles(remaining.first(count)));
      remaining = remaining.subspan(count);
    }
  }
  co_return absl::OkStatus();
}

Task<absl::Status> NodeCheck::OfferFiles(std::span<const std::string> copy_ids) {
  proto::AdoptFilesRequest request;
  request.mutable_copy_ids()->Add(copy_ids.begin(), copy_ids.end());
  CO_ASSIGN_OR_RETURN(const auto response, co_await context_.rpc.Call<proto::AdoptFilesResponse>(
                                               context_.cluster.GetAddress(node_), request,
                                               {.timeout = kAdoptionTimeout}));
  context_.report.adopted_copy_count += response.adopted_count();
  CO_ASSIGN_OR_RETURN(const auto proposed_ids,
                      co_await CollectProposals(context_, node_, response));
  proposed_ids_.insert(proposed_ids.begin(), proposed_ids.end());
  for (const proto::AdoptFilesResponse::File& file : response.files()) {
    context_.forgotten_stripes.AddFile(file.block_id(), {node_, file.disk_index(), file.copy_id()});
    context_.forgotten_stripes.AddParity(node_, file.block_id(), file.manifest());
    for (size_t offset = 0; offset < file.origin_block_id().size(); offset += kIdSizeBytes) {
      context_.origin_block_ids.insert(file.origin_block_id().substr(offset, kIdSizeBytes));
    }
    if (file.is_version_1() && !file.has_manifest()) {
      context_.possible_parity_block_ids.push_back(file.block_id());
    }
  }
  co_return absl::OkStatus();
}

Task<absl::StatusOr<std::vector<std::string>>> NodeCheck::FindUnknownFiles(GroupId group) {
  std::vector<std::string>& copy_ids = unindexed_ids_[group];
  std::erase_if(copy_ids, [&](const std::string& id) { return proposed_ids_.contains(id); });
  std::vector<std::string> unknown_ids;
  for (auto next = copy_ids.begin(); next != copy_ids.end();) {
    proto::IsCopyKnownRequest query;
    query.set_node_id(node_);
    query.set_copy_id(*next);
    query.mutable_further_copy_ids()->Add(
        next + 1, next + std::min<ptrdiff_t>(copy_ids.end() - next, kGroupPageSize));
    const Semaphore::Permit slot = co_await listing_slots_.Acquire();
    CO_ASSIGN_OR_RETURN(const auto answer,
                        co_await context_.meta.group(group).Call(std::move(query)));
    const auto add_if_unknown = [&](const proto::IsCopyKnownResponse& result) {
      if (!(AreDeletesFrozen() ? result.was_committed() : result.known()))
        unknown_ids.push_back(*next);
      ++next;
    };
    add_if_unknown(answer);
    std::ranges::for_each(answer.further_results(), add_if_unknown);
  }
  co_return unknown_ids;
}

Task<absl::Status> NodeCheck::ReportOrphans() {
  for (GroupId group = 0; group < context_.meta.group_count(); ++group) {
    CO_ASSIGN_OR_RETURN(const std::vector<std::string> unknown_ids,
                        co_await FindUnknownFiles(group));
    CopyPrefixSet prefixes;
    for (const std::string& copy_id : unknown_ids)
      prefixes.set(static_cast<uint8_t>(copy_id.front()));
    std::vector<std::string> orphan_ids;
    for (const CopyIdRange& range : ListPrefixRanges(prefixes, kMaxRangePrefixCount)) {
      // A copy is purged after its file is deleted, so this listing must follow the queries.
      CO_ASSIGN_OR_RETURN(const std::vector<std::string> file_ids,
                          co_await ListFiles(group, range));
      std::ranges::set_intersection(unknown_ids, file_ids, std::back_inserter(orphan_ids));
    }
    if (!orphan_ids.empty()) CO_RETURN_IF_ERROR(co_await ReportGroupOrphans(group, orphan_ids));
  }
  ReportUncheckedDisks();
  ++context_.report.node_count;
  context_.checked_disks[node_] = listed_disks_ & ~context_.skipped_disks[node_];
  co_return absl::OkStatus();
}

Task<absl::Status> NodeCheck::ReportGroupOrphans(GroupId group,
                                                 const std::vector<std::string>& orphan_ids) {
  // For the node's current incarnation.
  CO_RETURN_IF_ERROR(co_await context_.cluster.Refresh());
  for (auto next = orphan_ids.begin(); next != orphan_ids.end();) {
    proto::ReconcileNodeRequest request;
    request.set_node_id(node_);
    request.set_incarnation(context_.cluster.node(node_).incarnation());
    request.set_owner_group_id(group);
    while (next != orphan_ids.end() &&
           std::cmp_less(request.unknown_copy_ids_size(), kGroupPageSize)) {
      context_.report.AddProblem("orphan_file", absl::StrCat(name_, " copy_id=", EncodeHex(*next)));
      request.add_unknown_copy_ids(*next++);
    }
    if (!context_.options.report_to_meta) continue;
    const Semaphore::Permit slot = co_await listing_slots_.Acquire();
    CO_RETURN_IF_ERROR((co_await context_.meta.group(group).Call(std::move(request))).status());
  }
  co_return absl::OkStatus();
}

// While deletes are frozen, a disk may also hold needed files that no record lists.
void NodeCheck::ReportUncheckedDisks() {
  const proto::NodeRecord& node = context_.cluster.node(node_);
  for (int index = 0; index < node.disks_size(); ++index) {
    const bool is_needed = node.disks(index).mode() == proto::DISK_ACTIVE && AreDeletesFrozen();
    if (context_.skipped_disks[node_][index] || (is_needed && !listed_disks_[index])) {
      context_.report.AddProblem(
          "unchecked_disk",
          absl::StrCat(name_, " ", node.disks(index).path(), ": is out of service"));
    }
  }
}

}  // namespace stripeline
