#include "node/reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "metadata/disk_state.h"
#include "node/disk_calls.h"
#include "node/file_adoption.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {
namespace {

constexpr uint32_t kPageCopyCount = 1'000;

using Copies = std::vector<proto::CopyRecord>;

// Returns nullopt unless `store` has a file of `copy_id` with an intact footer. Blocks.
std::optional<uint64_t> ReadVersion1Length(const PieceStore& store, CopyId copy_id) {
  if (!store.ContainsPiece(copy_id).value_or(false)) return std::nullopt;
  const absl::StatusOr<PieceReader> reader = store.OpenPiece(copy_id);
  return reader.ok() ? std::optional(reader->info().length) : std::nullopt;
}

// Returns what is to be reported about `copies`. Blocks.
absl::StatusOr<proto::ReconcileNodeRequest> ExamineCopies(const PieceStore& store,
                                                          const Copies& copies) {
  proto::ReconcileNodeRequest report;
  for (const proto::CopyRecord& copy : copies) {
    ASSIGN_OR_RETURN(const CopyId copy_id, CopyId::FromBytes(copy.copy_id()));
    const absl::StatusOr<uint64_t> size = GetFileSize(store.GetPiecePath(copy_id));
    if (absl::IsUnavailable(size.status())) return size.status();
    if (copy.state() == proto::COPY_PENDING) {
      const std::optional<uint64_t> length =
          size.ok() ? GetStoredLength(*size) : ReadVersion1Length(store, copy_id);
      if (!length) continue;
      // It may be visible before its writer has synced the directory.
      const absl::Status status = store.SyncPieceEntry(copy_id);
      if (IsDeletedCopy(status)) continue;
      RETURN_IF_ERROR(status);
      report.add_present_pending_copy_ids(copy.copy_id());
      report.add_present_pending_lengths(*length);
      continue;
    }
    // A file of version 1 is elsewhere, and never grows.
    const bool is_intact = size.ok() ? GetStoredLength(*size) >= copy.length()
                                     : store.ContainsPiece(copy_id).value_or(false);
    if (!is_intact) report.add_missing_copy_ids(copy.copy_id());
  }
  if (!report.missing_copy_ids().empty()) RETURN_IF_ERROR(store.ConfirmAbsence());
  return report;
}

class ReconcilePass {
 public:
  ReconcilePass(NodeContext& context, MetaClient& meta, ReconcileOptions options)
      : context_(context),
        meta_(meta),
        options_(std::move(options)),
        incarnation_(context.incarnation) {}

  Task<absl::Status> Run() {
    // Listed before the index is read. A copy enters the index before its file is written, so a
    // listed file that the index lacks is garbage.
    std::vector<Task<absl::Status>> listings;
    for (const IndexedDisk& disk : context_.disks.ListDisks()) listings.push_back(ListFiles(disk));
    for (const absl::Status& status : co_await WhenAll(std::move(listings))) {
      CO_RETURN_IF_ERROR(status);
    }
    proto::ListNodeCopiesRequest request;
    request.set_node_id(context_.node_id);
    request.set_limit(kPageCopyCount);
    CO_RETURN_IF_ERROR(co_await meta_.VisitPages(
        request, [this](const proto::ListCopiesResponse& page) { return ComparePage(page); }));

    std::vector<IndexedDisk> disks;
    size_t piece_count = 0;
    for (const auto& [index, listing] : listings_) {
      disks.push_back({index, listing.disk});
      piece_count += listing.copy_ids.size();
    }
    co_await options_.on_compared(disks);
    report_.set_finished(true);
    for (int index = 0; index < options_.record.disks_size(); ++index) {
      if (GetDiskMode(options_.record, index) == proto::DISK_RETIRED) {
        report_.add_retired_disk_indexes(index);
      }
    }
    CO_RETURN_IF_ERROR(co_await SendReport());
    options_.on_reconciled();
    for (const IndexedDisk& disk : disks) CO_RETURN_IF_ERROR(co_await ReportUnknownFiles(disk));
    spdlog::info("reconciled: piece_count={} missing_count={} unknown_count={}", piece_count,
                 missing_count_, unknown_count_);
    co_return absl::OkStatus();
  }

 private:
  struct Listing {
    std::shared_ptr<Disk> disk;
    std::vector<CopyId> copy_ids;  // Sorted.
    std::vector<bool> is_indexed;  // Parallel to `copy_ids`.
  };

  // Leaves the disk out of the pass and returns OK if the error is the disk's.
  absl::Status HandleError(const IndexedDisk& disk, const absl::Status& status) {
    if (absl::IsDataLoss(status) || absl::IsNotFound(status)) disk.disk->queue().SetFault(status);
    if (IsWorking(*disk.disk)) return status;
    listings_.erase(disk.index);
    return absl::OkStatus();
  }

  Task<absl::Status> ListFiles(IndexedDisk disk) {
    if (!IsWorking(*disk.disk)) co_return absl::OkStatus();
    absl::StatusOr<std::vector<CopyId>> copy_ids =
        co_await RunOnStore(disk.disk, IoClass::kControl,
                            [](PieceStore& store) { return store.ListAndRecountPieces(); });
    if (!copy_ids.ok()) co_return HandleError(disk, copy_ids.status());
    Listing& listing =
        listings_[disk.index] = {.disk = disk.disk, .copy_ids = *std::move(copy_ids)};
    listing.is_indexed.resize(listing.copy_ids.size());
    co_return absl::OkStatus();
  }

  // Returns the disk whose listing has the file, and marks the file as indexed.
  std::optional<DiskIndex> FindFile(CopyId copy_id, DiskIndex recorded_index) {
    const auto mark = [&](Listing& listing) {
      const auto file = std::ranges::lower_bound(listing.copy_ids, copy_id);
      if (file == listing.copy_ids.end() || *file != copy_id) return false;
      listing.is_indexed[file - listing.copy_ids.begin()] = true;
      return true;
    };
    if (listings_.contains(recorded_index) && mark(listings_.at(recorded_index))) {
      return recorded_index;
    }
    for (auto& [index, listing] : listings_) {
      if (mark(listing)) return index;
    }
    return std::nullopt;
  }

  Task<absl::Status> ComparePage(const proto::ListCopiesResponse& page) {
    std::map<DiskIndex, Copies> examined_copies;
    for (const proto::CopyRecord& copy : page.copies()) {
      CO_ASSIGN_OR_RETURN(const CopyId copy_id, CopyId::FromBytes(copy.copy_id()));
      const DiskIndex recorded_index = copy.disk_index();
      const std::optional<DiskIndex> index = FindFile(copy_id, recorded_index);
      if (copy.state() == proto::COPY_PENDING && index) examined_copies[*index].push_back(copy);
      if (copy.state() != proto::COPY_LIVE && copy.state() != proto::COPY_SPARE) continue;
      if (index && context_.disks.IsDeleteDeferred(*index, copy_id)) {
        // Restored metadata lists a copy whose delete has been acknowledged.
        report_.add_missing_copy_ids(copy.copy_id());
        continue;
      }
      // A copy on a drained disk is reported as moved there, which resumes the drain.
      if (index && (index != recorded_index || IsDrained(options_.record, *index))) {
        proto::ReconcileNodeRequest::MovedCopy& moved = *report_.add_moved_copies();
        moved.set_copy_id(copy.copy_id());
        moved.set_disk_index(*index);
        examined_copies[*index].push_back(copy);
      } else if (listings_.contains(recorded_index)) {
        // One that is not listed may have been written since.
        if (!index || options_.checks_lengths(*index))
          examined_copies[recorded_index].push_back(copy);
      } else if (!IsInUse(GetDiskMode(options_.record, recorded_index))) {
        report_.add_missing_copy_ids(copy.copy_id());
      }
    }
    for (auto& [index, copies] : examined_copies) {
      const IndexedDisk disk{index, listings_.at(index).disk};
      const auto report = co_await RunOnStore(
          disk.disk, IoClass::kControl, [copies = std::move(copies)](const PieceStore& store) {
            return ExamineCopies(store, copies);
          });
      if (report.ok()) report_.MergeFrom(*report);
      while (report_.present_pending_disks_size() < report_.present_pending_copy_ids_size()) {
        proto::DiskGeneration& holder = *report_.add_present_pending_disks();
        holder.set_disk_index(disk.index);
        holder.set_generation(disk.disk->generation());
      }
      if (!report.ok()) CO_RETURN_IF_ERROR(HandleError(disk, report.status()));
    }
    missing_count_ += report_.missing_copy_ids_size();
    if (report_.ByteSizeLong() == 0) co_return absl::OkStatus();
    co_return co_await SendReport();
  }

  Task<absl::Status> ReportUnknownFiles(IndexedDisk disk) {
    const Listing& listing = listings_.at(disk.index);
    for (size_t index = 0; index < listing.copy_ids.size();) {
      std::vector<CopyId> copy_ids;
      for (; index < listing.copy_ids.size() && copy_ids.size() < kPageCopyCount; ++index) {
        if (!listing.is_indexed[index]) copy_ids.push_back(listing.copy_ids[index]);
      }
      if (copy_ids.empty()) break;
      unknown_count_ += copy_ids.size();
      const absl::StatusOr<AdoptionResult> adoption = co_await AbandonIfUnavailable(
          disk.disk, AdoptFiles(context_, meta_, disk, std::move(copy_ids)));
      // The files of a failing disk look damaged.
      if (!IsWorking(*disk.disk)) break;
      CO_RETURN_IF_ERROR(adoption.status());
      if (!adoption->read_status.ok()) spdlog::warn("{}", adoption->read_status.ToString());
      for (const CopyId id : adoption->examined_ids) report_.add_unknown_copy_ids(id.ToBytes());
      CO_RETURN_IF_ERROR(co_await SendReport());
    }
    co_return absl::OkStatus();
  }

  Task<absl::Status> SendReport() {
    report_.set_node_id(context_.node_id);
    report_.set_incarnation(incarnation_);
    co_return (co_await meta_.Call(std::exchange(report_, {}))).status();
  }

  NodeContext& context_;
  MetaClient& meta_;
  const ReconcileOptions options_;
  const uint64_t incarnation_;
  std::map<DiskIndex, Listing> listings_;  // Of the disks that take part.
  proto::ReconcileNodeRequest report_;
  uint64_t missing_count_ = 0;
  uint64_t unknown_count_ = 0;
};

}  // namespace

Task<absl::Status> ReconcileWithMeta(NodeContext& context, MetaClient& meta,
                                     ReconcileOptions options) {
  ReconcilePass pass(context, meta, std::move(options));
  co_return AddContext(co_await pass.Run(), "reconcile");
}

}  // namespace stripeline
