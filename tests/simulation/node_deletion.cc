// A node's deletes, and the calls by which a recovery gets its unknown files back.

#include <algorithm>

#include "coding/checksum.h"
#include "coding/fingerprint.h"
#include "metadata/copy_digest.h"
#include "metadata/deletion_rule.h"
#include "packing/block_origin.h"
#include "packing/trailer.h"
#include "tests/simulation/invariants.h"
#include "tests/simulation/node.h"

namespace stripeline::simulation {
namespace {

template <typename Message>
std::optional<Message> ReadTrailer(TrailerKind kind, const Disk::File& file) {
  std::string_view bytes = file.trailer.empty() ? file.payload : file.trailer;
  if (file.is_corrupt || bytes.size() < kTrailerFooterBytes) return std::nullopt;
  const uint64_t footer_offset = bytes.size() - kTrailerFooterBytes;
  const auto size = DecodeTrailerFooter(kind, file.block_id, bytes.substr(footer_offset));
  if (!size) return std::nullopt;
  return metadata::ParseRecord<Message>(bytes.substr(footer_offset - *size, *size));
}

}  // namespace

bool Node::KeepsFile(const std::string& copy_id, const proto::DeleteCondition& condition) {
  const auto file = disk_.files().find(copy_id);
  if (file == disk_.files().end() || world_.bug == PlantedBug::kIgnoreDeleteConditions) {
    return false;
  }
  int64_t contact_start_unix_ms = GetOwnerGroup(copy_id) == kRootGroup
                                      ? heartbeats_->GetContactStartUnixMs(now())
                                      : HeartbeatHistory::kNoContact;
  if (world_.bug == PlantedBug::kIgnoreHeartbeatGaps) contact_start_unix_ms = 0;
  return !metadata::IsTombstoneCertain(condition, contact_start_unix_ms,
                                       file->second.payload.size());
}

Task<absl::StatusOr<proto::DeleteCopiesResponse>> Node::DeleteCopies(
    proto::DeleteCopiesRequest request) {
  CO_RETURN_IF_ERROR(metadata::CheckTombstoneEpoch(request.epoch(), latest_epoch_));
  proto::DeleteCopiesResponse response;
  std::vector<std::string> removed_ids;
  for (int index = 0; index < request.copy_ids_size(); ++index) {
    const std::string& copy_id = request.copy_ids(index);
    if (request.conditions().contains(index) &&
        KeepsFile(copy_id, request.conditions().at(index))) {
      world_.Count("file_kept");
      response.add_kept_copy_ids(copy_id);
      continue;
    }
    world_.invariants->CheckDeletion(id_, copy_id);
    deleted_copy_ids_.insert(copy_id);
    open_copy_ids_.erase(copy_id);
    disk_.Remove(copy_id);
    removed_ids.push_back(copy_id);
  }
  co_await SleepBetween(1ms, 40ms);
  for (const std::string& copy_id : removed_ids) disk_.SyncFile(copy_id);
  co_return response;
}

Task<absl::StatusOr<proto::ListPiecesResponse>> Node::ListPieces(
    proto::ListPiecesRequest /*request*/) {
  proto::ListPiecesResponse response;
  for (const auto& [copy_id, file] : disk_.files()) response.add_copy_ids(copy_id);
  co_return response;
}

Task<absl::StatusOr<proto::GetFileDigestsResponse>> Node::GetFileDigests(
    proto::GetFileDigestsRequest request) {
  proto::GetFileDigestsResponse response;
  *response.mutable_digests() = MakeEmptyDigests();
  for (const auto& [copy_id, file] : disk_.files()) {
    if (GetOwnerGroup(copy_id) != request.group_id()) continue;
    AddToDigest(*response.mutable_digests(static_cast<uint8_t>(copy_id.front())),
                *CopyId::FromBytes(copy_id), /*disk_index=*/0, kUnknownFileLength);
  }
  co_return response;
}

Task<absl::StatusOr<proto::WritePieceResponse>> Node::WritePiece(proto::WritePieceRequest request,
                                                                 ServerCall& call) {
  STRIPELINE_CHECK(call.request_payload.size() == request.length());
  world_.invariants->RecordPayload(request.block_id(), std::string(call.request_payload));
  proto::OutputCopy output;
  output.set_copy_id(request.copy_id());
  output.set_block_id(request.block_id());
  CO_RETURN_IF_ERROR(co_await StoreCopy(output, std::string(call.request_payload)));
  world_.Count("block_rebuilt_by_fsck");
  proto::WritePieceResponse response;
  response.set_durable(true);
  response.set_incarnation(incarnation_);
  co_return response;
}

Task<absl::StatusOr<proto::AdoptFilesResponse>> Node::AdoptFiles(proto::AdoptFilesRequest request) {
  proto::AdoptFilesResponse response;
  for (GroupId group = 0; group < world_.group_count; ++group) {
    CO_RETURN_IF_ERROR(co_await OfferFiles(group, request, response));
  }
  co_return response;
}

Task<absl::Status> Node::OfferFiles(GroupId group, const proto::AdoptFilesRequest& request,
                                    proto::AdoptFilesResponse& response) {
  MetaClient& meta = meta_->group(group);
  proto::OfferFilesRequest offer;
  offer.set_node_id(id_);
  offer.set_incarnation(incarnation_);
  const proto::OfferFilesRequest empty_offer = offer;
  std::map<std::string, proto::BlockOrigin> origins;  // By copy ID.
  for (const std::string& copy_id : request.copy_ids()) {
    if (GetOwnerGroup(copy_id) != group || !disk_.files().contains(copy_id)) continue;
    disk_.SyncFile(copy_id);
    const Disk::File& file = disk_.files().at(copy_id);
    if (const auto origin = ReadTrailer<proto::BlockOrigin>(TrailerKind::kOrigin, file)) {
      origins[copy_id] = *origin;
      (*offer.mutable_origins())[offer.files_size()] = StripRanges(*origin);
    }
    proto::VerifiedCopy& offered = *offer.add_files();
    offered.set_copy_id(copy_id);
    offered.set_block_id(file.block_id);
    offered.set_length(file.payload.size());
    proto::AdoptFilesResponse::File& entry = *response.add_files();
    entry.set_copy_id(copy_id);
    entry.set_block_id(file.block_id);
    if (origins.contains(copy_id)) {
      for (const auto& part : ListOrigins(origins[copy_id]))
        entry.mutable_origin_block_id()->append(part.block_id());
    }
    if (const auto manifest = ReadTrailer<proto::ParityManifest>(TrailerKind::kParity, file)) {
      *entry.mutable_manifest() = *manifest;
    }
  }
  if (offer.files().empty()) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const auto answer, co_await meta.Call(std::move(offer)));
  for (proto::VerifiedCopy file : answer.needed_files()) {
    const std::optional<std::string> payload = ReadCopy(file.copy_id(), file.length());
    if (!payload) continue;
    file.set_crc32c(ComputeCrc32c(*payload));
    file.set_fingerprint(ComputeFingerprint(*payload));
    offer = empty_offer;
    if (origins.contains(file.copy_id())) (*offer.mutable_origins())[0] = origins[file.copy_id()];
    *offer.add_files() = std::move(file);
    CO_ASSIGN_OR_RETURN(const auto result, co_await meta.Call(std::move(offer)));
    if (result.adopted_count() > 0) world_.Count("file_adopted");
    response.set_adopted_count(response.adopted_count() + result.adopted_count());
  }
  co_return absl::OkStatus();
}

}  // namespace stripeline::simulation
