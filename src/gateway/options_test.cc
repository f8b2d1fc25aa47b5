#include "gateway/options.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace stripeline::gateway {
namespace {

TEST(GatewayOptionsTest, DefaultThreadCountObeysTheCpuAffinity) {
  // Affinity is per thread, so the other tests keep theirs.
  std::thread([] {
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET(sched_getcpu(), &cores);
    ASSERT_EQ(sched_setaffinity(0, sizeof(cores), &cores), 0);
    EXPECT_EQ(ParseGatewayOptions({}).value().thread_count, 1);
  }).join();
}

}  // namespace
}  // namespace stripeline::gateway
