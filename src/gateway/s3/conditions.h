#pragma once

// Range and conditional requests (RFC 9110, sections 13 and 14).

#include <absl/time/time.h>

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"
#include "gateway/http/message.h"

namespace stripeline::gateway {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  uint64_t end() const { return offset + length; }
  bool operator==(const ByteRange&) const = default;
};

// "bytes=FIRST-LAST", "bytes=FIRST-", or "bytes=-LAST" for the final LAST bytes.
struct RangeSpec {
  std::optional<uint64_t> first;
  std::optional<uint64_t> last;

  // Returns the selected bytes of an object, or InvalidRange if there are none.
  absl::StatusOr<ByteRange> Resolve(uint64_t object_size) const;
};

// Returns nullopt for a malformed header and for several ranges; S3 ignores both.
std::optional<RangeSpec> ParseRange(absl::string_view header);

// What conditions are compared with.
struct Validators {
  std::string etag;  // Without quotes.
  absl::Time last_modified;
};

enum class ConditionResult : uint8_t { kProceed, kNotModified, kPreconditionFailed };

// Evaluates If-Match, If-Unmodified-Since, If-None-Match and If-Modified-Since, whose names have
// the prefix `header_prefix`.
ConditionResult EvaluateConditions(const FieldMap& headers, absl::string_view header_prefix,
                                   const Validators& validators, absl::Time now);

// Returns false if an If-Range header names another version, so that Range must be ignored.
bool IsRangeApplicable(const FieldMap& headers, const Validators& validators);

std::string QuoteEtag(absl::string_view etag);
std::string UnquoteEtag(absl::string_view etag);

}  // namespace stripeline::gateway
