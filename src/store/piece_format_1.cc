#include "store/piece_format_1.h"

#include <array>
#include <boost/endian/buffers.hpp>
#include <cstddef>

#include "coding/piece_limits.h"

namespace stripeline {
namespace {

struct Footer {
  std::array<char, kIdSizeBytes> copy_id;
  std::array<char, kIdSizeBytes> block_id;
  boost::endian::little_uint64_buf_t length;
  boost::endian::little_uint32_buf_t payload_crc32c;
  boost::endian::little_uint32_buf_t version;
  boost::endian::little_uint32_buf_t footer_crc32c;
  std::array<char, 8> magic;
};
static_assert(sizeof(Footer) == 60);

}  // namespace

absl::StatusOr<PieceInfo> ReadVersion1Footer(const File& file, CopyId copy_id) {
  ASSIGN_OR_RETURN(const uint64_t file_size, file.GetSize());
  Footer footer{};
  char* const bytes = reinterpret_cast<char*>(&footer);
  const uint64_t footer_offset = SubtractSaturating(file_size, sizeof(footer));
  RETURN_IF_ERROR(file.ReadAt(footer_offset, {bytes, sizeof(footer)}));
  PieceInfo info{.length = footer.length.value()};
  ASSIGN_OR_RETURN(info.copy_id, CopyId::FromBytes({footer.copy_id.data(), kIdSizeBytes}));
  ASSIGN_OR_RETURN(info.block_id, BlockId::FromBytes({footer.block_id.data(), kIdSizeBytes}));
  const bool is_intact =
      std::string_view(footer.magic.data(), footer.magic.size()) == "STRPLINE" &&
      footer.footer_crc32c.value() == ComputeCrc32c({bytes, offsetof(Footer, footer_crc32c)}) &&
      footer.version.value() == 1 && info.length <= kMaxPieceBytes &&
      GetVersion1ChecksumOffset(info.length, AlignUpToChunk(info.length)) == footer_offset;
  if (is_intact && info.copy_id == copy_id) return info;
  return absl::DataLossError(
      absl::StrFormat("%s: the footer is damaged or another copy's: file_size=%d %s",
                      file.path().string(), file_size, FormatPieceInfo(info)));
}

}  // namespace stripeline
