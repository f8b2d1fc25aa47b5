#pragma once

// The stored form of an object record. That of an object with packed data omits what can be
// derived: the key, the size, and half of a hexadecimal etag. Any other is stored as in format
// version 1.

#include <string>
#include <string_view>

#include "proto/records.pb.h"

namespace stripeline::metadata {

std::string EncodeObject(proto::ObjectRecord object);

// `store_key` is the result of MakeObjectKey.
proto::ObjectRecord DecodeObject(std::string_view store_key, std::string_view value);

}  // namespace stripeline::metadata
