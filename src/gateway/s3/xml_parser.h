#pragma once

// Parsers of the XML bodies of S3 requests.

#include <absl/strings/string_view.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "gateway/http/message.h"

namespace stripeline::gateway {

// Accepts an empty body, or one that only names a region: a cluster serves every region.
absl::Status ValidateCreateBucketDocument(absl::string_view text);

struct ObjectToDelete {
  std::string key;
  std::string version_id;
  std::optional<std::string> etag;  // A precondition.
};

struct DeleteDocument {
  std::vector<ObjectToDelete> objects;
  bool is_quiet = false;
};

absl::StatusOr<DeleteDocument> ParseDeleteDocument(absl::string_view text);

struct CompletedPart {
  uint32_t part_number = 0;
  std::string etag;    // Without quotes.
  FieldMap checksums;  // By header name.
};

// Parses the body of CompleteMultipartUpload. The result is non-empty and strictly ascending.
absl::StatusOr<std::vector<CompletedPart>> ParseCompleteDocument(absl::string_view text);

}  // namespace stripeline::gateway
