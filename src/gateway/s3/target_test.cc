#include "gateway/s3/target.h"

#include <gtest/gtest.h>

#include "gateway/api/router.h"
#include "gateway/s3/error_test_support.h"

namespace stripeline::gateway {
namespace {

TEST(TargetTest, DecodesPlusAsSpaceOnlyInTheQuery) {
  const auto target = ParseTarget("/bucket/a+b%20c//%25?prefix=x+y%2Bz&uploads");
  ASSERT_TRUE(target.ok()) << target.status();
  EXPECT_EQ(target->bucket, "bucket");
  EXPECT_EQ(target->key, "a+b c//%");
  EXPECT_EQ(target->query.Get("prefix"), "x y+z");
  EXPECT_TRUE(target->query.Contains("uploads"));
}

TEST(TargetTest, RejectsMalformedTargets) {
  for (const char* text : {"", "bucket", "/b/%", "/b/%4", "/b/%zz", "/b/%-1", "/b/%00", "/b/%ff",
                           "/b/%ED%A0%80", "//key"}) {
    EXPECT_EQ(GetErrorCode(ParseTarget(text).status()), "InvalidURI") << text;
  }
}

TEST(TargetTest, OnlyAnIgnoredParameterMayRepeat) {
  for (const char* text :
       {"/b?a=1&a=2", "/b/k?partNumber=1&partNumber=2", "/b/k?Expires=1&Expires=2"}) {
    EXPECT_EQ(GetErrorCode(FindRoute("GET", *ParseTarget(text), {}).status()), "InvalidArgument")
        << text;
  }
  EXPECT_TRUE(FindRoute("GET", *ParseTarget("/b/k?a=1&a=2"), {}).ok());
}

TEST(TargetTest, RejectsRepeatedSignatureAndHeaderParameters) {
  for (const char* text :
       {"/b/k?X-Amz-Signature=1&X-Amz-Signature=2", "/b/k?Signature=1&Signature=2",
        "/b/k?x-amz-meta-a=1&x-amz-meta-a=2", "/b/k?versionId=null&versionId=2"}) {
    Target target = *ParseTarget(text);
    FieldMap headers;
    ASSERT_TRUE(MoveQueryToHeaders(target, headers).ok());
    EXPECT_EQ(GetErrorCode(FindRoute("GET", target, headers).status()), "InvalidArgument") << text;
  }
}

TEST(TargetTest, LimitsKeyLength) {
  EXPECT_TRUE(ParseTarget("/b/" + std::string(1024, 'k')).ok());
  EXPECT_EQ(GetErrorCode(ParseTarget("/b/" + std::string(1025, 'k')).status()), "KeyTooLongError");
}

TEST(TargetTest, ValidatesBucketNames) {
  for (const char* name : {"abc", "a.b-c.9", "1.2.3"}) EXPECT_TRUE(ValidateBucketName(name).ok());
  for (const char* name : {"ab", "Abc", "a_c", "-ab", "ab-", "a..b", "a.-b", "192.168.5.4"}) {
    EXPECT_EQ(GetErrorCode(ValidateBucketName(name)), "InvalidBucketName") << name;
  }
}

TEST(TargetTest, MovesAmzParametersToHeaders) {
  Target target = *ParseTarget(
      "/b/k?x-amz-meta-Color=red&X-Amz-Date=1&x-amz-meta-a%0Ab=1&X-Amz-Checksum-Mode=ENABLED");
  FieldMap headers;
  EXPECT_TRUE(MoveQueryToHeaders(target, headers).ok());
  EXPECT_EQ(headers.Get("x-amz-meta-color"), "red");
  EXPECT_EQ(headers.Get("x-amz-checksum-mode"), "ENABLED");
  EXPECT_EQ(std::distance(headers.begin(), headers.end()), 2);
  EXPECT_TRUE(target.query.Contains("X-Amz-Date"));
}

TEST(TargetTest, TakesTheBucketFromAHostBelowTheLongestDomain) {
  const std::vector<std::string> domains = {"example.test", "s3.example.test"};
  const auto parse = [&](const std::string& host) {
    return ParseRequestTarget({.target = "/first/second", .headers = {{"host", host}}}, domains);
  };
  EXPECT_EQ(parse("My.Media.S3.example.test.:443")->path, "/my.media/first/second");
  EXPECT_EQ(parse("media.example.test")->GetRequestPath(), "/first/second");
  for (const char* host : {"s3.example.test", "media-example.test", "[::1]:9000", ""}) {
    EXPECT_EQ(parse(host)->bucket, "first") << host;
  }
  EXPECT_FALSE(parse("media/key.example.test").ok());
}

}  // namespace
}  // namespace stripeline::gateway
