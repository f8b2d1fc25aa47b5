#pragma once

#include <absl/time/time.h>

#include <cstdint>

#include "base/status.h"
#include "gateway/http/message.h"

namespace stripeline::gateway {

// Both limits are inclusive.
struct SizeLimits {
  uint64_t min_bytes = 0;
  uint64_t max_bytes = UINT64_MAX;
};

// Checks the fields of a form upload, with "bucket" among them, against the signed policy in the
// field "policy". It must not have expired, each condition must hold, and each field that has an
// effect needs a condition. Returns the limits of the file's size.
absl::StatusOr<SizeLimits> CheckFormPolicy(const FieldMap& fields, absl::Time now);

}  // namespace stripeline::gateway
