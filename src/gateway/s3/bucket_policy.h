#pragma once

#include <absl/strings/string_view.h>

#include "base/status.h"
#include "proto/public_access.pb.h"

namespace stripeline::gateway {

// Accepts only what the gateway enforces in full: statements that allow s3:GetObject to everyone,
// on keys of `bucket`, without a condition. Anything else is MalformedPolicy.
absl::StatusOr<proto::BucketPolicy> ParseBucketPolicy(absl::string_view document,
                                                      absl::string_view bucket);

bool AllowsAnonymousRead(const proto::BucketPolicy& policy, absl::string_view key);

}  // namespace stripeline::gateway
