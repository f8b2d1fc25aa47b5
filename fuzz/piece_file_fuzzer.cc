// Treats the input as a piece file of either version. Reading it must never crash, and whatever
// verifies in a damaged file must be the payload that was written.

#include <fcntl.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "store/piece_reader.h"
#include "tests/support/test_data.h"

namespace stripeline {
namespace {

constexpr CopyId kCopy(1, 2);
constexpr BlockId kBlock(3, 4);

File WriteFile(std::string_view contents) {
  static const TemporaryDirectory directory;
  File file = File::Open(directory.path() / "piece", O_RDWR | O_CREAT | O_TRUNC).value();
  STRIPELINE_CHECK(file.WriteAt(0, contents).ok());
  return file;
}

// Returns the second half of the payload if it verifies.
std::optional<std::string> ReadSecondHalf(const absl::StatusOr<PieceReader>& reader) {
  if (!reader.ok()) return std::nullopt;
  const uint64_t length = reader->info().length;
  ChunkBuffer buffer;
  reader->ReadVerified(0, length, buffer).IgnoreError();
  const auto bytes = reader->ReadVerified(length / 2, length - length / 2, buffer);
  return bytes.ok() ? std::optional<std::string>(*bytes) : std::nullopt;
}

void ReadAsPiece(std::string_view contents) {
  ReadSecondHalf(PieceReader::OpenVersion1(WriteFile(contents), kCopy));
  ReadSecondHalf(PieceReader::Open(WriteFile(contents), kCopy));
  const std::string with_header = EncodePieceHeader(kCopy, kBlock).append(contents);
  ReadSecondHalf(PieceReader::Open(WriteFile(with_header), kCopy));
}

// Random bytes never pass a checksum, so the input is also wrapped in a valid file, which is then
// damaged at a position that the input chooses.
void ReadWrapped(std::string_view payload) {
  std::string contents = EncodePieceHeader(kCopy, kBlock);
  AppendCells(kBlock, 0, payload, contents);
  const auto read = [&] {
    return ReadSecondHalf(
        PieceReader::OpenAs(WriteFile(contents), {kCopy, kBlock, payload.size()}));
  };
  const std::string expected(payload.substr(payload.size() / 2));
  STRIPELINE_CHECK(read() == expected);
  contents[ComputeCrc32c(payload) % contents.size()] ^= 1;
  STRIPELINE_CHECK(read().value_or(expected) == expected);
}

}  // namespace
}  // namespace stripeline

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  stripeline::ReadAsPiece(input);
  stripeline::ReadWrapped(input);
  return 0;
}
