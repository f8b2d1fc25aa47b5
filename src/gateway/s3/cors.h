#pragma once

// Cross-origin resource sharing: a bucket's rules, and the response headers that follow from them.

#include <absl/strings/string_view.h>

#include "base/status.h"
#include "gateway/http/message.h"
#include "proto/public_access.pb.h"

namespace stripeline::gateway {

absl::StatusOr<proto::CorsConfiguration> ParseCorsDocument(absl::string_view text);
HttpResponse FormatCorsDocument(const proto::CorsConfiguration& configuration);

inline constexpr const char* kAllowOriginHeader = "Access-Control-Allow-Origin";

// Returns the headers of the first rule that allows `request`, which may be a preflight. Unless
// `configuration` is empty they include Vary, also without a match, so that a cache keeps the
// responses for different origins apart.
FieldMap MakeCorsHeaders(const proto::CorsConfiguration& configuration, const HttpRequest& request);

}  // namespace stripeline::gateway
