#pragma once

#include <absl/strings/string_view.h>

#include <nlohmann/json.hpp>

#include "gateway/s3/error.h"

namespace stripeline::gateway {

// Parses a bucket's or a form's policy. Returns an error of `error_kind` unless `text` is a JSON
// object of at most 20 KiB. Refuses deep nesting, and a repeated name, which would be ignored.
absl::StatusOr<nlohmann::json> ParsePolicyObject(absl::string_view text,
                                                 const S3ErrorKind& error_kind);

}  // namespace stripeline::gateway
