#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "gateway/api/call.h"

namespace stripeline::gateway {

enum class Scope : uint8_t { kService, kBucket, kObject };

struct Route {
  std::string operation;
  absl::string_view method;
  Scope scope = Scope::kService;
  Handler handler = nullptr;
  Permissions permissions = kAllPermissions;  // That the access key needs.
  // The query parameter and the header that select this route, if any.
  absl::string_view required_parameter;
  absl::string_view required_header;
  std::vector<absl::string_view> optional_parameters;

  bool IsRead() const { return method == "GET" || method == "HEAD"; }
  // Returns whether the handler reads and verifies the request body.
  bool HasBody() const;
};

// Returns the operation that a request names. Returns NotImplemented if the request has a query
// parameter or an x-amz-* header that is not supported, so that no request is only partly obeyed.
// Reads ignore those that S3 ignores.
absl::StatusOr<const Route*> FindRoute(absl::string_view method, const Target& target,
                                       const FieldMap& headers);

}  // namespace stripeline::gateway
