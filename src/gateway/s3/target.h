#pragma once

#include <absl/strings/string_view.h>

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "base/status.h"
#include "gateway/http/message.h"

namespace stripeline::gateway {

// A request target in path style, "/bucket/key?query". All fields but `encoded_path` are decoded.
struct Target {
  std::string encoded_path;
  std::string path;
  std::string bucket;  // Empty for the service itself.
  std::string key;     // Empty for the bucket itself.
  FieldMap query;
  // Each further occurrence of a name in `query`.
  std::multimap<std::string, std::string> repeated_parameters;
  bool is_virtual_hosted = false;  // The request has the bucket in its Host, and not in its path.

  // Returns the path by which the client names the target, in its canonical encoding.
  std::string GetRequestPath() const;
};

// Rejects invalid percent-encoding and invalid keys.
absl::StatusOr<Target> ParseTarget(absl::string_view text);

// As ParseTarget, but a Host of the form BUCKET.DOMAIN names the bucket. `domains` are lower-case.
absl::StatusOr<Target> ParseRequestTarget(const HttpRequest& request,
                                          std::span<const std::string> domains);

// The query parameters that authenticate a presigned URL of Signature Version 4.
inline constexpr auto kVersion4Parameters = std::to_array<absl::string_view>(
    {"X-Amz-Algorithm", "X-Amz-Content-Sha256", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires",
     "X-Amz-Signature", "X-Amz-SignedHeaders"});

// Moves the digests and the other x-amz-* query parameters, which presigned URLs use in place of
// headers, to `headers`. The SDKs differ in the case of their names. Moves all of them even if it
// returns InvalidArgument, which means that one has replaced a different value or is no valid
// header value.
absl::Status MoveQueryToHeaders(Target& target, FieldMap& headers);

// Percent-encodes everything but the unreserved characters of RFC 3986, and "/" in a path.
std::string EncodeUriComponent(absl::string_view text);
std::string EncodeUriPath(absl::string_view text);

// Returns whether `name` is a lower-case DNS name, and no IP address.
bool IsDnsName(absl::string_view name);
absl::Status ValidateBucketName(absl::string_view name);
absl::Status ValidateKey(absl::string_view key);

// Parses decimal digits only: no sign, no white space.
std::optional<uint64_t> ParseDecimal(absl::string_view text);

bool IsValidUtf8(absl::string_view text);

}  // namespace stripeline::gateway
