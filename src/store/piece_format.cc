#include "store/piece_format.h"

#include <algorithm>
#include <array>
#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>
#include <cstddef>
#include <cstring>

namespace stripeline {
namespace {

using Magic = std::array<char, 8>;
constexpr Magic kMagic = {'S', 'T', 'R', 'P', 'L', 'I', 'N', 'E'};

constexpr uint64_t kSlotLengthBytes = kSlotBytes - kChunkChecksumBytes;

struct Header {
  Magic magic;
  boost::endian::little_uint32_buf_t version;
  std::array<char, kIdSizeBytes> copy_id;
  std::array<char, kIdSizeBytes> block_id;
  boost::endian::little_uint32_buf_t crc32c;

  uint32_t ComputeChecksum() const {
    return ComputeCrc32c({reinterpret_cast<const char*>(this), offsetof(Header, crc32c)});
  }
};
static_assert(sizeof(Header) == kPieceHeaderBytes);

void StoreSlot(uint64_t length, std::string_view checksum, char* slot) {
  boost::endian::store_little_u16(reinterpret_cast<uint8_t*>(slot), length);
  std::ranges::copy(checksum, slot + kSlotLengthBytes);
}

}  // namespace

std::string EncodePieceHeader(CopyId copy_id, BlockId block_id) {
  Header header{};
  header.magic = kMagic;
  header.version = kPieceFormatVersion;
  std::ranges::copy(copy_id.ToBytes(), header.copy_id.begin());
  std::ranges::copy(block_id.ToBytes(), header.block_id.begin());
  header.crc32c = header.ComputeChecksum();
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

absl::StatusOr<BlockId> DecodePieceHeader(std::string_view bytes, CopyId copy_id) {
  Header header{};
  if (bytes.size() >= sizeof(header)) std::memcpy(&header, bytes.data(), sizeof(header));
  if (header.magic != kMagic || header.crc32c.value() != header.ComputeChecksum()) {
    return absl::DataLossError("the piece header is damaged");
  }
  if (header.version.value() != kPieceFormatVersion) {
    return absl::DataLossError(
        absl::StrFormat("unsupported piece format: version=%d supported_version=%d",
                        header.version.value(), kPieceFormatVersion));
  }
  const std::string_view stored_copy_id(header.copy_id.data(), kIdSizeBytes);
  if (stored_copy_id != copy_id.ToBytes()) {
    return absl::DataLossError("the file holds another copy: copy_id=" + EncodeHex(stored_copy_id));
  }
  return BlockId::FromBytes({header.block_id.data(), kIdSizeBytes});
}

std::vector<char> AppendCellParts(BlockId block_id, uint64_t offset, std::string_view bytes,
                                  std::vector<std::string_view>& parts) {
  std::vector<char> slots(CountChunks(bytes.size()) * kCellSlotsBytes);
  for (uint64_t start = 0; start < bytes.size(); start += kChunkBytes) {
    const std::string_view chunk = bytes.substr(start, kChunkBytes);
    char* const slot = &slots[start / kChunkBytes * kCellSlotsBytes];
    StoreSlot(chunk.size(), ComputeChunkChecksums(block_id, offset + start, chunk), slot);
    parts.emplace_back(slot, kCellSlotsBytes);
    parts.push_back(chunk);
  }
  return slots;
}

void AppendCells(BlockId block_id, uint64_t offset, std::string_view bytes, std::string& cells) {
  std::vector<std::string_view> parts;
  const std::vector<char> slots = AppendCellParts(block_id, offset, bytes, parts);
  for (const std::string_view part : parts) cells.append(part);
}

void FillSlot(BlockId block_id, uint64_t offset, size_t slot_index, std::string& cell) {
  const std::string_view chunk = std::string_view(cell).substr(kCellSlotsBytes);
  StoreSlot(chunk.size(), ComputeChunkChecksums(block_id, offset, chunk),
            &cell[slot_index * kSlotBytes]);
}

std::optional<StoredChunk> DecodeCell(BlockId block_id, uint64_t offset, std::string_view cell,
                                      uint64_t min_length) {
  if (cell.size() < kCellSlotsBytes) return std::nullopt;
  const std::string_view payload = cell.substr(kCellSlotsBytes, kChunkBytes);
  std::optional<StoredChunk> chunk;
  for (uint64_t slot = 0; slot < kCellSlotsBytes; slot += kSlotBytes) {
    const uint64_t length =
        boost::endian::load_little_u16(reinterpret_cast<const uint8_t*>(&cell[slot]));
    if (length < min_length || length > payload.size()) continue;
    // If both slots are long enough, one of them may belong to a torn append.
    if (chunk && VerifyChunkChecksums(block_id, offset, chunk->bytes, chunk->checksum).ok()) break;
    chunk = {.bytes = payload.substr(0, length),
             .checksum = cell.substr(slot + kSlotLengthBytes, kChunkChecksumBytes)};
  }
  return chunk;
}

std::string FormatPieceInfo(const PieceInfo& info) {
  return absl::StrFormat("copy_id=%s block_id=%s length=%d", info.copy_id.ToHex(),
                         info.block_id.ToHex(), info.length);
}

}  // namespace stripeline
