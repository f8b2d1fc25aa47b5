#include "metadata/object_version.h"

#include <openssl/sha.h>

#include <array>
#include <optional>

namespace stripeline::metadata {
namespace {

// A hashed record is neither decoded nor released, so it takes only this fraction of its size from
// the object budget. One large source must leave room for all the copies from it.
constexpr size_t kHashedBytesDivisor = 16;

}  // namespace

std::string ComputeObjectVersion(const Reader& state, std::string_view bucket,
                                 std::string_view key) {
  const std::optional<std::string> record = state.store().Get(MakeObjectKey(bucket, key));
  if (!record) return {};
  state.AddDecodedObjectBytes(record->size() / kHashedBytesDivisor);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const uint8_t*>(record->data()), record->size(), digest.data());
  return {digest.begin(), digest.end()};
}

}  // namespace stripeline::metadata
