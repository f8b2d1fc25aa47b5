#include "metadata/object_codec.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <utility>

#include "metadata/reader.h"

namespace stripeline::metadata {
namespace {

// No protobuf message starts with this byte. So a member of format version 1 that still follows the
// log stops at a compact record, instead of answering with an empty object.
constexpr char kCompactMarker = '\0';

}  // namespace

std::string EncodeObject(proto::ObjectRecord object) {
  const auto is_frame = [](const proto::Extent& extent) { return extent.header_length() != 0; };
  if (std::ranges::any_of(object.extents(), is_frame)) {
    object.clear_key();
    object.clear_size();
    if (std::string md5 = absl::HexStringToBytes(object.etag()); EncodeHex(md5) == object.etag()) {
      object.set_md5(std::move(md5));
      object.clear_etag();
    }
    return kCompactMarker + object.SerializeAsString();
  }
  return object.SerializeAsString();
}

proto::ObjectRecord DecodeObject(std::string_view store_key, std::string_view value) {
  if (value.starts_with(kCompactMarker)) value.remove_prefix(1);
  auto object = ParseRecord<proto::ObjectRecord>(value);
  if (!object.key().empty()) return object;
  object.set_key(std::string(store_key.substr(store_key.find(kSeparator) + 1)));
  for (const proto::Extent& extent : object.extents()) {
    object.set_size(object.size() + extent.length());
  }
  if (!object.md5().empty()) object.set_etag(EncodeHex(object.md5()));
  object.clear_md5();
  return object;
}

}  // namespace stripeline::metadata
