#include "maintenance/fsck_contents.h"

#include <algorithm>
#include <utility>

#include "maintenance/verification.h"
#include "metadata/copy_messages.h"
#include "metadata/disk_state.h"

namespace stripeline {
namespace {

// About a second of a hard disk's time.
constexpr double kBatchBytes = 256 * kMiB;
constexpr size_t kMaxBatchCount = 1000;
constexpr Duration kManifestTimeout = 30s;

// Removes and returns the first of `copies`, which are of one group.
std::span<const ExpectedCopy> TakeBatch(std::span<const ExpectedCopy>& copies, double max_bytes) {
  const GroupId group = GetOwnerGroup(copies.front().source.copy_id());
  size_t count = 0;
  for (double bytes = 0; count < std::min(copies.size(), kMaxBatchCount) && bytes < max_bytes &&
                         GetOwnerGroup(copies[count].source.copy_id()) == group;) {
    bytes += static_cast<double>(copies[count++].source.length());
  }
  return std::exchange(copies, copies.subspan(count)).first(count);
}

}  // namespace

Address ContentVerifier::GetAddress() const {
  return context_.cluster.GetAddress(node_).WithPortOffset(kRepairPortOffset);
}

bool ContentVerifier::CheckDiskIsReadable(DiskIndex index) {
  const proto::NodeLoad& load = context_.cluster.status(node_).load();
  if (ServesReads(load, index) || GetDiskState(load, index) == proto::DISK_OPENING) return true;
  context_.skipped_disks[node_].set(index);
  if (context_.checked_disks.contains(node_)) context_.checked_disks[node_].reset(index);
  return false;
}

Task<absl::Status> ContentVerifier::VerifyCopies(std::vector<ExpectedCopy> copies,
                                                 FsckReport& report) {
  std::map<DiskIndex, std::vector<ExpectedCopy>> copies_by_disk;
  for (ExpectedCopy& copy : copies) {
    if (missing_copy_ids_.contains(copy.source.copy_id())) continue;
    copies_by_disk[copy.source.disk_index()].push_back(std::move(copy));
  }
  std::vector<Task<absl::Status>> disks;
  for (const auto& [index, disk_copies] : copies_by_disk) {
    if (CheckDiskIsReadable(index)) disks.push_back(VerifyOnDisk(index, disk_copies, report));
  }
  for (const absl::Status& status : co_await WhenAll(std::move(disks))) CO_RETURN_IF_ERROR(status);
  co_return absl::OkStatus();
}

Task<absl::Status> ContentVerifier::VerifyOnDisk(DiskIndex index,
                                                 std::span<const ExpectedCopy> copies,
                                                 FsckReport& report) {
  const std::optional<double> node_rate = context_.options.bytes_per_second;
  while (!copies.empty()) {
    const auto batch = TakeBatch(copies, std::min(kBatchBytes, node_rate.value_or(kBatchBytes)));
    co_await SleepUntil(disk_resume_times_[index]);
    const TimePoint start_time = Clock::now();
    CO_RETURN_IF_ERROR(co_await VerifyBatch(batch, /*are_listed=*/true, report));
    // The time includes the waits for customers' requests, so a busy disk is read more slowly.
    disk_resume_times_[index] = start_time + FromSeconds(ToSeconds(Clock::now() - start_time) /
                                                         context_.options.disk_share);
    if (!node_rate) continue;
    node_resume_time_ = std::max(node_resume_time_, start_time);
    for (const ExpectedCopy& copy : batch) {
      node_resume_time_ += FromSeconds(static_cast<double>(copy.source.length()) / *node_rate);
    }
    co_await SleepUntil(node_resume_time_);
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ContentVerifier::VerifyUnlistedCopies(std::span<const ExpectedCopy> copies,
                                                         FsckReport& report) {
  while (!copies.empty()) {
    // Nearly all are absent, and cost no read.
    const auto batch = TakeBatch(copies, /*max_bytes=*/64 * kBatchBytes);
    CO_RETURN_IF_ERROR(co_await VerifyBatch(batch, /*are_listed=*/false, report));
  }
  co_return absl::OkStatus();
}

Task<absl::Status> ContentVerifier::VerifyBatch(std::span<const ExpectedCopy> copies,
                                                bool are_listed, FsckReport& report) {
  MetaClient& meta = context_.GetOwner(copies.front().source.copy_id());
  const proto::VerifyCopiesRequest request = MakeVerifyRequest(copies);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_.rpc.Call<proto::VerifyCopiesResponse>(
                          GetAddress(), request, {.timeout = GetVerifyTimeout(request)}));
  CO_ASSIGN_OR_RETURN(std::vector<BadCopy> bad_copies, FindBadCopies(copies, response));
  CO_RETURN_IF_ERROR(co_await RemoveDeletedCopies(meta, node_, bad_copies));
  // Fails if a recovery of the metadata may have given `node_` to another node.
  if (!bad_copies.empty()) CO_RETURN_IF_ERROR(co_await context_.cluster.Refresh());
  proto::ReportBadCopiesRequest missing;
  missing.set_cause("fsck: the file is missing");
  for (const BadCopy& copy : bad_copies) {
    const std::string& copy_id = copy.source.copy_id();
    report.AddProblem(are_listed ? "corrupt_copy" : "missing_copy",
                      absl::StrCat(GetNodeName(), " copy_id=", EncodeHex(copy_id), " block_id=",
                                   EncodeHex(copy.source.block_id()), ": ", copy.cause));
    if (!context_.options.report_to_meta) {
      if (!are_listed) missing_copy_ids_.insert(copy_id);
    } else if (are_listed) {
      CO_RETURN_IF_ERROR(co_await ReportBadCopy(meta, node_, copy_id, "fsck: " + copy.cause));
    } else {
      *missing.add_copies() = MakeCopyLocation(node_, copy_id);
    }
  }
  if (!missing.copies().empty())
    CO_RETURN_IF_ERROR((co_await meta.Call(std::move(missing))).status());
  for (int index = 0; index < response.results_size(); ++index) {
    if (are_listed || !response.results(index).has_failure()) {
      report.verified_bytes += copies[index].source.length();
    }
  }
  CO_ASSIGN_OR_RETURN(const auto manifests,
                      co_await LookupMissingManifests(meta, copies, response));
  for (const proto::AddManifestRequest& manifest : manifests)
    co_await AddManifest(manifest, report);
  co_return absl::OkStatus();
}

Task<void> ContentVerifier::AddManifest(const proto::AddManifestRequest& request,
                                        FsckReport& report) {
  std::string detail =
      absl::StrCat(GetNodeName(), " copy_id=", EncodeHex(request.copy().copy_id()));
  if (context_.options.report_to_meta) {
    const auto added = co_await context_.rpc.Call<proto::AddManifestResponse>(
        GetAddress(), request, {.timeout = kManifestTimeout});
    if (added.ok()) co_return;
    absl::StrAppend(&detail, ": ", added.status().message());
  }
  report.AddProblem("missing_manifest", std::move(detail));
}

}  // namespace stripeline
