#include "node/append_service.h"

#include <sys/resource.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "coding/piece_limits.h"
#include "node/disk_calls.h"

namespace stripeline {
namespace {

// Each holds a file descriptor.
constexpr size_t kMaxOpenCopyCount = 16'384;
constexpr Duration kIdleTimeout = 10min;
// At the limit, this fraction of the idle copies is closed, so that few appends pay for the scan.
constexpr ptrdiff_t kEvictionDivisor = 8;

// Leaves half of the descriptors to connections and reads.
size_t GetOpenCopyLimit() {
  rlimit limit{};
  STRIPELINE_CHECK(getrlimit(RLIMIT_NOFILE, &limit) == 0);
  return std::min<size_t>(kMaxOpenCopyCount, limit.rlim_cur / 2);
}

absl::Status MakeNotOpenError(CopyId copy_id, uint64_t offset) {
  return absl::FailedPreconditionError(absl::StrFormat(
      "AppendPiece: the copy is not open at offset=%d: copy_id=%s", offset, copy_id.ToHex()));
}

// Returns the synced length. Blocks.
absl::StatusOr<uint64_t> ApplyAppend(PieceStore& store, CopyId copy_id,
                                     const proto::AppendPieceRequest& request,
                                     std::string_view bytes,
                                     std::unique_ptr<PieceAppender>& appender) {
  ASSIGN_OR_RETURN(const BlockId block_id, BlockId::FromBytes(request.block_id()));
  if (bytes.empty() || bytes.size() > kMaxPiecePartBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "AppendPiece: expected 1 to %d bytes: payload_bytes=%d", kMaxPiecePartBytes, bytes.size()));
  }
  if (const uint32_t crc32c = ComputeCrc32c(bytes); crc32c != request.crc32c()) {
    return absl::DataLossError(
        absl::StrFormat("AppendPiece: checksum mismatch: expected_crc32c=%#x actual_crc32c=%#x",
                        request.crc32c(), crc32c));
  }
  if (!appender) {
    ASSIGN_OR_RETURN(appender, PieceAppender::Create(store, copy_id, block_id, bytes));
    return appender->synced_length();
  }
  if (appender->info() != PieceInfo{copy_id, block_id, request.offset()}) {
    return MakeNotOpenError(copy_id, request.offset());
  }
  RETURN_IF_ERROR(appender->Append(bytes));
  if (!request.defer_sync() || request.is_last()) RETURN_IF_ERROR(appender->Sync());
  return appender->synced_length();
}

}  // namespace

Task<absl::StatusOr<proto::AppendPieceResponse>> AppendService::AppendPiece(
    proto::AppendPieceRequest request, ServerCall& call) {
  const ByteBuffer bytes = std::move(call.request_payload);
  context_.metrics.customer.received_bytes.Increment(static_cast<double>(bytes.size()));
  CO_ASSIGN_OR_RETURN(const CopyId copy_id, CopyId::FromBytes(request.copy_id()));
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<OpenCopy> copy,
                      FindOrOpenCopy(copy_id, request.offset(),
                                     std::max<uint64_t>(request.expected_length(), bytes.size())));
  copy->last_append_time = Clock::now();
  const Semaphore::Permit turn = co_await copy->turn.Acquire();
  CO_RETURN_IF_ERROR(copy->status);

  proto::AppendPieceResponse response;
  response.set_incarnation(context_.incarnation);
  response.set_disk_index(copy->disk.index);
  response.set_disk_generation(copy->disk.disk->generation());
  const absl::StatusOr<uint64_t> synced_length =
      co_await RunOnStore(copy->disk.disk, IoClass::kCustomerWrite,
                          [copy_id, request, bytes, appender = copy->appender](PieceStore& store) {
                            return ApplyAppend(store, copy_id, request, bytes, *appender);
                          });
  if (!synced_length.ok() || request.is_last()) {
    copy->status = MakeNotOpenError(copy_id, request.offset() + bytes.size());
    open_copies_.erase(copy_id);
  }
  CO_RETURN_IF_ERROR(synced_length.status());
  response.set_synced_length(*synced_length);
  co_return response;
}

absl::StatusOr<std::shared_ptr<AppendService::OpenCopy>> AppendService::FindOrOpenCopy(
    CopyId copy_id, uint64_t offset, uint64_t expected_length) {
  if (const auto entry = open_copies_.find(copy_id); entry != open_copies_.end()) {
    return entry->second;
  }
  if (offset > 0) return MakeNotOpenError(copy_id, offset);
  const size_t limit = GetOpenCopyLimit();
  if (open_copies_.size() >= limit) EvictOldestCopies();
  if (open_copies_.size() >= limit) {
    return absl::UnavailableError(
        absl::StrCat("AppendPiece: too many copies have an append in progress: limit=", limit));
  }
  const auto copy = std::make_shared<OpenCopy>();
  ASSIGN_OR_RETURN(copy->disk,
                   context_.disks.ChooseDisk(copy_id, expected_length, SpaceClass::kCustomer));
  copy->appender =
      copy->disk.disk->MakeResident<std::unique_ptr<PieceAppender>>(IoClass::kCustomerWrite);
  return open_copies_[copy_id] = copy;
}

void AppendService::EvictOldestCopies() {
  std::vector<std::pair<TimePoint, CopyId>> idle_copies;
  for (const auto& [copy_id, copy] : open_copies_) {
    if (copy.use_count() == 1) idle_copies.emplace_back(copy->last_append_time, copy_id);
  }
  if (idle_copies.empty()) return;
  const auto last = idle_copies.begin() + (std::ssize(idle_copies) / kEvictionDivisor);
  std::ranges::nth_element(idle_copies, last, {}, [](const auto& entry) { return entry.first; });
  for (auto entry = idle_copies.begin(); entry <= last; ++entry) open_copies_.erase(entry->second);
}

void AppendService::CloseCopies(std::span<const CopyId> copy_ids) {
  for (const CopyId copy_id : copy_ids) open_copies_.erase(copy_id);
}

void AppendService::CloseIdleCopies(TimePoint now) {
  absl::erase_if(open_copies_, [&](const auto& entry) {
    return now - entry.second->last_append_time > kIdleTimeout;
  });
}

}  // namespace stripeline
