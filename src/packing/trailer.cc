#include "packing/trailer.h"

#include <array>
#include <boost/endian/conversion.hpp>

namespace stripeline {
namespace {

constexpr size_t kSizeBytes = 4;

std::string_view GetMagic(TrailerKind kind) {
  return kind == TrailerKind::kOrigin ? "SHORTEN1" : "MANIFST1";
}

}  // namespace

std::string EncodeTrailer(TrailerKind kind, std::string_view block_id,
                          const google::protobuf::MessageLite& message) {
  std::string trailer = message.SerializeAsString();
  std::array<unsigned char, kSizeBytes> size{};
  boost::endian::store_little_u32(size.data(), static_cast<uint32_t>(trailer.size()));
  return trailer.append(size.begin(), size.end()).append(block_id).append(GetMagic(kind));
}

std::optional<uint64_t> DecodeTrailerFooter(TrailerKind kind, std::string_view block_id,
                                            std::string_view footer) {
  if (footer.size() != kTrailerFooterBytes ||
      footer.substr(kSizeBytes) != std::string(block_id).append(GetMagic(kind))) {
    return std::nullopt;
  }
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(footer.data()));
}

}  // namespace stripeline
