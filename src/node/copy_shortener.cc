#include "node/copy_shortener.h"

#include <algorithm>
#include <boost/asio/this_coro.hpp>
#include <string>
#include <utility>

#include "coding/fingerprint.h"
#include "metadata/copy_messages.h"
#include "node/disk_calls.h"
#include "node/output_stream.h"
#include "node/source_stream.h"
#include "node/task_failure.h"
#include "packing/block_origin.h"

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

struct Source {
  ScannedCopy copy;
  ByteRanges ranges;
};

// Reads the source in one sequential pass, since a seek costs more than the holes do.
Task<absl::Status> CopyRanges(Source source, SegmentWriter& writer) {
  const Executor executor = co_await asio::this_coro::executor;
  const ByteRanges& ranges = source.ranges;
  uint64_t segment_offset = ranges.front().begin / kSegmentBytes * kSegmentBytes;
  SourceStream reader(executor, std::move(source.copy), segment_offset,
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
  co_return absl::OkStatus();
}

Task<absl::StatusOr<proto::CopyReport>> FillFile(std::vector<Source> sources,
                                                 std::string_view trailer, OutputFile& file) {
  CO_RETURN_IF_ERROR(co_await file.Open());
  SegmentWriter writer(co_await asio::this_coro::executor, file);
  for (Source& source : sources) CO_RETURN_IF_ERROR(co_await CopyRanges(std::move(source), writer));
  CO_RETURN_IF_ERROR(co_await writer.Append(trailer));
  CO_ASSIGN_OR_RETURN(proto::CopyReport report, co_await file.Commit());
  if (report.crc32c() == writer.crc32c()) co_return report;
  co_return AttributeToDisk(
      absl::DataLossError("the shortened copy differs from what was written"));
}

// Owns its arguments, so that it can be abandoned.
Task<absl::StatusOr<proto::CopyReport>> WriteShortenedCopy(std::vector<Source> sources,
                                                           std::string trailer, OutputFile file) {
  auto report = co_await FillFile(std::move(sources), trailer, file);
  co_await file.Close();
  co_return report;
}

}  // namespace

Task<absl::StatusOr<proto::ShortenCopyResponse>> ShortenCopy(NodeContext& context,
                                                             proto::ShortenCopyRequest request) {
  std::vector<Source> sources;
  std::vector<std::shared_ptr<Disk>> disks;
  uint64_t length = request.trailer().size();
  for (const auto& part : ListShortenedSources(request)) {
    CO_ASSIGN_OR_RETURN(ByteRanges ranges, DecodeRanges(part.kept_runs()));
    if (ranges.empty() || ranges.back().end > part.source().length() ||
        sources.size() == kMaxMergedOriginCount) {
      co_return absl::InvalidArgumentError(absl::StrFormat(
          "ShortenCopy: kept_runs do not fit source_length=%d, or source_count exceeds %d",
          part.source().length(), kMaxMergedOriginCount));
    }
    length += SumLengths(ranges);
    CO_ASSIGN_OR_RETURN(ScannedCopy copy,
                        ScannedCopy::Create(context.disks, kIoClass, part.source(),
                                            /*needs_digests=*/false));
    disks.push_back(copy.disk.disk);
    sources.push_back({.copy = std::move(copy), .ranges = std::move(ranges)});
  }
  if (length != request.output().length()) {
    co_return absl::InvalidArgumentError(
        absl::StrFormat("ShortenCopy: kept_runs and trailer have length=%d, output_length=%d",
                        length, request.output().length()));
  }
  proto::ShortenCopyResponse response;
  response.set_incarnation(context.incarnation);
  CO_ASSIGN_OR_RETURN(OutputFile file,
                      OutputFile::Create(context.disks, kIoClass, request.output()));
  disks.push_back(file.shared_disk());
  auto work = WriteShortenedCopy(std::move(sources), request.trailer(), std::move(file));
  for (const auto& disk : disks) work = AbandonIfUnavailable(disk, std::move(work));
  auto report = co_await std::move(work);
  if (report.ok()) {
    *response.mutable_report() = *std::move(report);
  } else {
    *response.mutable_failure() = ToTaskFailure(report.status());
  }
  co_return response;
}

}  // namespace stripeline
