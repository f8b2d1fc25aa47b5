#include "node/copy_report.h"

#include <algorithm>
#include <utility>

#include "base/units.h"
#include "coding/piece_limits.h"
#include "node/task_failure.h"

namespace stripeline {
namespace {

constexpr uint64_t kMinRunBytes = 128 * kKiB;
// A job costs two wakeups, so it continues with further runs for this long.
constexpr Duration kMinJobTime = 2ms;

}  // namespace

ScannedCopy ScannedCopy::Create(IndexedDisk disk, JobPriority priority, const PieceInfo& info,
                                bool needs_digests) {
  STRIPELINE_CHECK(IsBackground(priority.io_class));
  auto scanner = disk.disk->MakeResident<PieceScanner>(priority.io_class, disk.disk->store(), info,
                                                       needs_digests);
  auto planned_bytes = disk.disk->AddPlannedBytes(info.length);
  return {.disk = std::move(disk),
          .priority = priority,
          .scanner = std::move(scanner),
          .planned_bytes = std::move(planned_bytes)};
}

absl::StatusOr<ScannedCopy> ScannedCopy::Create(const DiskSet& disks, JobPriority priority,
                                                const proto::SourceCopy& source,
                                                bool needs_digests) {
  PieceInfo info{.length = source.length()};
  if (info.length > kMaxPieceBytes) {
    return absl::InvalidArgumentError(
        absl::StrFormat("piece is too long: length=%d limit=%d", info.length, kMaxPieceBytes));
  }
  ASSIGN_OR_RETURN(info.copy_id, CopyId::FromBytes(source.copy_id()));
  ASSIGN_OR_RETURN(info.block_id, BlockId::FromBytes(source.block_id()));
  ASSIGN_OR_RETURN(std::shared_ptr<Disk> disk, disks.FindDisk(source.disk_index()));
  return Create({source.disk_index(), std::move(disk)}, priority, info, needs_digests);
}

Task<absl::StatusOr<proto::CopyReport>> ReportCopy(ScannedCopy copy) {
  Disk& disk = *copy.disk.disk;
  PieceScanner& scanner = *copy.scanner;
  const auto digest_runs = [&]() -> absl::StatusOr<bool> {
    const TimePoint deadline = Clock::now() + kMinJobTime;
    while (true) {
      const uint64_t remaining_bytes = scanner.info().length - scanner.digests().length();
      ASSIGN_OR_RETURN(const bool is_complete,
                       scanner.DigestMore(*disk.ReserveRun(remaining_bytes, kMinRunBytes)));
      if (is_complete || Clock::now() >= deadline) return is_complete;
    }
  };
  for (bool is_complete = false; !is_complete;) {
    CO_ASSIGN_OR_RETURN(is_complete, co_await disk.Run(copy.priority, digest_runs));
  }
  proto::CopyReport report;
  report.set_copy_id(scanner.info().copy_id.ToBytes());
  report.set_disk_index(copy.disk.index);
  report.set_disk_generation(disk.generation());
  report.set_length(scanner.digests().length());
  report.set_crc32c(scanner.digests().crc32c());
  report.set_fingerprint(scanner.digests().GetFingerprint());
  co_return report;
}

Task<absl::StatusOr<proto::CopyReport>> VerifySource(ScannedCopy copy, uint32_t expected_crc32c) {
  const PieceInfo info = copy.scanner->info();
  absl::StatusOr<proto::CopyReport> report = co_await ReportCopy(std::move(copy));
  if (report.ok() && report->crc32c() != expected_crc32c) {
    report = absl::DataLossError(
        absl::StrFormat("payload checksum mismatch: %s expected_crc32c=%#x actual_crc32c=%#x",
                        FormatPieceInfo(info), expected_crc32c, report->crc32c()));
  }
  CO_RETURN_IF_ERROR(AttributeToSource(report.status(), info.copy_id.ToBytes()));
  co_return report;
}

Task<absl::StatusOr<proto::CopyReport>> VerifySource(const DiskSet& disks, JobPriority priority,
                                                     const proto::SourceCopy& source) {
  CO_ASSIGN_OR_RETURN(ScannedCopy copy,
                      ScannedCopy::Create(disks, priority, source, /*needs_digests=*/true));
  co_return co_await VerifySource(std::move(copy), source.crc32c());
}

// A failed read does not tell which chunk is damaged, so the reads restart at one chunk and double.
Task<absl::StatusOr<ByteRanges>> ListIntactRanges(const DiskSet& disks, JobPriority priority,
                                                  const proto::SourceCopy& source) {
  CO_ASSIGN_OR_RETURN(const ScannedCopy copy,
                      ScannedCopy::Create(disks, priority, source, /*needs_digests=*/false));
  Disk& disk = *copy.disk.disk;
  ByteRanges ranges;
  uint64_t max_length = kChunkBytes;
  for (uint64_t offset = 0; offset < source.length();) {
    const Disk::RunReservation length =
        disk.ReserveRun(std::min(max_length, source.length() - offset), kMinRunBytes);
    const absl::Status status = co_await disk.Run(priority, [&] {
      ChunkBuffer buffer;
      return copy.scanner->ReadVerified(offset, *length, buffer).status();
    });
    if (!status.ok() && !absl::IsDataLoss(status)) co_return status;
    if (status.ok()) {
      AppendRange(ranges, {.begin = offset, .end = offset + *length});
    } else {
      disk.queue().DiscountFailedRead();
    }
    if (status.ok() || *length <= kChunkBytes) offset += *length;
    max_length = status.ok() ? 2 * *length : kChunkBytes;
  }
  co_return ranges;
}

}  // namespace stripeline
