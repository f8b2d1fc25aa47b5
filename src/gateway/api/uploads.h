#pragma once

// The steps that uploads and copies share.

#include <cstdint>
#include <string>

#include "gateway/api/attributes.h"
#include "gateway/api/request_body.h"

namespace stripeline::gateway {

// An object or part to write.
struct Upload {
  proto::CommitWriteRequest destination;
  proto::ObjectAttributes attributes;
  const DigestAlgorithm* checksum_algorithm = nullptr;  // Unless the payload names its own.
};

struct UploadResult {
  std::string etag;
  NamedValues checksums;
  int64_t modified_at_unix_ms = 0;
};

absl::StatusOr<Upload> DescribeObjectUpload(const Call& call);
Task<absl::StatusOr<Upload>> DescribePartUpload(Call& call);

// Streams `source` to the nodes and commits it, but only if it matches all of `spec`.
Task<absl::StatusOr<UploadResult>> Store(Call& call, Upload upload, ByteSource& source,
                                         PayloadSpec spec);

}  // namespace stripeline::gateway
