#include "metadata/object_codec.h"

#include <gtest/gtest.h>

#include "metadata/keys.h"
#include "metadata/reader.h"

namespace stripeline::metadata {
namespace {

TEST(ObjectCodecTest, CompactRecordDecodesButIsNoMessageOfFormatVersion1) {
  proto::ObjectRecord object;
  object.set_key("photo");
  object.set_size(5);
  object.set_etag("00ff");
  proto::Extent& frame = *object.add_extents();
  frame.set_length(5);
  frame.set_header_length(60);
  const std::string value = EncodeObject(object);
  EXPECT_EQ(DecodeObject(MakeObjectKey("media", "photo"), value).SerializeAsString(),
            object.SerializeAsString());
  EXPECT_FALSE(proto::ObjectRecord().ParseFromString(value));
}

TEST(ObjectCodecTest, IndexHasEveryFieldOfBothStoredForms) {
  for (const uint32_t header_length : {0, 60}) {
    proto::ObjectRecord object;
    object.set_key("video");
    object.set_etag("00ff");
    object.set_upload_id("upload");
    object.mutable_attributes()->set_storage_class("STANDARD");
    for (const uint64_t length : {5ULL, 0ULL, 1ULL << 33}) {
      proto::Extent& extent = *object.add_extents();
      extent.set_block_id("block");
      extent.set_offset(7);
      extent.set_length(length);
      extent.set_header_length(header_length);
      proto::ObjectPart& part = *object.add_parts();
      part.set_size(length);
      part.add_checksums()->set_name("crc32");
      object.set_size(object.size() + length);
    }
    const std::string value = EncodeObject(object);
    ObjectIndex index = IndexObject(MakeObjectKey("media", "video"), value);
    for (const EncodedSegment& segment : index.extents) {
      *index.object.add_extents() = ParseRecord<proto::Extent>(segment.message);
      EXPECT_EQ(index.object.extents().rbegin()->length(), segment.length);
    }
    for (const EncodedSegment& segment : index.parts) {
      *index.object.add_parts() = ParseRecord<proto::ObjectPart>(segment.message);
      EXPECT_EQ(index.object.parts().rbegin()->size(), segment.length);
    }
    EXPECT_EQ(index.object.DebugString(), object.DebugString());
  }
}

}  // namespace
}  // namespace stripeline::metadata
