#include "coding/checksum.h"

#include <isa-l/crc.h>

#include <boost/endian/buffers.hpp>
#include <boost/endian/conversion.hpp>
#include <limits>

namespace stripeline {
namespace {

struct ChunkPrefix {
  boost::endian::big_uint64_buf_t block_id_high;
  boost::endian::big_uint64_buf_t block_id_low;
  boost::endian::little_uint64_buf_t offset;
};

uint32_t ComputeChunkChecksum(BlockId block_id, uint64_t offset, std::string_view chunk) {
  ChunkPrefix prefix{};
  prefix.block_id_high = block_id.high();
  prefix.block_id_low = block_id.low();
  prefix.offset = offset;
  return ExtendCrc32c(ComputeCrc32c({reinterpret_cast<const char*>(&prefix), sizeof(prefix)}),
                      chunk);
}

}  // namespace

uint32_t ExtendCrc32c(uint32_t crc32c, std::string_view bytes) {
  STRIPELINE_CHECK(bytes.size() <= std::numeric_limits<int>::max());
  if (bytes.empty()) return crc32c;
  return ~crc32_iscsi(reinterpret_cast<uint8_t*>(const_cast<char*>(bytes.data())),
                      static_cast<int>(bytes.size()), ~crc32c);
}

std::string ComputeChunkChecksums(BlockId block_id, uint64_t offset, std::string_view bytes) {
  STRIPELINE_CHECK(offset % kChunkBytes == 0);
  std::string checksums(CountChunks(bytes.size()) * kChunkChecksumBytes, '\0');
  auto* next_checksum = reinterpret_cast<uint8_t*>(checksums.data());
  for (uint64_t start = 0; start < bytes.size(); start += kChunkBytes) {
    boost::endian::store_little_u32(
        next_checksum,
        ComputeChunkChecksum(block_id, offset + start, bytes.substr(start, kChunkBytes)));
    next_checksum += kChunkChecksumBytes;
  }
  return checksums;
}

absl::Status VerifyChunkChecksums(BlockId block_id, uint64_t offset, std::string_view bytes,
                                  std::string_view checksums) {
  if (offset % kChunkBytes != 0 ||
      checksums.size() != CountChunks(bytes.size()) * kChunkChecksumBytes) {
    return absl::DataLossError(absl::StrFormat(
        "chunk checksums do not cover the range: block_id=%s offset=%d length=%d checksum_bytes=%d",
        block_id.ToHex(), offset, bytes.size(), checksums.size()));
  }
  const auto* next_checksum = reinterpret_cast<const uint8_t*>(checksums.data());
  for (uint64_t start = 0; start < bytes.size(); start += kChunkBytes) {
    const uint32_t expected = boost::endian::load_little_u32(next_checksum);
    const uint32_t actual =
        ComputeChunkChecksum(block_id, offset + start, bytes.substr(start, kChunkBytes));
    if (actual != expected) {
      return absl::DataLossError(absl::StrFormat(
          "chunk checksum mismatch: block_id=%s offset=%d expected_crc32c=%#x actual_crc32c=%#x",
          block_id.ToHex(), offset + start, expected, actual));
    }
    next_checksum += kChunkChecksumBytes;
  }
  return absl::OkStatus();
}

}  // namespace stripeline
