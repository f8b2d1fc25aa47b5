#include "node/file_listing.h"

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "metadata/copy_digest.h"
#include "node/disk_calls.h"

namespace stripeline {
namespace {

constexpr uint32_t kMaxListCount = 100'000;

using FilesByDisk = std::map<DiskIndex, std::vector<CopyId>>;

// The arguments are those of PieceStore::ListPieces.
Task<absl::StatusOr<FilesByDisk>> ListAllDisks(const DiskSet& disks,
                                               std::optional<CopyId> start_after, size_t limit,
                                               size_t end_prefix) {
  FilesByDisk files;
  const auto list_disk = [&](IndexedDisk disk) -> Task<absl::Status> {
    if (!IsWorking(*disk.disk)) co_return absl::OkStatus();
    CO_ASSIGN_OR_RETURN(
        std::vector<CopyId> copy_ids,
        co_await RunOnStore(disk.disk, IoClass::kScrub, [=](const PieceStore& store) {
          return store.ListPieces(start_after, limit, end_prefix);
        }));
    files[disk.index] = std::move(copy_ids);
    co_return absl::OkStatus();
  };
  std::vector<Task<absl::Status>> listings;
  for (const IndexedDisk& disk : disks.ListDisks()) listings.push_back(list_disk(disk));
  for (const absl::Status& status : co_await WhenAll(std::move(listings)))
    CO_RETURN_IF_ERROR(status);
  co_return files;
}

}  // namespace

Task<absl::StatusOr<proto::ListPiecesResponse>> ListPieces(const DiskSet& disks,
                                                           proto::ListPiecesRequest request) {
  std::optional<CopyId> start_after;
  if (!request.start_after_copy_id().empty()) {
    CO_ASSIGN_OR_RETURN(start_after, CopyId::FromBytes(request.start_after_copy_id()));
  }
  const std::string& end_token = request.end_token();
  if (end_token.size() > 1) {
    co_return absl::InvalidArgumentError(
        absl::StrCat("ListPieces: end_token has ", end_token.size(), " bytes, expected at most 1"));
  }
  const size_t end_prefix =
      end_token.empty() ? kCopyPrefixCount : static_cast<uint8_t>(end_token[0]);
  const size_t limit =
      request.limit() == 0 ? kMaxListCount : std::min(request.limit(), kMaxListCount);
  CO_ASSIGN_OR_RETURN(const FilesByDisk files,
                      co_await ListAllDisks(disks, start_after, limit + 1, end_prefix));
  std::vector<CopyId> copy_ids;
  for (const auto& [index, found_ids] : files) {
    copy_ids.insert(copy_ids.end(), found_ids.begin(), found_ids.end());
  }
  std::ranges::sort(copy_ids);
  proto::ListPiecesResponse response;
  response.set_truncated(copy_ids.size() > limit);
  copy_ids.resize(std::min(copy_ids.size(), limit));
  for (const CopyId copy_id : copy_ids) response.add_copy_ids(copy_id.ToBytes());
  co_return response;
}

Task<absl::StatusOr<proto::GetFileDigestsResponse>> GetFileDigests(
    const DiskSet& disks, proto::GetFileDigestsRequest request) {
  CO_ASSIGN_OR_RETURN(const FilesByDisk files,
                      co_await ListAllDisks(disks, std::nullopt, SIZE_MAX, kCopyPrefixCount));
  proto::GetFileDigestsResponse response;
  *response.mutable_digests() = MakeEmptyDigests();
  for (const auto& [index, copy_ids] : files) {
    for (const CopyId copy_id : copy_ids) {
      if (copy_id.GetOwnerGroup() != request.group_id()) continue;
      AddToDigest(*response.mutable_digests(static_cast<int>(GetCopyPrefix(copy_id))), copy_id,
                  index, kUnknownFileLength);
    }
  }
  for (proto::CopyDigest& digest : *response.mutable_digests()) digest.clear_length_sum();
  co_return response;
}

}  // namespace stripeline
