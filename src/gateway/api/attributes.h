#pragma once

// Converts between S3's headers and elements and what `meta` stores about an object.

#include <array>
#include <cstdint>
#include <string>

#include "gateway/http/message.h"
#include "gateway/s3/acl.h"
#include "gateway/s3/conditions.h"
#include "gateway/s3/digest.h"
#include "gateway/s3/xml_writer.h"
#include "proto/meta.pb.h"

namespace stripeline::gateway {

using NamedValues = google::protobuf::RepeatedPtrField<proto::NamedValue>;

// The headers that are stored with an object. A GET may override each with "response-NAME".
inline constexpr auto kStoredHeaders =
    std::to_array<absl::string_view>({"Cache-Control", "Content-Disposition", "Content-Encoding",
                                      "Content-Language", "Content-Type", "Expires"});

inline constexpr const char* kChecksumAlgorithmHeader = "x-amz-checksum-algorithm";
inline constexpr const char* kChecksumTypeHeader = "x-amz-checksum-type";
inline constexpr const char* kFullObjectChecksum = "FULL_OBJECT";
inline constexpr const char* kCompositeChecksum = "COMPOSITE";

// Returns the stored headers and user metadata of a request.
absl::StatusOr<proto::ObjectAttributes> ParseAttributes(const FieldMap& headers);

// Returns the If-Match and If-None-Match conditions of a write.
absl::StatusOr<proto::ObjectPrecondition> ParsePrecondition(const FieldMap& headers);

void AddNamedValue(NamedValues& values, absl::string_view name, absl::string_view value);
// Returns an empty string if `name` is absent.
std::string GetNamedValue(const NamedValues& values, absl::string_view name);
void AddHeaders(const NamedValues& values, FieldMap& headers);

// Returns the algorithm of the x-amz-checksum-* value in `checksums`, or null.
const DigestAlgorithm* GetChecksumAlgorithm(const NamedValues& checksums);
void AddChecksumElements(const NamedValues& checksums, XmlWriter& xml);
// Adds the checksum algorithm and type that `upload` was created with, if any.
void AddChecksumSettings(const proto::UploadRecord& upload, XmlWriter& xml);

Validators GetValidators(const proto::ObjectRecord& object);
// `requested_class` is ObjectAttributes.storage_class, which is empty for STANDARD.
absl::string_view GetStorageClass(bool is_archived, absl::string_view requested_class = "");
std::string FormatTimestamp(int64_t unix_ms);

// Lets the response omit the extents that are outside `range` or far from its start. ObjectReader
// looks up those that it needs, so the range that is finally read may differ.
void LimitLookupToRange(const std::optional<RangeSpec>& range, proto::LookupObjectRequest& request);

}  // namespace stripeline::gateway
