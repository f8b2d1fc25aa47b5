#include "metadata/object_codec.h"

#include <absl/strings/escaping.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <utility>

#include "metadata/reader.h"

namespace stripeline::metadata {
namespace {

// No protobuf message starts with this byte. So a member of format version 1 that still follows the
// log stops at a compact record, instead of answering with an empty object.
constexpr char kCompactMarker = '\0';

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

const uint8_t* GetBytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

// Reads the length-delimited message at the position of `input`, which is a stream over `record`.
EncodedSegment ReadSegment(CodedInputStream& input, std::string_view record,
                           int length_field_number) {
  int message_size = 0;
  STRIPELINE_CHECK(input.ReadVarintSizeAsInt(&message_size));
  EncodedSegment segment{.message = record.substr(input.CurrentPosition(), message_size)};
  const uint32_t length_tag =
      WireFormatLite::MakeTag(length_field_number, WireFormatLite::WIRETYPE_VARINT);
  const CodedInputStream::Limit limit = input.PushLimit(message_size);
  while (const uint32_t tag = input.ReadTag()) {
    STRIPELINE_CHECK(tag == length_tag ? input.ReadVarint64(&segment.length)
                                       : WireFormatLite::SkipField(&input, tag));
  }
  input.PopLimit(limit);
  return segment;
}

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

ObjectIndex IndexObject(std::string_view store_key, std::string_view value) {
  if (value.starts_with(kCompactMarker)) value.remove_prefix(1);
  ObjectIndex index;
  std::string other_fields;
  uint64_t size = 0;
  CodedInputStream input(GetBytes(value), static_cast<int>(value.size()));
  for (int begin = 0; const uint32_t tag = input.ReadTag(); begin = input.CurrentPosition()) {
    switch (WireFormatLite::GetTagFieldNumber(tag)) {
      case proto::ObjectRecord::kExtentsFieldNumber:
        index.extents.push_back(ReadSegment(input, value, proto::Extent::kLengthFieldNumber));
        size += index.extents.back().length;
        break;
      case proto::ObjectRecord::kPartsFieldNumber:
        index.parts.push_back(ReadSegment(input, value, proto::ObjectPart::kSizeFieldNumber));
        break;
      default:
        STRIPELINE_CHECK(WireFormatLite::SkipField(&input, tag));
        other_fields += value.substr(begin, input.CurrentPosition() - begin);
    }
  }
  index.object = DecodeObject(store_key, other_fields);
  index.object.set_size(size);
  return index;
}

}  // namespace stripeline::metadata
