#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "gateway/http/message.h"
#include "gateway/s3/digest.h"

namespace stripeline::gateway {

// Binary digests of one payload.
using DigestValues = std::map<const DigestAlgorithm*, std::string>;

// What a request's headers declare about its body.
struct PayloadSpec {
  std::optional<uint64_t> size;  // Without the aws-chunked framing.
  bool is_aws_chunked = false;
  bool has_signed_chunks = false;
  std::string sha256;  // From x-amz-content-sha256; binary, or empty.
  std::string md5;     // From Content-MD5; binary, or empty.
  const DigestAlgorithm* checksum_algorithm = nullptr;
  std::optional<std::string> checksum;  // From its header, in base64.
  bool is_checksum_in_trailer = false;

  // Returns the digests that Verify needs. MD5 is always among them, for the ETag.
  std::vector<const DigestAlgorithm*> ListAlgorithms() const;

  // Checks every declared digest, and refuses a field of `trailer` that it would have to ignore.
  absl::Status Verify(const DigestValues& actual, const FieldMap& trailer) const;
};

absl::StatusOr<PayloadSpec> ParsePayloadSpec(const FieldMap& headers,
                                             std::optional<uint64_t> content_length);

// Returns the algorithm that the header `name` names, or null if the header is absent.
absl::StatusOr<const DigestAlgorithm*> ParseAlgorithmHeader(const FieldMap& headers,
                                                            absl::string_view name);

// Removes the checksum of an empty body from the query of a presigned URL. The JavaScript SDK signs
// one into every upload URL, before the body is known. Any other checksum stays and is verified.
void RemovePlaceholderChecksum(FieldMap& query);

}  // namespace stripeline::gateway
