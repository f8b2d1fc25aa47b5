#include "gateway/s3/lifecycle_document.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

#include "gateway/s3/error.h"

namespace stripeline::gateway {
namespace {

constexpr const char* kEverything = "<Filter/>";
constexpr const char* kExpiration = "<Expiration><Days>1</Days></Expiration>";
constexpr const char* kSizeFilter = "<Filter><ObjectSizeLessThan>9</ObjectSizeLessThan></Filter>";

std::string MakeRule(const std::string& filter, const std::string& actions) {
  return "<Rule><ID>r</ID>" + filter + "<Status>Enabled</Status>" + actions + "</Rule>";
}

std::string MakeTransition(const std::string& storage_class) {
  return "<Transition><Days>0</Days><StorageClass>" + storage_class +
         "</StorageClass></Transition>";
}

absl::StatusOr<proto::LifecycleConfiguration> ParseRules(const std::string& rules) {
  return ParseLifecycleDocument("<LifecycleConfiguration>" + rules + "</LifecycleConfiguration>");
}

TEST(LifecycleDocumentTest, RulesAreReturnedAsTheyWereSent) {
  for (const std::string& rule :
       {MakeRule("<Prefix> a&amp;b </Prefix>", kExpiration),
        MakeRule(kSizeFilter, "<Expiration><Date>2030-01-01T00:00:00.000Z</Date></Expiration>"),
        MakeRule("<Filter><And><Prefix>a</Prefix><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan>"
                 "</And></Filter>",
                 kExpiration),
        MakeRule("<Filter><Prefix>a</Prefix></Filter>",
                 MakeTransition("STANDARD_IA") +
                     "<AbortIncompleteMultipartUpload><DaysAfterInitiation>7</DaysAfterInitiation>"
                     "</AbortIncompleteMultipartUpload>")}) {
    const auto lifecycle = ParseRules(rule);
    ASSERT_TRUE(lifecycle.ok()) << lifecycle.status() << rule;
    EXPECT_THAT(std::string(FormatLifecycleDocument(*lifecycle).body), testing::HasSubstr(rule));
  }
}

TEST(LifecycleDocumentTest, RuleThatCannotBeHonoredInFullIsRefused) {
  const std::string tag = "<Tag><Key>k</Key><Value>v</Value></Tag>";
  for (const std::string& rule :
       {MakeRule(absl::StrCat("<Filter>", tag, "</Filter>"), kExpiration),
        MakeRule(absl::StrCat("<Filter><And><Prefix>a</Prefix>", tag, tag, "</And></Filter>"),
                 kExpiration),
        MakeRule(kEverything, MakeTransition("GLACIER")),
        MakeRule(kEverything, MakeTransition("STANDARD_IA") + MakeTransition("GLACIER")),
        MakeRule(kSizeFilter, MakeTransition("STANDARD_IA")),
        MakeRule(kEverything, std::string(kExpiration) + "<NoncurrentVersionExpiration/>")}) {
    EXPECT_EQ(ToS3Error(ParseRules(rule).status()).code, "NotImplemented") << rule;
  }
}

// Each of these would otherwise expire more than its author meant.
TEST(LifecycleDocumentTest, MalformedRuleIsRefused) {
  const auto expire = [](const std::string& time) {
    return MakeRule(kEverything, "<Expiration>" + time + "</Expiration>");
  };
  for (const std::string& rules :
       {std::string(), MakeRule("", kExpiration), MakeRule(kEverything, ""),
        MakeRule("<Filter>a</Filter>", kExpiration),
        MakeRule("<Filter><prefix>a</prefix></Filter>", kExpiration),
        MakeRule("<Filter><Prefix><Name>a</Name></Prefix></Filter>", kExpiration),
        MakeRule("<Filter><Prefix/><Prefix>a</Prefix></Filter>", kExpiration),
        MakeRule("<Filter><And/><Prefix>a</Prefix></Filter>", kExpiration),
        MakeRule("<Filter/><Prefix>a</Prefix>", kExpiration),
        MakeRule(kEverything, kExpiration) + MakeRule(kEverything, kExpiration), expire(""),
        expire("<Days>0</Days>"), expire("<Days>-1</Days>"), expire("<Days>4294967297</Days>"),
        expire("<Date>2030-01-01T00:00:01Z</Date>"), expire("<Date>infinite-past</Date>"),
        expire("<Days>1</Days><Date>2030-01-01</Date>")}) {
    EXPECT_EQ(ToS3Error(ParseRules(rules).status()).status_code, 400) << rules;
  }
}

}  // namespace
}  // namespace stripeline::gateway
