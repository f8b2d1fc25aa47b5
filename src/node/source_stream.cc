#include "node/source_stream.h"

#include <utility>

#include "node/task_failure.h"

namespace stripeline {

SourceStream::SourceStream(Executor executor, ScannedCopy copy, uint64_t offset, uint64_t length,
                           uint64_t segment_bytes,
                           std::shared_ptr<const WeightedReader> weighted_reader)
    : executor_(std::move(executor)),
      copy_(std::move(copy)),
      weighted_reader_(std::move(weighted_reader)),
      length_(length),
      next_offset_(offset),
      end_offset_(offset + length),
      segment_bytes_(segment_bytes) {
  StartNextRun();
}

Task<absl::StatusOr<std::string_view>> SourceStream::ReadSegment() {
  if (!current_ || current_->bytes->empty()) {
    current_ = std::move(next_);
    if (!current_) co_return std::string_view();
    co_await current_->finished.Wait();
    CO_RETURN_IF_ERROR(
        AttributeToSource(current_->bytes.status(), copy_.scanner->info().copy_id.ToBytes()));
    StartNextRun();
  }
  const std::string_view segment = current_->bytes->substr(0, segment_bytes_);
  current_->bytes->remove_prefix(segment.size());
  co_return segment;
}

void SourceStream::StartNextRun() {
  if (next_offset_ == end_offset_) return;
  next_ = std::make_shared<Run>();
  next_->size = copy_.disk.disk->ReserveRun(end_offset_ - next_offset_, segment_bytes_);
  SpawnNow(executor_, ReadRun(copy_, weighted_reader_, next_offset_, next_));
  next_offset_ += *next_->size;
}

Task<void> SourceStream::ReadRun(ScannedCopy copy,
                                 std::shared_ptr<const WeightedReader> weighted_reader,
                                 uint64_t offset, std::shared_ptr<Run> run) {
  run->bytes =
      co_await copy.disk.disk->Run(copy.priority, [&]() -> absl::StatusOr<std::string_view> {
        if (!weighted_reader) return copy.scanner->ReadVerified(offset, *run->size, run->buffer);
        ASSIGN_OR_RETURN(run->buffer.payload,
                         weighted_reader->Read(*copy.scanner, offset, *run->size));
        return std::string_view(run->buffer.payload);
      });
  run->finished.Set();
}

}  // namespace stripeline
