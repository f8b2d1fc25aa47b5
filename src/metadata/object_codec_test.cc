#include "metadata/object_codec.h"

#include <gtest/gtest.h>

#include "metadata/keys.h"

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

}  // namespace
}  // namespace stripeline::metadata
