#pragma once

// A record at the end of a piece file's payload, by which a restore finds what the file holds: a
// serialized message, then a footer. See docs/on-disk-format.md.

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace stripeline {

enum class TrailerKind : uint8_t {
  kOrigin,  // A BlockOrigin, which is part of a shortened block.
  kParity,  // A ParityManifest, which follows the bytes of a parity block.
};

// The last bytes of a trailer, which give its size and kind.
inline constexpr uint64_t kTrailerFooterBytes = 28;

std::string EncodeTrailer(TrailerKind kind, std::string_view block_id,
                          const google::protobuf::MessageLite& message);

// Returns the size of the message before `footer`, or nullopt if block `block_id` has no trailer of
// that `kind`. Customer bytes cannot imitate a footer, because it contains that random ID.
std::optional<uint64_t> DecodeTrailerFooter(TrailerKind kind, std::string_view block_id,
                                            std::string_view footer);

}  // namespace stripeline
