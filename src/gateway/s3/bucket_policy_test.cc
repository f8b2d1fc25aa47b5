#include "gateway/s3/bucket_policy.h"

#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include "gateway/s3/error_test_support.h"

namespace stripeline::gateway {
namespace {

constexpr const char* kPolicy = R"({"Version": "2012-10-17", "Statement": [{"Effect": "Allow",
    "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::media/PATTERN"}]})";

absl::StatusOr<proto::BucketPolicy> ParseWith(absl::string_view text,
                                              absl::string_view substitute) {
  return ParseBucketPolicy(absl::StrReplaceAll(kPolicy, {{text, substitute}}), "media");
}

bool Matches(absl::string_view pattern, absl::string_view key) {
  return AllowsAnonymousRead(ParseWith("PATTERN", pattern).value(), key);
}

TEST(BucketPolicyTest, MatchesWholeKeys) {
  EXPECT_TRUE(Matches("*", "a/b"));
  EXPECT_TRUE(Matches("public/*", "public/"));
  EXPECT_FALSE(Matches("public/*", "public"));
  EXPECT_FALSE(Matches("public/*", "x/public/a"));
  EXPECT_FALSE(Matches("public/*", "Public/a"));
  EXPECT_FALSE(Matches("a", "ab"));
  EXPECT_FALSE(Matches("", "a"));
  EXPECT_TRUE(Matches("*/thumb/*.jpg", "a/thumb/thumb/b.jpg.jpg"));
  EXPECT_FALSE(Matches("*/thumb/*.jpg", "a/thumb/b.jpg.raw"));
  EXPECT_TRUE(Matches("a?c", "aéc"));
  EXPECT_FALSE(Matches("a??c", "aéc"));
}

TEST(BucketPolicyTest, AcceptsEquivalentForms) {
  EXPECT_TRUE(ParseWith(R"("*")", R"({"AWS": ["*"]})").ok());
  EXPECT_TRUE(ParseWith(R"("s3:GetObject")", R"(["s3:getobject", "s3:GetObjectVersion"])").ok());
}

TEST(BucketPolicyTest, RefusesWhatItCannotEnforce) {
  const std::vector<std::pair<std::string, std::string>> changes = {
      {"Allow", "Deny"},
      {R"("Effect")", R"("Effect": "Deny", "Effect")"},
      {R"("Effect")", R"("Condition": {"Bool": {"aws:SecureTransport": "true"}}, "Effect")"},
      {R"("*")", R"({"AWS": "arn:aws:iam::1:root"})"},
      {"Principal", "NotPrincipal"},
      {"s3:GetObject", "s3:Get*"},
      {"s3:GetObject", "s3:GetObjectVersion"},
      {R"("s3:GetObject")", R"(["s3:GetObject", "s3:ListBucket"])"},
      {"media/", "media2/"},
      {"/PATTERN", ""},
      {"PATTERN", "${aws:username}/*"},
      {"PATTERN", std::string(30'000, 'a')},
      {R"("*")", std::string(9000, '[') + std::string(9000, ']')},
      {"]}", "]"}};
  for (const auto& [text, substitute] : changes) {
    EXPECT_EQ(GetErrorCode(ParseWith(text, substitute).status()), "MalformedPolicy") << substitute;
  }
}

}  // namespace
}  // namespace stripeline::gateway
