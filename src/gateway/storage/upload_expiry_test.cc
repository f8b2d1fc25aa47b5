#include "gateway/storage/upload_expiry.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

TEST(UploadExpiryTest, TheMostRecentPartKeepsAnOldUploadActive) {
  proto::ListPartsResponse upload;
  upload.mutable_upload()->set_created_at_unix_ms(100);
  EXPECT_EQ(GetLastActivityUnixMs(upload), 100);
  upload.add_parts()->set_modified_at_unix_ms(900);
  upload.add_parts()->set_modified_at_unix_ms(200);
  EXPECT_EQ(GetLastActivityUnixMs(upload), 900);
}

}  // namespace
}  // namespace stripeline::gateway
