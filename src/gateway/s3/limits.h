#pragma once

// The limits of the S3 interface. docs/s3.md lists them for users.

#include <cstdint>

#include "base/units.h"
#include "metadata/limits.h"

namespace stripeline::gateway {

inline constexpr uint64_t kMaxUserMetadataBytes = 2 * kKiB;
inline constexpr uint64_t kMaxXmlBodyBytes = 2 * kMiB;
inline constexpr uint64_t kMaxUploadBytes = 5 * kGiB;  // One PutObject, UploadPart or copy.
inline constexpr uint64_t kMinPartBytes = 5 * kMiB;    // Except for the last part.

}  // namespace stripeline::gateway
