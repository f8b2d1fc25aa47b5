#pragma once

// The stored form of an object record. That of an object with packed data omits what can be
// derived: the key, the size, and half of a hexadecimal etag. Any other is stored as in format
// version 1.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "proto/records.pb.h"

namespace stripeline::metadata {

std::string EncodeObject(proto::ObjectRecord object);

// `store_key` is the result of MakeObjectKey.
proto::ObjectRecord DecodeObject(std::string_view store_key, std::string_view value);

// An encoded Extent or ObjectPart, and the number of the object's bytes in it.
struct EncodedSegment {
  std::string_view message;
  uint64_t length = 0;
};

struct ObjectIndex {
  proto::ObjectRecord object;  // Without extents and parts.
  std::vector<EncodedSegment> extents;
  std::vector<EncodedSegment> parts;
};

// As DecodeObject, but without the allocations for each extent and part, which dominate for a large
// record. `value` must outlive the result.
ObjectIndex IndexObject(std::string_view store_key, std::string_view value);

}  // namespace stripeline::metadata
