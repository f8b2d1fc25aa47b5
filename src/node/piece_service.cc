#include "node/piece_service.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "coding/piece_limits.h"
#include "coding/range_checksum.h"
#include "node/copy_report.h"
#include "node/task_failure.h"

namespace stripeline {
namespace {

constexpr int kMaxVerifyCount = 1'000;
constexpr int kMaxDeleteCount = 10'000;
constexpr uint32_t kMaxListCount = 100'000;
constexpr size_t kMaxLoggedCauseBytes = 200;

constexpr Duration kAbandonedWriteAge = 5min;
constexpr Duration kAbandonedWriteScanInterval = 30s;

absl::Status CheckLimit(const char* name, uint64_t value, uint64_t limit) {
  if (value <= limit) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrFormat("%s=%d exceeds limit=%d", name, value, limit));
}

}  // namespace

void PieceService::RegisterMethods(RpcServer& server) {
  server.Register<proto::WritePieceRequest>(std::bind_front(&PieceService::WritePiece, this));
  server.Register<proto::ReadPieceRequest>(std::bind_front(&PieceService::ReadPiece, this));
  server.Register<proto::VerifyCopiesRequest>(std::bind_front(&PieceService::VerifyCopies, this));
  server.Register<proto::DeleteCopiesRequest>(std::bind_front(&PieceService::DeleteCopies, this));
  server.Register<proto::ListPiecesRequest>(std::bind_front(&PieceService::ListPieces, this));
}

Task<void> PieceService::DropAbandonedWrites() {
  while (true) {
    co_await Sleep(kAbandonedWriteScanInterval);
    co_await context_.write_pool.Run(
        [this] { assembler_.DropIdle(Clock::now() - kAbandonedWriteAge); });
  }
}

Task<absl::StatusOr<proto::WritePieceResponse>> PieceService::WritePiece(
    proto::WritePieceRequest request, ServerCall& call) {
  PiecePart part{.piece = {.length = request.length(), .crc32c = request.crc32c()},
                 .offset = request.offset(),
                 .bytes = call.request_payload,
                 .checksums = request.chunk_checksums()};
  CO_ASSIGN_OR_RETURN(part.piece.copy_id, CopyId::FromBytes(request.copy_id()));
  CO_ASSIGN_OR_RETURN(part.piece.block_id, BlockId::FromBytes(request.block_id()));
  context_.metrics.customer.received_bytes.Increment(static_cast<double>(part.bytes.size()));
  proto::WritePieceResponse response;
  response.set_incarnation(context_.incarnation);
  CO_ASSIGN_OR_RETURN(const bool is_durable, co_await context_.write_pool.Run([&] {
    return assembler_.WritePart(part, Clock::now());
  }));
  response.set_durable(is_durable);
  co_return response;
}

Task<absl::StatusOr<proto::ReadPieceResponse>> PieceService::ReadPiece(
    proto::ReadPieceRequest request, ServerCall& call) {
  CO_ASSIGN_OR_RETURN(const CopyId copy_id, CopyId::FromBytes(request.copy_id()));
  CO_RETURN_IF_ERROR(CheckLimit("ReadPiece: offset", request.offset(), kMaxPieceBytes));
  CO_RETURN_IF_ERROR(CheckLimit("ReadPiece: length", request.length(), kMaxPieceReadBytes));
  co_await call.ReserveResponseBytes(request.length() + 2 * kChunkBytes);
  ChunkBuffer chunks;
  CO_RETURN_IF_ERROR(co_await context_.read_pool->Run([&]() -> absl::Status {
    ASSIGN_OR_RETURN(const PieceReader reader, context_.store.OpenPiece(copy_id));
    RETURN_IF_ERROR(reader.ReadChunks(request.offset(), request.length(), chunks));
    if (request.trim_chunks()) {
      TrimChunks(reader.info().block_id, request.offset(), request.length(), chunks.payload,
                 chunks.checksums);
    }
    return absl::OkStatus();
  }));
  context_.metrics.customer.sent_bytes.Increment(static_cast<double>(chunks.payload.size()));
  context_.read_backlog.RecordResponse(chunks.payload.size(), Clock::now());
  call.response_payload = std::move(chunks.payload);
  proto::ReadPieceResponse response;
  response.set_is_trimmed(request.trim_chunks());
  response.set_chunk_checksums(std::move(chunks.checksums));
  co_return response;
}

Task<absl::StatusOr<proto::VerifyCopiesResponse>> PieceService::VerifyCopies(
    proto::VerifyCopiesRequest request) {
  CO_RETURN_IF_ERROR(
      CheckLimit("VerifyCopies: copy_count", request.copies_size(), kMaxVerifyCount));
  proto::VerifyCopiesResponse response;
  response.set_incarnation(context_.incarnation);
  for (const proto::SourceCopy& copy : request.copies()) {
    absl::StatusOr<proto::CopyReport> report =
        co_await context_.scan_pool->Run([&] { return VerifySource(context_.store, copy); });
    proto::VerifyCopiesResponse::Result& result = *response.add_results();
    if (report.ok()) {
      *result.mutable_report() = *std::move(report);
    } else {
      *result.mutable_failure() = ToTaskFailure(report.status());
      if (absl::IsDataLoss(report.status())) context_.metrics.bad_copies.Increment();
    }
  }
  co_return response;
}

Task<absl::StatusOr<proto::DeleteCopiesResponse>> PieceService::DeleteCopies(
    proto::DeleteCopiesRequest request) {
  CO_RETURN_IF_ERROR(
      CheckLimit("DeleteCopies: copy_count", request.copy_ids_size(), kMaxDeleteCount));
  std::vector<CopyId> copy_ids;
  for (const std::string& id_bytes : request.copy_ids()) {
    CO_ASSIGN_OR_RETURN(copy_ids.emplace_back(), CopyId::FromBytes(id_bytes));
  }
  const std::string cause = absl::CHexEscape(request.cause().substr(0, kMaxLoggedCauseBytes));
  CO_RETURN_IF_ERROR(co_await context_.write_pool.Run([&] {
    const absl::Status status = context_.store.DeletePieces(copy_ids, cause);
    assembler_.Drop(copy_ids);
    return status;
  }));
  context_.metrics.deleted_copies.Increment(static_cast<double>(copy_ids.size()));
  co_return proto::DeleteCopiesResponse();
}

Task<absl::StatusOr<proto::ListPiecesResponse>> PieceService::ListPieces(
    proto::ListPiecesRequest request) {
  CO_ASSIGN_OR_RETURN(const std::vector<CopyId> copy_ids, co_await context_.scan_pool->Run([&] {
    return context_.store.ListPieces();
  }));
  auto next = copy_ids.begin();
  if (!request.start_after_copy_id().empty()) {
    CO_ASSIGN_OR_RETURN(const CopyId after, CopyId::FromBytes(request.start_after_copy_id()));
    next = std::ranges::upper_bound(copy_ids, after);
  }
  const uint32_t limit =
      request.limit() == 0 ? kMaxListCount : std::min(request.limit(), kMaxListCount);
  proto::ListPiecesResponse response;
  for (; next != copy_ids.end() && std::cmp_less(response.copy_ids_size(), limit); ++next) {
    response.add_copy_ids(next->ToBytes());
  }
  response.set_truncated(next != copy_ids.end());
  co_return response;
}

}  // namespace stripeline
