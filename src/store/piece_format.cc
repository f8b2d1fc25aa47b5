#include "store/piece_format.h"

#include <algorithm>
#include <array>
#include <boost/endian/buffers.hpp>
#include <cstddef>
#include <cstring>

#include "coding/piece_limits.h"

namespace stripeline {
namespace {

using Magic = std::array<char, 8>;
constexpr Magic kMagic = {'S', 'T', 'R', 'P', 'L', 'I', 'N', 'E'};

struct Footer {
  std::array<char, kIdSizeBytes> copy_id;
  std::array<char, kIdSizeBytes> block_id;
  boost::endian::little_uint64_buf_t length;
  boost::endian::little_uint32_buf_t payload_crc32c;
  boost::endian::little_uint32_buf_t version;
  boost::endian::little_uint32_buf_t footer_crc32c;
  Magic magic;

  uint32_t ComputeChecksum() const {
    return ComputeCrc32c({reinterpret_cast<const char*>(this), offsetof(Footer, footer_crc32c)});
  }
};
static_assert(sizeof(Footer) == kPieceFooterBytes);

}  // namespace

std::string EncodePieceFooter(const PieceInfo& info) {
  Footer footer{};
  std::ranges::copy(info.copy_id.ToBytes(), footer.copy_id.begin());
  std::ranges::copy(info.block_id.ToBytes(), footer.block_id.begin());
  footer.length = info.length;
  footer.payload_crc32c = info.crc32c;
  footer.version = kPieceFormatVersion;
  footer.footer_crc32c = footer.ComputeChecksum();
  footer.magic = kMagic;
  return {reinterpret_cast<const char*>(&footer), sizeof(footer)};
}

absl::StatusOr<PieceInfo> DecodePieceFooter(std::string_view bytes, uint64_t file_size) {
  Footer footer{};
  if (bytes.size() == sizeof(footer)) std::memcpy(&footer, bytes.data(), sizeof(footer));
  if (footer.magic != kMagic) {
    return absl::DataLossError(absl::StrCat("no piece footer: file_size=", file_size));
  }
  if (footer.footer_crc32c.value() != footer.ComputeChecksum()) {
    return absl::DataLossError(
        absl::StrFormat("footer checksum mismatch: expected_crc32c=%#x actual_crc32c=%#x",
                        footer.footer_crc32c.value(), footer.ComputeChecksum()));
  }
  if (footer.version.value() != kPieceFormatVersion) {
    return absl::DataLossError(
        absl::StrFormat("unsupported piece format: version=%d supported_version=%d",
                        footer.version.value(), kPieceFormatVersion));
  }
  PieceInfo info{.length = footer.length.value(), .crc32c = footer.payload_crc32c.value()};
  if (info.length > kMaxPieceBytes || GetPieceFileSize(info.length) != file_size) {
    return absl::DataLossError(absl::StrFormat(
        "file size does not fit the footer: length=%d file_size=%d", info.length, file_size));
  }
  ASSIGN_OR_RETURN(info.copy_id, CopyId::FromBytes({footer.copy_id.data(), kIdSizeBytes}));
  ASSIGN_OR_RETURN(info.block_id, BlockId::FromBytes({footer.block_id.data(), kIdSizeBytes}));
  return info;
}

std::string FormatPieceInfo(const PieceInfo& info) {
  return absl::StrFormat("copy_id=%s block_id=%s length=%d crc32c=%#x", info.copy_id.ToHex(),
                         info.block_id.ToHex(), info.length, info.crc32c);
}

}  // namespace stripeline
