// Measures the arithmetic of a node on one core, and its piece store on the disk of --directory.

#include <CLI/CLI.hpp>
#include <thread>

#include "base/units.h"
#include "coding/fingerprint.h"
#include "coding/reed_solomon.h"
#include "store/piece_assembler.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

double run_time_s = 1;

// Repeats `operation` on each thread for run_time_s and prints its rate.
void Measure(const std::string& name, uint64_t bytes_per_call, int thread_count,
             const std::function<void()>& operation) {
  std::atomic<uint64_t> call_count = 0;
  const TimePoint started_at = Clock::now();
  std::vector<std::thread> threads;
  threads.reserve(thread_count);
  for (int index = 0; index < thread_count; ++index) {
    threads.emplace_back([&] {
      do {
        operation();
        ++call_count;
      } while (Clock::now() < started_at + FromSeconds(run_time_s));
    });
  }
  for (std::thread& thread : threads) thread.join();
  const double calls_per_s = static_cast<double>(call_count) / ToSeconds(Clock::now() - started_at);
  absl::PrintF("%-28s threads=%d %9.0f calls/s %8.3f GB/s\n", name, thread_count, calls_per_s,
               calls_per_s * static_cast<double>(bytes_per_call) / 1e9);
}

void MeasureCoding() {
  const std::string block = MakeRandomBytes(128 * kKiB, 1);
  std::vector<std::string> rows(kParityPieceCount, block);
  const std::array<char*, kParityPieceCount> buffers = {rows[0].data(), rows[1].data(),
                                                        rows[2].data(), rows[3].data()};
  const RowEncoder encoder(std::span(GetParityCoefficients(0)).first(kParityPieceCount));
  Measure("fold into four rows", block.size(), 1, [&] { encoder.Fold(block, buffers); });
  Measure("chunk checksums", block.size(), 1, [&] { ComputeChunkChecksums({}, 0, block); });
  Measure("fingerprint and CRC32C", block.size(), 1, [&] { ComputeFingerprint(block); });
}

void MeasureStore(const std::filesystem::path& parent, uint64_t length) {
  const TemporaryDirectory directory(parent);
  const std::unique_ptr<PieceStore> store =
      PieceStore::Open(directory.path(), std::nullopt).value();
  PieceAssembler assembler(*store);
  const std::string contents = MakeRandomBytes(length, 1);
  const std::string checksums = ComputeChunkChecksums({}, 0, contents);
  const std::string size = FormatByteSize(static_cast<double>(length));
  for (const int thread_count : {1, 6}) {
    Measure("synced write of " + size, length, thread_count, [&] {
      const PiecePart part{
          .piece = {CopyId::Generate(), {}, length}, .bytes = contents, .checksums = checksums};
      STRIPELINE_CHECK(assembler.WritePart(part, {}).value());
    });
  }
  const std::vector<CopyId> copy_ids = store->ListPieces().value();
  size_t read_count = 0;
  Measure("cached read of " + size, length, 1, [&] {
    ChunkBuffer buffer;
    const PieceReader reader =
        store->OpenPiece({copy_ids[read_count++ % copy_ids.size()], {}, length}, CachePolicy::kUse)
            .value();
    STRIPELINE_CHECK(reader.ReadChunks(0, length, buffer).ok());
  });
}

}  // namespace
}  // namespace stripeline

int main(int argument_count, char** arguments) {
  using stripeline::kKiB;
  std::filesystem::path directory = std::filesystem::temp_directory_path();
  CLI::App app("Measures coding and the piece store");
  app.add_option("--directory", directory, "A directory on the disk to measure");
  app.add_option("--seconds", stripeline::run_time_s, "Of each measurement");
  CLI11_PARSE(app, argument_count, arguments);
  stripeline::MeasureCoding();
  for (const uint64_t length : {4 * kKiB, 1024 * kKiB, 4096 * kKiB}) {
    stripeline::MeasureStore(directory, length);
  }
}
