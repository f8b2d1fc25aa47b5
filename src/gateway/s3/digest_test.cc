#include "gateway/s3/digest.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

TEST(DigestTest, MatchesTheStandardCheckValues) {
  const auto compute = [](const DigestAlgorithm& algorithm) {
    return absl::BytesToHexString(algorithm.Compute("123456789"));
  };
  EXPECT_EQ(compute(kCrc32), "cbf43926");
  EXPECT_EQ(compute(kCrc32c), "e3069283");
  EXPECT_EQ(compute(kCrc64Nvme), "ae8b14860a799888");
  EXPECT_EQ(compute(kMd5), "25f9e794323b453885f5181f1b624d0b");
}

TEST(DigestTest, CombinedCrcsEqualTheCrcOfTheConcatenation) {
  for (const DigestAlgorithm* algorithm : {&kCrc32, &kCrc32c, &kCrc64Nvme}) {
    for (const size_t length : {0, 1, 7, 100'001}) {
      const std::string second(length, 'x');
      EXPECT_EQ(
          algorithm->CombineCrcs(algorithm->Compute("first"), algorithm->Compute(second), length),
          algorithm->Compute("first" + second));
    }
  }
}

}  // namespace
}  // namespace stripeline::gateway
