#include "packing/block_origin.h"

#include <array>
#include <boost/endian/conversion.hpp>

namespace stripeline {
namespace {

constexpr std::string_view kMagic = "SHORTEN1";
constexpr size_t kSizeBytes = 4;

}  // namespace

ByteRanges GetKeptRanges(const proto::BlockRecord& block) {
  if (!block.has_origin()) return {{.begin = 0, .end = block.length()}};
  return DecodeRanges(block.origin().kept_runs()).value_or(ByteRanges());
}

std::optional<uint64_t> FindStoredOffset(const ByteRanges& kept, uint64_t offset, uint64_t length) {
  const ByteRanges stored = MapToShortened(kept, {{.begin = offset, .end = offset + length}});
  if (stored.empty() || stored.front().length() != length) return std::nullopt;
  return stored.front().begin;
}

std::string EncodeOriginTrailer(std::string_view block_id, const proto::BlockOrigin& origin) {
  std::string trailer = origin.SerializeAsString();
  std::array<unsigned char, kSizeBytes> size{};
  boost::endian::store_little_u32(size.data(), static_cast<uint32_t>(trailer.size()));
  return trailer.append(size.begin(), size.end()).append(block_id).append(kMagic);
}

std::optional<uint64_t> DecodeOriginFooter(std::string_view block_id, std::string_view footer) {
  if (footer.size() != kOriginFooterBytes ||
      footer.substr(kSizeBytes) != std::string(block_id).append(kMagic)) {
    return std::nullopt;
  }
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(footer.data()));
}

}  // namespace stripeline
