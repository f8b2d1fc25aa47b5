#include "base/ids.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <endian.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace stripeline {

RawId RawId::Generate() {
  RawId id;
  STRIPELINE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&id), sizeof(id)) == 1);
  return id;
}

absl::StatusOr<RawId> RawId::FromBytes(std::string_view bytes) {
  if (bytes.size() != kIdSizeBytes) {
    return absl::InvalidArgumentError(
        absl::StrCat("invalid ID: expected_size=", kIdSizeBytes, " actual_size=", bytes.size()));
  }
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), bytes.data(), kIdSizeBytes);
  return RawId{.high = be64toh(words[0]), .low = be64toh(words[1])};
}

absl::StatusOr<RawId> RawId::FromHex(std::string_view hex) {
  if (hex.size() != 2 * kIdSizeBytes || !std::ranges::all_of(hex, absl::ascii_isxdigit)) {
    return absl::InvalidArgumentError(
        absl::StrCat("invalid ID \"", ToAbsl(hex), "\": expected 32 hexadecimal digits"));
  }
  return FromBytes(absl::HexStringToBytes(ToAbsl(hex)));
}

std::string RawId::ToBytes() const {
  const std::array<uint64_t, 2> words = {htobe64(high), htobe64(low)};
  return {reinterpret_cast<const char*>(words.data()), kIdSizeBytes};
}

std::string RawId::ToHex() const { return EncodeHex(ToBytes()); }

GroupId GetOwnerGroup(std::string_view id) {
  return id.size() == kIdSizeBytes ? RawId::FromBytes(id)->GetOwnerGroup() : kRootGroup;
}

std::string EncodeHex(std::string_view bytes) { return absl::BytesToHexString(ToAbsl(bytes)); }

}  // namespace stripeline
