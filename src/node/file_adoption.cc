#include "node/file_adoption.h"

#include <spdlog/spdlog.h>

#include <map>
#include <utility>

#include "node/copy_report.h"
#include "node/disk_calls.h"
#include "node/trailer_reader.h"
#include "packing/block_origin.h"

namespace stripeline {
namespace {

class Adoption {
 public:
  Adoption(NodeContext& context, MetaClient& meta, const IndexedDisk& disk,
           std::vector<CopyId> copy_ids)
      : context_(context),
        disk_(*disk.disk),
        disk_index_(disk.index),
        meta_(meta),
        result_{.examined_ids = std::move(copy_ids)} {
    empty_offer_.set_node_id(context.node_id);
    empty_offer_.set_incarnation(context.incarnation);
  }

  Task<absl::StatusOr<AdoptionResult>> Run() {
    // Such a file would be deleted after its adoption.
    std::erase_if(result_.examined_ids, [&](CopyId copy_id) {
      return context_.disks.IsDeleteDeferred(disk_index_, copy_id);
    });
    proto::OfferFilesRequest offer = empty_offer_;
    for (const CopyId copy_id : std::vector(result_.examined_ids)) {
      const auto file = co_await disk_.Run(IoClass::kRepair, [&] { return DescribeFile(copy_id); });
      if (!CheckRead(copy_id, file.status())) continue;
      if (file->origin) {
        origins_[file->copy.copy_id()] = *file->origin;
        (*offer.mutable_origins())[offer.files_size()] = StripRanges(*file->origin);
      }
      *offer.add_files() = file->copy;
      proto::AdoptFilesResponse::File& entry = result_.files.emplace_back();
      entry.set_copy_id(file->copy.copy_id());
      entry.set_block_id(file->copy.block_id());
      entry.set_disk_index(disk_index_);
      entry.set_is_version_1(file->is_version_1);
      if (file->origin) {
        for (const auto& part : ListOrigins(*file->origin))
          entry.mutable_origin_block_id()->append(part.block_id());
      }
      if (file->manifest) *entry.mutable_manifest() = *file->manifest;
    }
    if (offer.files().empty()) co_return std::move(result_);
    CO_ASSIGN_OR_RETURN(const auto response, co_await meta_.Call(std::move(offer)));
    for (const proto::VerifiedCopy& file : response.needed_files()) {
      CO_RETURN_IF_ERROR(co_await OfferVerifiedFile(file));
    }
    co_return std::move(result_);
  }

 private:
  struct DescribedFile {
    proto::VerifiedCopy copy;
    std::optional<proto::BlockOrigin> origin;
    std::optional<proto::ParityManifest> manifest;
    bool is_version_1 = false;
  };

  absl::StatusOr<DescribedFile> DescribeFile(CopyId copy_id) const {
    ASSIGN_OR_RETURN(const PieceReader reader, disk_.store().OpenPiece(copy_id));
    // A process that has crashed may not have synced its name.
    RETURN_IF_ERROR(disk_.store().SyncPieceEntry(copy_id));
    proto::VerifiedCopy file;
    file.set_copy_id(copy_id.ToBytes());
    file.set_block_id(reader.info().block_id.ToBytes());
    file.set_length(reader.info().length);
    DescribedFile described{.copy = std::move(file), .is_version_1 = reader.is_version_1()};
    ASSIGN_OR_RETURN(described.origin, ReadBlockOrigin(reader));
    ASSIGN_OR_RETURN(described.manifest, ReadParityManifest(disk_.store(), reader));
    return described;
  }

  Task<absl::Status> OfferVerifiedFile(proto::VerifiedCopy file) {
    CO_ASSIGN_OR_RETURN(const CopyId copy_id, CopyId::FromBytes(file.copy_id()));
    proto::SourceCopy source;
    source.set_copy_id(file.copy_id());
    source.set_block_id(file.block_id());
    source.set_length(file.length());
    source.set_disk_index(disk_index_);
    CO_ASSIGN_OR_RETURN(ScannedCopy copy, ScannedCopy::Create(context_.disks, IoClass::kRepair,
                                                              source, /*needs_digests=*/true));
    const auto report = co_await ReportCopy(std::move(copy));
    if (!CheckRead(copy_id, report.status())) co_return absl::OkStatus();
    file.set_crc32c(report->crc32c());
    file.set_disk_index(report->disk_index());
    file.set_disk_generation(report->disk_generation());
    file.set_fingerprint(report->fingerprint());
    proto::OfferFilesRequest offer = empty_offer_;
    *offer.add_files() = file;
    if (origins_.contains(file.copy_id())) (*offer.mutable_origins())[0] = origins_[file.copy_id()];
    CO_ASSIGN_OR_RETURN(const auto response, co_await meta_.Call(std::move(offer)));
    if (response.adopted_count() > 0) {
      spdlog::info("adopted: copy_id={} block_id={}", EncodeHex(file.copy_id()),
                   EncodeHex(file.block_id()));
    }
    result_.adopted_count += response.adopted_count();
    co_return absl::OkStatus();
  }

  // Returns status.ok(). An error that says nothing about the file leaves it unexamined.
  bool CheckRead(CopyId copy_id, const absl::Status& status) {
    if (!status.ok() && !absl::IsDataLoss(status) && !absl::IsNotFound(status)) {
      result_.read_status.Update(status);
      std::erase(result_.examined_ids, copy_id);
    }
    return status.ok();
  }

  NodeContext& context_;
  Disk& disk_;
  const DiskIndex disk_index_;
  MetaClient& meta_;
  proto::OfferFilesRequest empty_offer_;
  std::map<std::string, proto::BlockOrigin> origins_;  // By copy ID.
  AdoptionResult result_;
};

}  // namespace

Task<absl::StatusOr<AdoptionResult>> AdoptFiles(NodeContext& context, MetaClient& meta,
                                                IndexedDisk disk, std::vector<CopyId> copy_ids) {
  Adoption adoption(context, meta, disk, std::move(copy_ids));
  co_return co_await adoption.Run();
}

Task<absl::StatusOr<proto::AdoptFilesResponse>> ServeAdoptFiles(NodeContext& context,
                                                                MetaGroups& groups,
                                                                proto::AdoptFilesRequest request) {
  std::map<GroupId, std::vector<CopyId>> ids_by_group;
  for (const std::string& id_bytes : request.copy_ids()) {
    CO_ASSIGN_OR_RETURN(const GroupId group, groups.FindIdGroup(id_bytes));
    CO_ASSIGN_OR_RETURN(ids_by_group[group].emplace_back(), CopyId::FromBytes(id_bytes));
  }
  proto::AdoptFilesResponse response;
  for (const auto& [group, copy_ids] : ids_by_group) {
    for (const IndexedDisk& disk : context.disks.ListDisks()) {
      if (!IsWorking(*disk.disk)) continue;
      CO_ASSIGN_OR_RETURN(const AdoptionResult result,
                          co_await AbandonIfUnavailable(
                              disk.disk, AdoptFiles(context, groups.group(group), disk, copy_ids)));
      CO_RETURN_IF_ERROR(result.read_status);
      response.set_adopted_count(response.adopted_count() + result.adopted_count);
      response.mutable_files()->Add(result.files.begin(), result.files.end());
    }
  }
  co_return response;
}

}  // namespace stripeline
