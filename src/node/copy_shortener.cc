#include "node/copy_shortener.h"

#include <algorithm>
#include <boost/asio/this_coro.hpp>
#include <string>
#include <utility>

#include "coding/fingerprint.h"
#include "node/disk_calls.h"
#include "node/output_stream.h"
#include "node/source_stream.h"
#include "node/task_failure.h"
#include "packing/byte_ranges.h"

namespace stripeline {
namespace {

constexpr uint64_t kSegmentBytes = 128 * kKiB;
// Compaction takes the disk time of archival, and yields to repair.
constexpr IoClass kIoClass = IoClass::kArchival;

// Cuts bytes into the equal segments that an OutputStream takes, and digests them.
class SegmentWriter {
 public:
  SegmentWriter(const Executor& executor, const OutputFile& file)
      : stream_(executor, file, 0, file.length(), kSegmentBytes), length_(file.length()) {}

  Task<absl::Status> Append(std::string_view bytes) {
    while (!bytes.empty()) {
      const std::string_view part =
          bytes.substr(0, kSegmentBytes - (digester_.length() % kSegmentBytes));
      bytes.remove_prefix(part.size());
      digester_.Update(part);
      stream_.Append(part);
      if (digester_.length() % kSegmentBytes == 0 || digester_.length() == length_) {
        CO_RETURN_IF_ERROR(co_await stream_.FinishSegment());
      }
    }
    co_return absl::OkStatus();
  }

  uint32_t crc32c() const { return digester_.crc32c(); }

 private:
  OutputStream stream_;
  uint64_t length_;
  PieceDigester digester_;
};

// Reads the source in one sequential pass, since a seek costs more than the holes do.
Task<absl::StatusOr<proto::CopyReport>> CopyRanges(ScannedCopy source, const ByteRanges& ranges,
                                                   std::string_view trailer, OutputFile& file) {
  const Executor executor = co_await asio::this_coro::executor;
  CO_RETURN_IF_ERROR(co_await file.Open());
  SegmentWriter writer(executor, file);
  uint64_t segment_offset = ranges.front().begin / kSegmentBytes * kSegmentBytes;
  SourceStream reader(executor, std::move(source), segment_offset,
                      ranges.back().end - segment_offset, kSegmentBytes);
  std::string_view segment;
  for (ByteRange range : ranges) {
    while (range.begin < range.end) {
      while (segment_offset + segment.size() <= range.begin) {
        segment_offset += segment.size();
        CO_ASSIGN_OR_RETURN(segment, co_await reader.ReadSegment());
      }
      const std::string_view part = segment.substr(range.begin - segment_offset, range.length());
      CO_RETURN_IF_ERROR(co_await writer.Append(part));
      range.begin += part.size();
    }
  }
  CO_RETURN_IF_ERROR(co_await writer.Append(trailer));
  CO_ASSIGN_OR_RETURN(proto::CopyReport report, co_await file.Commit());
  if (report.crc32c() == writer.crc32c()) co_return report;
  co_return AttributeToDisk(
      absl::DataLossError("the shortened copy differs from what was written"));
}

// Owns its arguments, so that it can be abandoned.
Task<absl::StatusOr<proto::CopyReport>> WriteShortenedCopy(ScannedCopy source, ByteRanges ranges,
                                                           std::string trailer, OutputFile file) {
  auto report = co_await CopyRanges(std::move(source), ranges, trailer, file);
  co_await file.Close();
  co_return report;
}

}  // namespace

Task<absl::StatusOr<proto::ShortenCopyResponse>> ShortenCopy(NodeContext& context,
                                                             proto::ShortenCopyRequest request) {
  CO_ASSIGN_OR_RETURN(const ByteRanges ranges, DecodeRanges(request.kept_runs()));
  if (ranges.empty() || ranges.back().end > request.source().length() ||
      SumLengths(ranges) + request.trailer().size() != request.output().length()) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("ShortenCopy: kept_runs do not fit source_length=%d and output_length=%d",
                        request.source().length(), request.output().length()));
  }
  proto::ShortenCopyResponse response;
  response.set_incarnation(context.incarnation);
  CO_ASSIGN_OR_RETURN(ScannedCopy source,
                      ScannedCopy::Create(context.disks, kIoClass, request.source(),
                                          /*needs_digests=*/false));
  CO_ASSIGN_OR_RETURN(OutputFile file,
                      OutputFile::Create(context.disks, kIoClass, request.output()));
  const std::shared_ptr<Disk> source_disk = source.disk.disk;
  const std::shared_ptr<Disk> output_disk = file.shared_disk();
  auto work = WriteShortenedCopy(std::move(source), ranges, request.trailer(), std::move(file));
  auto report = co_await AbandonIfUnavailable(source_disk,
                                              AbandonIfUnavailable(output_disk, std::move(work)));
  if (report.ok()) {
    *response.mutable_report() = *std::move(report);
  } else {
    *response.mutable_failure() = ToTaskFailure(report.status());
  }
  co_return response;
}

}  // namespace stripeline
