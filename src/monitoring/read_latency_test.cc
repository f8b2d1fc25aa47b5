#include "monitoring/read_latency.h"

#include <gtest/gtest.h>

namespace stripeline {
namespace {

TEST(ReadLatencyTest, QuantileInterpolatesTheGetObjectHistogram) {
  const LatencyHistogram histogram = ParseReadLatencies(R"(
stripeline_gateway_request_duration_seconds_bucket{operation="PutObject",le="0.01"} 5
stripeline_gateway_request_duration_seconds_bucket{operation="GetObject",le="0.01"} 900
stripeline_gateway_request_duration_seconds_bucket{operation="GetObject",le="0.11"} 999
stripeline_gateway_request_duration_seconds_bucket{operation="GetObject",le="+Inf"} 1000
)");
  EXPECT_NEAR(ComputeQuantile(histogram, 0.99).value_or(0), 0.101, 0.001);
  EXPECT_EQ(ComputeQuantile(histogram, 1), 0.11);
  EXPECT_EQ(ComputeQuantile({{0.01, 0}}, 0.99), std::nullopt);
}

}  // namespace
}  // namespace stripeline
