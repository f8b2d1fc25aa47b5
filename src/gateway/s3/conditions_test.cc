#include "gateway/s3/conditions.h"

#include <gtest/gtest.h>

#include "gateway/s3/error_test_support.h"

namespace stripeline::gateway {
namespace {

absl::StatusOr<ByteRange> ResolveRange(const char* header, uint64_t object_size) {
  return ParseRange(header).value().Resolve(object_size);
}

ConditionResult Evaluate(const FieldMap& headers) {
  return EvaluateConditions(headers, "", {"abc", absl::FromUnixMillis(86'400'500)},
                            absl::FromUnixSeconds(100'000));
}

TEST(RangeTest, ClampsToTheObject) {
  EXPECT_EQ(*ResolveRange("bytes=50-999", 100), (ByteRange{50, 50}));
  EXPECT_EQ(*ResolveRange("bytes=0-18446744073709551615", 100), (ByteRange{0, 100}));
  EXPECT_EQ(*ResolveRange("bytes=99-", 100), (ByteRange{99, 1}));
  EXPECT_EQ(*ResolveRange("bytes=-7", 100), (ByteRange{93, 7}));
  EXPECT_EQ(*ResolveRange("bytes=-700", 100), (ByteRange{0, 100}));
}

TEST(RangeTest, RejectsRangesWithoutBytes) {
  EXPECT_EQ(GetErrorCode(ResolveRange("bytes=100-", 100).status()), "InvalidRange");
  EXPECT_EQ(GetErrorCode(ResolveRange("bytes=-0", 100).status()), "InvalidRange");
  EXPECT_EQ(GetErrorCode(ResolveRange("bytes=-5", 0).status()), "InvalidRange");
}

TEST(RangeTest, IgnoresMalformedHeaders) {
  for (const char* header : {"", "0-1", "bytes=-", "bytes=2-1", "bytes=0-1,3-4", "bytes=a-1"}) {
    EXPECT_FALSE(ParseRange(header).has_value()) << header;
  }
}

TEST(ConditionsTest, ComparesEtagsAndWholeSeconds) {
  using enum ConditionResult;
  const std::string same_second = "Fri, 02 Jan 1970 00:00:00 GMT";
  const std::string earlier = "Thu, 01 Jan 1970 23:59:59 GMT";
  EXPECT_EQ(Evaluate({{"if-match", R"("x", "abc")"}}), kProceed);
  EXPECT_EQ(Evaluate({{"if-match", R"("x")"}}), kPreconditionFailed);
  EXPECT_EQ(Evaluate({{"if-none-match", "*"}}), kNotModified);
  EXPECT_EQ(Evaluate({{"if-modified-since", same_second}}), kNotModified);
  EXPECT_EQ(Evaluate({{"if-modified-since", earlier}}), kProceed);
  EXPECT_EQ(Evaluate({{"if-modified-since", "yesterday"}}), kProceed);
  EXPECT_EQ(Evaluate({{"if-unmodified-since", earlier}}), kPreconditionFailed);
  EXPECT_EQ(Evaluate({{"if-unmodified-since", earlier}, {"if-match", "abc"}}), kProceed);
  EXPECT_EQ(Evaluate({{"if-modified-since", same_second}, {"if-none-match", "x"}}), kProceed);
}

TEST(ConditionsTest, IgnoresAFutureModificationDate) {
  EXPECT_EQ(Evaluate({{"if-modified-since", "Sat, 03 Jan 1970 00:00:00 GMT"}}),
            ConditionResult::kProceed);
}

TEST(ConditionsTest, AcceptsAWeakEtagOnlyInIfNoneMatch) {
  EXPECT_EQ(Evaluate({{"if-none-match", R"("x", W/"abc")"}}), ConditionResult::kNotModified);
  EXPECT_EQ(Evaluate({{"if-match", R"(W/"abc")"}}), ConditionResult::kPreconditionFailed);
}

}  // namespace
}  // namespace stripeline::gateway
