#include "node/reconcile_pass.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "metadata/copy_digest.h"
#include "metadata/disk_state.h"
#include "net/rpc_status.h"
#include "node/disk_calls.h"
#include "node/file_adoption.h"
#include "store/file.h"
#include "store/piece_format.h"

namespace stripeline {
namespace {

constexpr uint32_t kPageCopyCount = 1'000;
constexpr Duration kRetryDelay = 1s;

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

// Blocks.
absl::StatusOr<DiskFiles> ListStoreFiles(PieceStore& store, bool with_lengths) {
  DiskFiles files;
  ASSIGN_OR_RETURN(files.copy_ids, store.ListAndRecountPieces());
  if (!with_lengths) return files;
  files.lengths.reserve(files.copy_ids.size());
  for (const CopyId copy_id : files.copy_ids) {
    const absl::StatusOr<uint64_t> size = GetFileSize(store.GetPiecePath(copy_id));
    if (absl::IsUnavailable(size.status())) return size.status();
    // No copy is empty, so a file without a size makes its digest differ.
    files.lengths.push_back(GetStoredLength(size.value_or(0)));
  }
  return files;
}

// Returns whether `status` is the fault of the disk, which then takes no further part.
bool IsDiskError(Disk& disk, const absl::Status& status) {
  if (absl::IsDataLoss(status) || absl::IsNotFound(status)) disk.queue().SetFault(status);
  return !IsWorking(disk);
}

Task<absl::Status> AddDiskFiles(IndexedDisk disk, bool with_lengths, FileInventory& inventory) {
  if (!IsWorking(*disk.disk)) co_return absl::OkStatus();
  absl::StatusOr<DiskFiles> files = co_await RunOnStore(
      disk.disk, IoClass::kControl,
      [with_lengths](PieceStore& store) { return ListStoreFiles(store, with_lengths); });
  if (!files.ok()) {
    co_return IsDiskError(*disk.disk, files.status()) ? absl::OkStatus() : files.status();
  }
  files->disk = std::move(disk);
  inventory.disks.push_back(*std::move(files));
  co_return absl::OkStatus();
}

class ReconcilePass {
 public:
  ReconcilePass(NodeContext& context, MetaClient& meta, const FileInventory& inventory,
                ReconcileOptions options)
      : context_(context), meta_(meta), inventory_(inventory), options_(std::move(options)) {}

  Task<absl::Status> Run() {
    CO_ASSIGN_OR_RETURN(const CopyPrefixSet prefixes, co_await CompareDigests());
    SelectFiles(prefixes);
    for (const CopyIdRange& range : ListPrefixRanges(prefixes, kCopyPrefixCount)) {
      CO_RETURN_IF_ERROR(co_await CompareRange(range));
    }

    std::vector<IndexedDisk> disks;
    for (const auto& [index, listing] : listings_) {
      disks.push_back({index, listing.disk});
      proto::DiskGeneration& compared = *report_.add_compared_disks();
      compared.set_disk_index(index);
      compared.set_generation(listing.disk->generation());
    }
    co_await options_.on_compared(disks);
    report_.set_finished(true);
    for (int index = 0; index < inventory_.record.disks_size(); ++index) {
      if (GetDiskMode(inventory_.record, index) == proto::DISK_RETIRED) {
        report_.add_retired_disk_indexes(index);
      }
    }
    CO_RETURN_IF_ERROR(co_await SendReport());
    options_.on_reconciled(disks);
    for (const IndexedDisk& disk : disks) CO_RETURN_IF_ERROR(co_await ReportUnknownFiles(disk));
    spdlog::info(
        "reconciled: piece_count={} missing_count={} unknown_count={} listed_count={} group_id={}",
        piece_count_, missing_count_, unknown_count_, listed_count_, options_.group_id);
    co_return absl::OkStatus();
  }

 private:
  // The group's files whose prefixes differ.
  struct Listing {
    std::shared_ptr<Disk> disk;
    std::vector<CopyId> copy_ids;  // Sorted.
    std::vector<bool> is_indexed;  // Parallel to `copy_ids`.
  };

  template <typename Request>
  Task<absl::StatusOr<MetaResponseOf<Request>>> CallUntilAnswered(Request request) {
    while (true) {
      auto response = co_await meta_.Call(request);
      if (!IsRetryable(response.status()) || !options_.is_inventory_current()) co_return response;
      spdlog::warn("reconcile: {}", ToStd(response.status().message()));
      co_await Sleep(kRetryDelay);
    }
  }

  bool IsOwned(CopyId copy_id) const { return copy_id.GetOwnerGroup() == options_.group_id; }

  // Returns the prefixes about which there may be something to report.
  Task<absl::StatusOr<CopyPrefixSet>> CompareDigests() {
    proto::GetCopyDigestsRequest request;
    request.set_node_id(context_.node_id);
    absl::StatusOr<proto::GetCopyDigestsResponse> indexed = co_await CallUntilAnswered(request);
    // A member of version 0.2.1 refuses the method, and the node then lists everything.
    if (IsRetryable(indexed.status())) co_return indexed.status();
    if (!indexed.ok()) indexed = proto::GetCopyDigestsResponse();

    CopyDigests digests = MakeEmptyDigests();
    CopyPrefixSet prefixes;
    bool compares_lengths = false;
    for (const auto& [disk, copy_ids, lengths] : inventory_.disks) {
      compares_lengths |= options_.checks_lengths(disk);
      // A copy on a drained disk, and one whose delete is deferred, is reported even if it matches.
      const bool is_drained = IsDrained(inventory_.record, disk.index);
      for (const CopyId copy_id : context_.disks.ListDeferredDeletes(disk.index)) {
        if (IsOwned(copy_id)) prefixes.set(GetCopyPrefix(copy_id));
      }
      for (size_t index = 0; index < copy_ids.size(); ++index) {
        if (!IsOwned(copy_ids[index])) continue;
        const size_t prefix = GetCopyPrefix(copy_ids[index]);
        AddToDigest(digests[static_cast<int>(prefix)], copy_ids[index], disk.index,
                    lengths.empty() ? 0 : lengths[index]);
        if (is_drained) prefixes.set(prefix);
        ++piece_count_;
      }
    }
    co_return prefixes | FindDifferingPrefixes(digests, indexed->digests(), compares_lengths);
  }

  void SelectFiles(const CopyPrefixSet& prefixes) {
    for (const DiskFiles& files : inventory_.disks) {
      Listing& listing = listings_[files.disk.index] = {.disk = files.disk.disk};
      std::ranges::copy_if(files.copy_ids, std::back_inserter(listing.copy_ids),
                           [&](CopyId id) { return IsOwned(id) && prefixes[GetCopyPrefix(id)]; });
      listing.is_indexed.resize(listing.copy_ids.size());
    }
  }

  Task<absl::Status> CompareRange(const CopyIdRange& range) {
    proto::ListNodeCopiesRequest request;
    request.set_node_id(context_.node_id);
    request.set_limit(kPageCopyCount);
    request.set_page_token(range.page_token);
    request.set_end_token(range.end_token);
    do {
      CO_ASSIGN_OR_RETURN(const auto page, co_await CallUntilAnswered(request));
      listed_count_ += page.copies_size();
      CO_RETURN_IF_ERROR(co_await ComparePage(page));
      request.set_page_token(page.next_page_token());
    } while (!request.page_token().empty());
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
      if (index && (index != recorded_index || IsDrained(inventory_.record, *index))) {
        proto::ReconcileNodeRequest::MovedCopy& moved = *report_.add_moved_copies();
        moved.set_copy_id(copy.copy_id());
        moved.set_disk_index(*index);
        examined_copies[*index].push_back(copy);
      } else if (listings_.contains(recorded_index)) {
        // One that is not listed may have been written since.
        if (!index || options_.checks_lengths({*index, listings_.at(*index).disk}))
          examined_copies[recorded_index].push_back(copy);
      } else if (!IsInUse(GetDiskMode(inventory_.record, recorded_index))) {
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
      if (report.ok()) continue;
      if (!IsDiskError(*disk.disk, report.status())) co_return report.status();
      listings_.erase(index);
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
    report_.set_incarnation(inventory_.incarnation);
    report_.set_owner_group_id(options_.group_id);
    co_return (co_await CallUntilAnswered(std::exchange(report_, {}))).status();
  }

  NodeContext& context_;
  MetaClient& meta_;
  const FileInventory& inventory_;
  const ReconcileOptions options_;
  std::map<DiskIndex, Listing> listings_;  // Of the disks that take part.
  proto::ReconcileNodeRequest report_;
  uint64_t piece_count_ = 0;
  uint64_t listed_count_ = 0;
  uint64_t missing_count_ = 0;
  uint64_t unknown_count_ = 0;
};

}  // namespace

Task<absl::StatusOr<FileInventory>> ListFileInventory(NodeContext& context,
                                                      proto::NodeRecord record, bool with_lengths) {
  FileInventory inventory{.record = std::move(record), .incarnation = context.incarnation};
  std::vector<Task<absl::Status>> listings;
  for (const IndexedDisk& disk : context.disks.ListDisks()) {
    listings.push_back(AddDiskFiles(disk, with_lengths, inventory));
  }
  for (const absl::Status& status : co_await WhenAll(std::move(listings))) {
    CO_RETURN_IF_ERROR(status);
  }
  co_return inventory;
}

Task<absl::Status> ReconcileWithGroup(NodeContext& context, MetaClient& meta,
                                      std::shared_ptr<const FileInventory> inventory,
                                      ReconcileOptions options) {
  ReconcilePass pass(context, meta, *inventory, std::move(options));
  co_return co_await pass.Run();
}

}  // namespace stripeline
