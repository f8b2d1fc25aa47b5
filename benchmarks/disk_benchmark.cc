// Measures customer reads on one real disk before and during the disk load of archival, through the
// node's queue. The pieces stay in --directory, so that they can be written before a disk is
// capped.

#include <fcntl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <random>

#include "benchmarks/process_usage.h"
#include "net/async.h"
#include "store/disk.h"
#include "store/piece_scanner.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

constexpr uint64_t kSegmentBytes = 256 * kKiB;
// Archival reads about eight pieces for each parity that it writes.
constexpr int kReadsPerWrite = 8;

struct Options {
  std::filesystem::path directory;
  size_t piece_count = 64;
  uint64_t piece_bytes = 16 * kMiB;
  uint64_t read_bytes = 256 * kKiB;
  double reads_per_s = 12;
  double archival_mbyte_s = 46;
  double phase_s = 30;
  double disk_share = 0.5;
  double disk_access_ms = 0;
  double disk_mbyte_s = 0;
};

class DiskBenchmark {
 public:
  explicit DiskBenchmark(const Options& options)
      : options_(options), contents_(MakeRandomBytes(options.piece_bytes, 1)) {
    DiskOptions disk{.queue = {.archival_share = options.disk_share}};
    if (options.disk_mbyte_s > 0) {
      disk.queue.declared_speed = {.access_time = FromSeconds(options.disk_access_ms / 1e3),
                                   .bytes_per_s = options.disk_mbyte_s * 1e6};
    }
    disk_ = Disk::Open(options.directory, disk).value();
    copy_ids_ = disk_->store().ListPieces().value();
    while (copy_ids_.size() < options.piece_count) copy_ids_.push_back(WritePiece().value());
  }

  Task<void> RunPhase(bool has_archival) {
    const TimePoint end_time = Clock::now() + FromSeconds(options_.phase_s);
    const double start_cpu_s = GetCpuSeconds(getpid());
    latencies_ms_.clear();
    std::vector<Task<void>> tasks;
    if (has_archival) tasks.push_back(Archive(end_time));
    std::exponential_distribution<double> interval_s(options_.reads_per_s);
    for (TimePoint time = Clock::now(); time < end_time; time += FromSeconds(interval_s(random_))) {
      tasks.push_back(ReadRange(time));
    }
    co_await WhenAll(std::move(tasks));
    std::ranges::sort(latencies_ms_);
    const size_t count = latencies_ms_.size();
    const DiskSpeed speed = disk_->queue().GetSpeed();
    absl::PrintF(
        "%s: reads=%d p50_ms=%.1f p90_ms=%.1f p99_ms=%.1f max_ms=%.1f archival_mbyte_s=%.1f "
        "cpu_s=%.2f disk_access_ms=%.2f disk_mbyte_s=%.0f\n",
        has_archival ? "during" : "before", count, latencies_ms_[count / 2],
        latencies_ms_[count * 9 / 10], latencies_ms_[count * 99 / 100], latencies_ms_.back(),
        scanned_bytes_ / options_.phase_s / 1e6, GetCpuSeconds(getpid()) - start_cpu_s,
        ToSeconds(speed.access_time) * 1e3, speed.bytes_per_s / 1e6);
  }

 private:
  PieceInfo ChoosePiece() {
    return {.copy_id = copy_ids_[random_() % copy_ids_.size()], .length = options_.piece_bytes};
  }

  absl::StatusOr<CopyId> WritePiece() {
    const CopyId copy_id = CopyId::Generate();
    ASSIGN_OR_RETURN(const auto writer, disk_->store().CreatePiece(copy_id, {}, contents_.size(),
                                                                   SpaceClass::kMaintenance));
    RETURN_IF_ERROR(writer->WritePayload(0, contents_));
    RETURN_IF_ERROR(writer->Commit());
    return copy_id;
  }

  Task<void> ReadRange(TimePoint start_time) {
    co_await SleepUntil(start_time);
    const PieceInfo piece = ChoosePiece();
    const uint64_t length = std::min(options_.read_bytes, piece.length);
    const uint64_t offset = random_() % (piece.length - length + 1);
    const absl::Status status = co_await disk_->Run(IoClass::kCustomerRead, [&] {
      // A real node's memory is under 1% of its data.
      File::Open(disk_->store().GetPiecePath(piece.copy_id), O_RDONLY).value().DropCachedPages();
      ChunkBuffer buffer;
      const PieceReader reader = disk_->store().OpenPiece(piece, CachePolicy::kUse).value();
      return reader.ReadChunks(offset, length, buffer);
    });
    STRIPELINE_CHECK(status.ok());
    latencies_ms_.push_back(ToSeconds(Clock::now() - start_time) * 1e3);
  }

  Task<void> Archive(TimePoint end_time) {
    const TimePoint start_time = Clock::now();
    for (int count = 1; Clock::now() < end_time; ++count) {
      const absl::Status status = co_await disk_->Run(IoClass::kArchival, [&]() -> absl::Status {
        PieceScanner scanner(disk_->store(), ChoosePiece(), /*needs_digests=*/true);
        while (const uint64_t rest = options_.piece_bytes - scanner.digests().length()) {
          RETURN_IF_ERROR(scanner.DigestMore(*disk_->ReserveRun(rest, kSegmentBytes)).status());
        }
        if (count % kReadsPerWrite != 0) return absl::OkStatus();
        ASSIGN_OR_RETURN(const CopyId parity_id, WritePiece());
        return RemoveFile(disk_->store().GetPiecePath(parity_id)).status();
      });
      STRIPELINE_CHECK(status.ok());
      scanned_bytes_ += static_cast<double>(options_.piece_bytes);
      co_await SleepUntil(start_time +
                          FromSeconds(scanned_bytes_ / (options_.archival_mbyte_s * 1e6)));
    }
  }

  const Options options_;
  const std::string contents_;
  std::shared_ptr<Disk> disk_;
  std::vector<CopyId> copy_ids_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<double> latencies_ms_;
  double scanned_bytes_ = 0;
};

}  // namespace
}  // namespace stripeline

int main(int argument_count, char** arguments) {
  stripeline::Options options;
  CLI::App app("Measures customer reads beside archival on one disk");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", options.directory, "A directory on the disk")->required();
  const auto add_number = [&](const char* name, auto& value, const char* description) {
    app.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  add_number("--piece-count", options.piece_count, "Pieces on the disk");
  add_number("--piece-bytes", options.piece_bytes, "Length of a piece");
  add_number("--read-bytes", options.read_bytes, "Length of a customer read");
  add_number("--reads-per-s", options.reads_per_s, "Customer reads per second");
  add_number("--archival-mbyte-s", options.archival_mbyte_s, "What archival tries to read");
  add_number("--phase-s", options.phase_s, "Duration of each phase");
  add_number("--disk-share", options.disk_share, "Archival's cap");
  add_number("--disk-access-ms", options.disk_access_ms, "Declared; measured by default");
  add_number("--disk-mbyte-s", options.disk_mbyte_s, "Declared; measured by default");
  CLI11_PARSE(app, argument_count, arguments);
  stripeline::EventLoop loop;
  stripeline::DiskBenchmark benchmark(options);
  for (const bool has_archival : {false, true}) loop.Run(benchmark.RunPhase(has_archival));
}
