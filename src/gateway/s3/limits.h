#pragma once

// The limits of the S3 interface. docs/s3.md lists them for users.

#include <cstdint>

#include "base/units.h"
#include "metadata/limits.h"

namespace stripeline::gateway {

inline constexpr uint64_t kMaxUserMetadataBytes = 2 * kKiB;
inline constexpr uint64_t kMaxXmlBodyBytes = 2 * kMiB;
inline constexpr uint64_t kMaxPolicyBytes = 20 * kKiB;  // Of a bucket or a form.
inline constexpr uint64_t kMaxCorsDocumentBytes = 64 * kKiB;
inline constexpr int kMaxCorsRuleCount = 100;
inline constexpr uint64_t kMaxFormFieldBytes = 64 * kKiB;  // Before the file, and after it.
inline constexpr uint64_t kMaxUploadBytes = 5 * kGiB;      // One PutObject, UploadPart or copy.
inline constexpr uint64_t kMinPartBytes = 5 * kMiB;        // Except for the last part.

}  // namespace stripeline::gateway
