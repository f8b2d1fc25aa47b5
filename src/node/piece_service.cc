#include "node/piece_service.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <functional>
#include <limits>
#include <map>
#include <optional>
#include <utility>

#include "coding/piece_limits.h"
#include "coding/range_checksum.h"
#include "metadata/deletion_rule.h"
#include "node/copy_report.h"
#include "node/copy_shortener.h"
#include "node/delete_condition.h"
#include "node/disk_calls.h"
#include "node/file_listing.h"
#include "node/task_failure.h"
#include "node/trailer_reader.h"

namespace stripeline {
namespace {

constexpr int kMaxVerifyCount = 1'000;
constexpr int kMaxDeleteCount = 10'000;
constexpr size_t kMaxLoggedCauseBytes = 200;

constexpr Duration kAbandonedWriteAge = 5min;
constexpr Duration kAbandonedWriteScanInterval = 30s;

absl::Status CheckLimit(const char* name, uint64_t value, uint64_t limit) {
  if (value <= limit) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat("%s=%d exceeds limit=%d", name, value, limit));
}

uint32_t ToMicroseconds(Duration duration) {
  return std::min<int64_t>(duration / 1us, std::numeric_limits<uint32_t>::max());
}

absl::StatusOr<PieceReader> OpenForRead(const PieceStore& store,
                                        const proto::ReadPieceRequest& request) {
  PieceInfo info{.length = request.offset() + request.length()};
  ASSIGN_OR_RETURN(info.copy_id, CopyId::FromBytes(request.copy_id()));
  if (request.block_id().empty()) return store.OpenPiece(info.copy_id);
  ASSIGN_OR_RETURN(info.block_id, BlockId::FromBytes(request.block_id()));
  return store.OpenPiece(info, CachePolicy::kUse);
}

Task<absl::StatusOr<bool>> LacksManifest(const DiskSet& disks, const proto::SourceCopy& copy) {
  CO_ASSIGN_OR_RETURN(const CopyId copy_id, CopyId::FromBytes(copy.copy_id()));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Disk> disk, disks.FindDisk(copy.disk_index()));
  co_return co_await RunOnStore(
      disk, IoClass::kScrub, [copy_id](const PieceStore& store) -> absl::StatusOr<bool> {
        ASSIGN_OR_RETURN(const PieceReader reader, store.OpenPiece(copy_id));
        ASSIGN_OR_RETURN(const auto manifest, ReadParityManifest(store, reader));
        return !manifest;
      });
}

// Owns `copy`, so that it can be abandoned.
Task<absl::StatusOr<proto::CopyReport>> VerifyOwnedSource(const DiskSet& disks,
                                                          proto::SourceCopy copy) {
  co_return co_await VerifySource(disks, IoClass::kScrub, copy);
}

Task<proto::VerifyCopiesResponse::Result> VerifyCopy(NodeContext& context,
                                                     const proto::SourceCopy& copy,
                                                     bool lists_intact_ranges) {
  auto verification = VerifyOwnedSource(context.disks, copy);
  if (const auto disk = context.disks.FindDisk(copy.disk_index()); disk.ok()) {
    verification = AbandonIfUnavailable(*disk, std::move(verification));
  }
  absl::StatusOr<proto::CopyReport> report = co_await std::move(verification);
  proto::VerifyCopiesResponse::Result result;
  ByteRanges intact_ranges;
  if (report.ok()) AppendRange(intact_ranges, {.end = copy.length()});
  if (lists_intact_ranges && absl::IsDataLoss(report.status())) {
    const auto ranges = co_await ListIntactRanges(context.disks, IoClass::kScrub, copy);
    // If no chunk explains the failure, any of them may be wrong.
    if (ranges.ok() && SumLengths(*ranges) < copy.length()) intact_ranges = *ranges;
  }
  if (report.ok() && copy.is_parity()) {
    const absl::StatusOr<bool> lacks_manifest = co_await LacksManifest(context.disks, copy);
    result.set_lacks_manifest(lacks_manifest.value_or(false));
    if (!lacks_manifest.ok()) report = AttributeToSource(lacks_manifest.status(), copy.copy_id());
  }
  if (report.ok()) {
    *result.mutable_report() = *std::move(report);
  } else {
    *result.mutable_failure() = ToTaskFailure(report.status());
    if (lists_intact_ranges) *result.mutable_intact_runs() = EncodeRanges(intact_ranges);
    if (absl::IsDataLoss(report.status())) context.metrics.bad_copies.Increment();
  }
  co_return result;
}

}  // namespace

void PieceService::RegisterCustomerMethods(RpcServer& server) {
  server.Register<proto::AppendPieceRequest>(
      std::bind_front(&AppendService::AppendPiece, &appends_));
  server.Register<proto::WritePieceRequest>(std::bind_front(&PieceService::WritePiece, this));
  server.Register<proto::ReadPieceRequest>(std::bind_front(&PieceService::ReadPiece, this));
  server.AllowAnyThread<proto::ReadPieceRequest>();
}

void PieceService::RegisterMaintenanceMethods(RpcServer& server, IoClass delete_class) {
  server.Register<proto::VerifyCopiesRequest>(std::bind_front(&PieceService::VerifyCopies, this));
  server.Register<proto::AddManifestRequest>(std::bind_front(&PieceService::AddManifest, this));
  server.Register<proto::ShortenCopyRequest>(std::bind_front(&ShortenCopy, std::ref(context_)));
  server.Register<proto::DeleteCopiesRequest>(
      std::bind_front(&PieceService::DeleteCopies, this, delete_class));
  server.Register<proto::ListPiecesRequest>(
      std::bind_front(&ListPieces, std::cref(context_.disks)));
  server.Register<proto::GetFileDigestsRequest>(
      std::bind_front(&GetFileDigests, std::cref(context_.disks)));
}

Task<void> PieceService::DropAbandonedWrites() {
  while (true) {
    co_await Sleep(kAbandonedWriteScanInterval);
    const TimePoint now = Clock::now();
    appends_.CloseIdleCopies(now);
    for (const auto& [index, disk] : context_.disks.ListDisks()) {
      if (!disk->queue().CheckAvailable().ok()) continue;
      disk->queue().Post(IoClass::kCustomerWrite, [&assembler = disk->assembler(), now] {
        assembler.DropIdle(now - kAbandonedWriteAge);
      });
    }
  }
}

Task<absl::StatusOr<proto::WritePieceResponse>> PieceService::WritePiece(
    proto::WritePieceRequest request, ServerCall& call) {
  const ByteBuffer payload = std::move(call.request_payload);
  const auto checksums = std::make_shared<const std::string>(request.chunk_checksums());
  PiecePart part{.piece = {.length = request.length()},
                 .offset = request.offset(),
                 .bytes = payload,
                 .checksums = *checksums};
  CO_ASSIGN_OR_RETURN(part.piece.copy_id, CopyId::FromBytes(request.copy_id()));
  CO_ASSIGN_OR_RETURN(part.piece.block_id, BlockId::FromBytes(request.block_id()));
  context_.metrics.customer.received_bytes.Increment(static_cast<double>(part.bytes.size()));
  CO_ASSIGN_OR_RETURN(
      const IndexedDisk chosen,
      context_.disks.ChooseDisk(part.piece.copy_id, part.piece.length, SpaceClass::kCustomer));
  proto::WritePieceResponse response;
  response.set_incarnation(context_.incarnation);
  response.set_disk_index(chosen.index);
  CO_ASSIGN_OR_RETURN(const bool is_durable,
                      co_await RunOnStore(chosen.disk, IoClass::kCustomerWrite,
                                          [&assembler = chosen.disk->assembler(), part, payload,
                                           checksums](const PieceStore&) {
                                            return assembler.WritePart(part, Clock::now());
                                          }));
  response.set_durable(is_durable);
  co_return response;
}

Task<absl::StatusOr<proto::ReadPieceResponse>> PieceService::ReadPiece(
    proto::ReadPieceRequest request, ServerCall& call) {
  CO_RETURN_IF_ERROR(CheckLimit("ReadPiece: offset", request.offset(), kMaxPieceBytes));
  CO_RETURN_IF_ERROR(CheckLimit("ReadPiece: length", request.length(), kMaxPieceReadBytes));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Disk> disk,
                      context_.disks.FindDisk(request.disk_index()));
  proto::ReadPieceResponse response;
  if (request.max_wait_us() > 0) {
    const uint32_t wait_us = ToMicroseconds(disk->queue().EstimateReadWait());
    if (wait_us > request.max_wait_us()) {
      response.set_busy_us(wait_us);
      co_return response;
    }
  }
  co_await call.ReserveResponseBytes(request.length() + 2 * kChunkBytes);
  const TimePoint start_time = Clock::now();
  auto read = [request =
                   std::move(request)](const PieceStore& store) -> absl::StatusOr<ChunkBuffer> {
    ASSIGN_OR_RETURN(const PieceReader reader, OpenForRead(store, request));
    ChunkBuffer chunks;
    RETURN_IF_ERROR(reader.ReadChunks(request.offset(), request.length(), chunks));
    const std::string_view range =
        TrimChunks(reader.info().block_id, request.offset(), request.length(),
                   chunks.payload.span(), chunks.checksums);
    chunks.payload = chunks.payload.Slice(range.data() - chunks.payload.data(), range.size());
    return chunks;
  };
  CO_ASSIGN_OR_RETURN(ChunkBuffer chunks,
                      co_await RunOnStore(disk, IoClass::kCustomerRead, std::move(read)));
  const TimePoint now = Clock::now();
  context_.metrics.customer.sent_bytes.Increment(static_cast<double>(chunks.payload.size()));
  context_.read_backlog.RecordResponse(chunks.payload.size(), now);
  call.response_payload = std::move(chunks.payload);
  response.set_chunk_checksums(std::move(chunks.checksums));
  response.set_disk_us(ToMicroseconds(now - start_time));
  co_return response;
}

Task<absl::StatusOr<proto::VerifyCopiesResponse>> PieceService::VerifyCopies(
    proto::VerifyCopiesRequest request) {
  CO_RETURN_IF_ERROR(
      CheckLimit("VerifyCopies: copy_count", request.copies_size(), kMaxVerifyCount));
  proto::VerifyCopiesResponse response;
  response.set_incarnation(context_.incarnation);
  std::map<DiskIndex, std::vector<int>> indexes_by_disk;
  for (int index = 0; index < request.copies_size(); ++index) {
    indexes_by_disk[request.copies(index).disk_index()].push_back(index);
    response.add_results();
  }
  const auto verify_in_order = [&](const std::vector<int>& indexes) -> Task<void> {
    for (const int index : indexes) {
      *response.mutable_results(index) =
          co_await VerifyCopy(context_, request.copies(index), request.list_intact_ranges());
    }
  };
  std::vector<Task<void>> disks;
  disks.reserve(indexes_by_disk.size());
  for (const auto& [disk_index, indexes] : indexes_by_disk)
    disks.push_back(verify_in_order(indexes));
  co_await WhenAll(std::move(disks));
  co_return response;
}

Task<absl::StatusOr<proto::AddManifestResponse>> PieceService::AddManifest(
    proto::AddManifestRequest request) {
  std::string manifest = request.manifest().SerializeAsString();
  CO_RETURN_IF_ERROR(CheckLimit("AddManifest: size", manifest.size(), kMaxPieceTrailerBytes));
  if (!(co_await LacksManifest(context_.disks, request.copy())).value_or(true)) {
    co_return proto::AddManifestResponse();
  }
  CO_ASSIGN_OR_RETURN(const CopyId copy_id, CopyId::FromBytes(request.copy().copy_id()));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Disk> disk,
                      context_.disks.FindDisk(request.copy().disk_index()));
  auto write = [copy_id, manifest = std::move(manifest)](PieceStore& store) {
    return store.WriteManifestFile(copy_id, manifest);
  };
  CO_RETURN_IF_ERROR(co_await RunOnStore(disk, IoClass::kScrub, std::move(write)));
  co_return proto::AddManifestResponse();
}

Task<absl::StatusOr<proto::DeleteCopiesResponse>> PieceService::DeleteCopies(
    IoClass io_class, proto::DeleteCopiesRequest request) {
  CO_RETURN_IF_ERROR(
      CheckLimit("DeleteCopies: copy_count", request.copy_ids_size(), kMaxDeleteCount));
  CO_RETURN_IF_ERROR(metadata::CheckTombstoneEpoch(request.epoch(), context_.latest_epoch));
  std::map<DiskIndex, std::vector<CopyId>> ids_by_disk;
  std::vector<CopyId> searched_ids;
  proto::DeleteCopiesResponse response;
  for (int index = 0; index < request.copy_ids_size(); ++index) {
    CO_ASSIGN_OR_RETURN(const CopyId copy_id, CopyId::FromBytes(request.copy_ids(index)));
    DeleteDecision decision = DeleteDecision::kDelete;
    if (request.conditions().contains(index)) {
      decision = co_await EvaluateDeleteCondition(context_, io_class, copy_id,
                                                  request.conditions().at(index));
    }
    if (decision == DeleteDecision::kKeep) {
      spdlog::info("kept for the quarantine: copy_id={}", EncodeHex(request.copy_ids(index)));
      response.add_kept_copy_ids(request.copy_ids(index));
    } else if (decision == DeleteDecision::kUnknown) {
      response.add_unconfirmed_copy_ids(request.copy_ids(index));
    } else if (index < request.disk_indexes_size() && request.disk_indexes(index) != kAnyDisk) {
      ids_by_disk[request.disk_indexes(index)].push_back(copy_id);
    } else {
      searched_ids.push_back(copy_id);
    }
  }
  const std::string cause = absl::CHexEscape(request.cause().substr(0, kMaxLoggedCauseBytes));
  CO_ASSIGN_OR_RETURN(const std::vector<CopyId> remaining_ids,
                      co_await DeleteFromDisks(std::exchange(ids_by_disk, {}), io_class, cause));
  // Until the node notices swapped mounts, a copy may be on a disk other than the recorded one.
  searched_ids.insert(searched_ids.end(), remaining_ids.begin(), remaining_ids.end());
  for (const DiskIndex disk_index : context_.disks.ListIndexes()) {
    if (!searched_ids.empty()) ids_by_disk[disk_index] = searched_ids;
  }
  const size_t searched_disk_count = ids_by_disk.size();
  CO_ASSIGN_OR_RETURN(std::vector<CopyId> missed_ids,
                      co_await DeleteFromDisks(ids_by_disk, io_class, cause));
  std::ranges::sort(missed_ids);
  for (const CopyId copy_id : searched_ids) {
    if (std::ranges::equal_range(missed_ids, copy_id).size() < searched_disk_count) continue;
    const auto may_hold_file = [&](const auto& entry) {
      return context_.disks.MayHaveDeferredDelete(entry.first, copy_id);
    };
    // A copy without a recorded disk was never committed, and seldom has a file.
    if (std::ranges::count(remaining_ids, copy_id) > 0 ||
        std::ranges::any_of(ids_by_disk, may_hold_file)) {
      response.add_unconfirmed_copy_ids(copy_id.ToBytes());
    }
  }
  context_.metrics.deleted_copies.Increment(request.copy_ids_size() -
                                            response.kept_copy_ids_size());
  co_return response;
}

Task<absl::StatusOr<std::vector<CopyId>>> PieceService::DeleteFromDisks(
    std::map<DiskIndex, std::vector<CopyId>> ids_by_disk, IoClass io_class, std::string cause) {
  std::vector<Task<absl::StatusOr<std::vector<CopyId>>>> deletions;
  for (auto& [disk_index, copy_ids] : ids_by_disk) {
    // An open file would keep its space.
    asio::post(context_.executors.customer, [this, copy_ids] { appends_.CloseCopies(copy_ids); });
    deletions.push_back(
        DeleteOrDefer(context_.disks, disk_index, io_class, std::move(copy_ids), cause));
  }
  std::vector<CopyId> remaining_ids;
  for (const auto& result : co_await WhenAll(std::move(deletions))) {
    CO_RETURN_IF_ERROR(result.status());
    remaining_ids.insert(remaining_ids.end(), result->begin(), result->end());
  }
  co_return remaining_ids;
}

}  // namespace stripeline
