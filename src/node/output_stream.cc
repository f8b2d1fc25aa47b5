#include "node/output_stream.h"

#include <utility>

#include "coding/piece_limits.h"
#include "node/copy_report.h"
#include "node/task_failure.h"

namespace stripeline {

absl::StatusOr<OutputFile> OutputFile::Create(DiskSet& disks, JobPriority priority,
                                              const proto::OutputCopy& output) {
  STRIPELINE_CHECK(IsBackground(priority.io_class));
  if (output.trailer().size() > kMaxPieceTrailerBytes) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "trailer_length=%d exceeds limit=%d", output.trailer().size(), kMaxPieceTrailerBytes));
  }
  PieceInfo info{.length = output.length()};
  ASSIGN_OR_RETURN(info.copy_id, CopyId::FromBytes(output.copy_id()));
  ASSIGN_OR_RETURN(info.block_id, BlockId::FromBytes(output.block_id()));
  absl::StatusOr<IndexedDisk> disk = disks.ChooseDisk(
      info.copy_id, info.length + output.trailer().size(), SpaceClass::kMaintenance);
  RETURN_IF_ERROR(AttributeToDisk(disk.status()));
  return OutputFile(*std::move(disk), priority, info, output.trailer());
}

OutputFile::OutputFile(IndexedDisk disk, JobPriority priority, const PieceInfo& info,
                       std::string trailer)
    : disk_(std::move(disk)),
      priority_(priority),
      info_(info),
      trailer_(std::move(trailer)),
      writer_(disk_.disk->MakeResident<Writer>(
          priority.io_class, absl::UnavailableError("the output file is not open"))),
      // The copy is written and then read back.
      planned_bytes_(disk_.disk->AddPlannedBytes(2 * info.length)) {}

Task<absl::Status> OutputFile::Open() {
  co_return AttributeToDisk(co_await disk().Run(priority_, [&] {
    *writer_ = disk().store().CreatePiece(info_.copy_id, info_.block_id,
                                          info_.length + trailer_.size(), SpaceClass::kMaintenance);
    return writer_->status();
  }));
}

Task<absl::Status> OutputFile::Write(uint64_t offset, std::string_view bytes) {
  co_return AttributeToDisk(co_await disk().Run(priority_, [&] {
    return writer_->ok() ? (**writer_)->WritePayload(offset, bytes) : writer_->status();
  }));
}

Task<absl::StatusOr<proto::CopyReport>> OutputFile::Commit() {
  CO_RETURN_IF_ERROR(AttributeToDisk(co_await disk().Run(priority_, [&] {
    RETURN_IF_ERROR(writer_->status());
    if (!trailer_.empty()) RETURN_IF_ERROR((**writer_)->WritePayload(info_.length, trailer_));
    return (**writer_)->Commit();
  })));
  absl::StatusOr<proto::CopyReport> report =
      co_await ReportCopy(ScannedCopy::Create(disk_, priority_, info_, /*needs_digests=*/true));
  // An absent file was deleted, which says nothing about the disk.
  if (absl::IsDataLoss(report.status())) co_return AttributeToDisk(report.status());
  co_return report;
}

Task<void> OutputFile::Close() {
  // If the disk refuses the job, the last owner of the writer removes the file.
  (co_await disk().Run(priority_, [&] {
    *writer_ = absl::CancelledError();
    return absl::OkStatus();
  })).IgnoreError();
}

OutputStream::OutputStream(Executor executor, OutputFile file, uint64_t offset, uint64_t length,
                           uint64_t segment_bytes)
    : executor_(std::move(executor)),
      file_(std::move(file)),
      run_offset_(offset),
      end_offset_(offset + length),
      segment_bytes_(segment_bytes) {}

void OutputStream::Append(std::string_view bytes) {
  if (run_offset_ == end_offset_) return;
  if (!current_) {
    current_ = std::make_shared<Run>();
    current_->size = file_.disk().ReserveRun(end_offset_ - run_offset_, segment_bytes_);
    current_->bytes = ByteBuffer::Allocate(*current_->size);
  }
  const std::span<char> space = current_->bytes.span().subspan(current_->filled_bytes);
  current_->filled_bytes += bytes.copy(space.data(), space.size());
}

Task<absl::Status> OutputStream::FinishSegment() {
  if (!current_ || current_->filled_bytes < *current_->size) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(co_await WaitForPreviousRun());
  previous_ = std::move(current_);
  SpawnNow(executor_, WriteRun(file_, run_offset_, previous_));
  run_offset_ += *previous_->size;
  co_return run_offset_ == end_offset_ ? co_await WaitForPreviousRun() : absl::OkStatus();
}

Task<absl::Status> OutputStream::WaitForPreviousRun() {
  const std::shared_ptr<Run> run = std::move(previous_);
  if (!run) co_return absl::OkStatus();
  co_await run->finished.Wait();
  co_return run->status;
}

Task<void> OutputStream::WriteRun(OutputFile file, uint64_t offset, std::shared_ptr<Run> run) {
  run->status = co_await file.Write(offset, run->bytes);
  run->bytes = {};
  run->finished.Set();
}

}  // namespace stripeline
