#include "gateway/http/transfer_allowance.h"

#include <gtest/gtest.h>

namespace stripeline::gateway {
namespace {

// These tests fix the figures that docs/s3.md gives for the default limits.
constexpr HttpLimits kDefaultLimits;

TEST(TransferAllowanceTest, StalledUploadGetsOnlyTheTransferTimeout) {
  TransferAllowance allowance(kDefaultLimits);
  allowance.RecordReceived(100 * kMiB, 1s);
  EXPECT_EQ(allowance.remaining(), 20s);
  EXPECT_EQ(allowance.time_until_stalled(), 5s);
}

TEST(TransferAllowanceTest, StalledDownloadAlsoGetsTheReadTimeOfItsAcceptedBytes) {
  TransferAllowance allowance(kDefaultLimits);
  allowance.RecordSent(400 * kKiB, 0s);
  EXPECT_EQ(allowance.remaining(), 120s);
  allowance.RecordSent(100 * kMiB, 1s);
  EXPECT_EQ(allowance.remaining(), 25min + 56s);
}

TEST(TransferAllowanceTest, DownloadAtTheMinimumRateOutlastsLargeWindowSteps) {
  TransferAllowance allowance(kDefaultLimits);
  allowance.RecordSent(4 * kMiB, 0s);
  for (int step = 0; step < 10; ++step) {
    ASSERT_GT(allowance.remaining(), 1024s);
    allowance.RecordSent(4 * kMiB, 1024s);
  }
}

TEST(TransferAllowanceTest, DownloadBelowTheMinimumRateExhaustsIt) {
  TransferAllowance allowance(kDefaultLimits);
  for (int second = 0; second < 40; ++second) allowance.RecordSent(2 * kKiB, 1s);
  EXPECT_EQ(allowance.remaining(), 0s);
}

TEST(TransferAllowanceTest, OnlyBytesSentAfterTheBuffersFilledDeferAStall) {
  const HttpLimits limits;
  TransferAllowance allowance(limits);
  allowance.RecordSent(kMiB, 0s);
  EXPECT_EQ(allowance.time_until_stalled(), 1s);
  allowance.RecordSent(128 * kKiB, 32s);
  EXPECT_EQ(allowance.time_until_stalled(), 64s);
}

}  // namespace
}  // namespace stripeline::gateway
