#include "gateway/s3/payload.h"

#include <gtest/gtest.h>

#include "gateway/s3/error_test_support.h"

namespace stripeline::gateway {
namespace {

constexpr absl::string_view kBody = "123456789";
constexpr const char* kCrcName = "x-amz-checksum-crc32";
constexpr const char* kCrc = "y/Q5Jg==";
constexpr const char* kWrongCrc = "AAAAAQ==";

std::string VerifyBody(const FieldMap& headers, const FieldMap& trailer = {}) {
  const absl::StatusOr<PayloadSpec> spec = ParsePayloadSpec(headers, kBody.size());
  if (!spec.ok()) return GetErrorCode(spec.status());
  DigestValues digests;
  for (const auto* algorithm : spec->ListAlgorithms()) {
    digests[algorithm] = algorithm->Compute(kBody);
  }
  return GetErrorCode(spec->Verify(digests, trailer));
}

TEST(PayloadTest, EveryValueOfAChecksumIsVerified) {
  EXPECT_EQ(VerifyBody({{kCrcName, kCrc}}), "OK");
  EXPECT_EQ(VerifyBody({{kCrcName, ""}}), "BadDigest");
  const FieldMap declaration = {{"trailer", "X-Note, X-Amz-Checksum-Crc32"}};
  EXPECT_EQ(VerifyBody(declaration, {{kCrcName, kCrc}, {"x-note", "a"}}), "OK");
  EXPECT_EQ(VerifyBody(declaration, {{kCrcName, kWrongCrc}}), "BadDigest");
  EXPECT_EQ(VerifyBody(declaration), "BadDigest");
  EXPECT_EQ(VerifyBody({{"trailer", kCrcName}, {kCrcName, kWrongCrc}}, {{kCrcName, kCrc}}),
            "BadDigest");
}

TEST(PayloadTest, ATrailerFieldThatWouldBeIgnoredIsRefused) {
  for (const char* name : {kCrcName, "content-md5", "x-amz-meta-a", "if-match"}) {
    EXPECT_EQ(VerifyBody({}, {{name, kWrongCrc}}), "InvalidRequest") << name;
    EXPECT_EQ(VerifyBody({{kCrcName, kCrc}}, {{name, kWrongCrc}}), "InvalidRequest") << name;
  }
}

TEST(PayloadTest, AnAwsChunkedBodyNeedsAStreamingHash) {
  for (const char* encoding : {"aws-chunked", "gzip, AWS-Chunked"}) {
    EXPECT_EQ(VerifyBody({{"content-encoding", encoding}}), "InvalidRequest");
    EXPECT_TRUE(ParsePayloadSpec({{"content-encoding", encoding}}, /*content_length=*/0).ok());
  }
}

}  // namespace
}  // namespace stripeline::gateway
