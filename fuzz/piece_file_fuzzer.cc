// Treats the input as a piece file. Reading it must never crash, and whatever verifies must be the
// file's own payload.

#include <fcntl.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "store/piece_reader.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

constexpr CopyId kCopy(1, 2);
constexpr BlockId kBlock(3, 4);

void ReadAsPiece(std::string_view contents) {
  static const TemporaryDirectory directory;
  File file = File::Open(directory.path() / "piece", O_RDWR | O_CREAT | O_TRUNC).value();
  STRIPELINE_CHECK(file.WriteAt(0, contents).ok());
  const absl::StatusOr<PieceReader> reader = PieceReader::Open(std::move(file), kCopy);
  if (!reader.ok()) return;
  const uint64_t length = reader->info().length;
  ChunkBuffer buffer;
  STRIPELINE_CHECK(reader->ReadChunks(length / 2, contents.size(), buffer).ok());
  if (const auto digests = reader->Verify(); digests.ok()) {
    STRIPELINE_CHECK(digests->GetFingerprint() == ComputeFingerprint(contents.substr(0, length)));
  }
}

// Random bytes never pass a checksum, so the input is also wrapped in a valid file, which is then
// damaged at a position that the input chooses.
void ReadWrapped(std::string_view payload) {
  const uint32_t crc32c = ComputeCrc32c(payload);
  std::string contents = std::string(payload) + ComputeChunkChecksums(kBlock, 0, payload) +
                         EncodePieceFooter({kCopy, kBlock, payload.size(), crc32c});
  ReadAsPiece(contents);
  contents[crc32c % contents.size()] ^= 1;
  ReadAsPiece(contents);
}

}  // namespace
}  // namespace stripeline

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  stripeline::ReadAsPiece(input);
  stripeline::ReadWrapped(input);
  return 0;
}
