#include "net/host_cache.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

namespace stripeline {
namespace {

// Knows "host", and does not answer for "silent" until it is released.
struct FakeResolver {
  absl::StatusOr<IpAddresses> LookUpHost(const std::string& host) {
    if (host == "silent") released.wait();
    const uint32_t number = address_number;
    ++lookup_count;
    if (host != "host" || number == 0) return absl::UnavailableError("Host not found");
    return IpAddresses{asio::ip::address_v4(number)};
  }

  std::atomic<uint32_t> address_number = 1;
  std::atomic<int> lookup_count = 0;
  std::latch released{1};
};

class HostCacheTest : public testing::Test {
 protected:
  ~HostCacheTest() override { resolver_->released.count_down(); }

  void CreateCache(Duration max_age, Duration retry_interval) {
    cache_ = std::make_shared<HostCache>(HostCache::Options{
        std::bind_front(&FakeResolver::LookUpHost, resolver_), max_age, retry_interval});
  }

  absl::StatusOr<IpAddresses> Resolve(const std::string& host, Duration timeout = 60s) {
    return loop_.Run(cache_->Resolve(host, Clock::now() + timeout));
  }

  uint32_t ResolveHost() { return Resolve("host").value().front().to_v4().to_uint(); }

  std::shared_ptr<FakeResolver> resolver_ = std::make_shared<FakeResolver>();
  std::shared_ptr<HostCache> cache_;
  EventLoop loop_;
};

TEST_F(HostCacheTest, CallersShareOneLookupOfEachName) {
  CreateCache(1h, 1h);
  std::vector<Task<absl::StatusOr<IpAddresses>>> calls(100);
  for (auto& call : calls) call = cache_->Resolve("host", TimePoint::max());
  for (const auto& result : loop_.Run(WhenAll(std::move(calls)))) EXPECT_TRUE(result.ok());
  EXPECT_EQ(Resolve("absent").status().message(), "Host not found");
  EXPECT_FALSE(Resolve("absent").ok());
  EXPECT_TRUE(Resolve("192.0.2.1").ok());
  EXPECT_EQ(resolver_->lookup_count, 2);
}

TEST_F(HostCacheTest, ASilentLookupTimesOutAndDelaysNoOtherName) {
  CreateCache(1h, 1h);
  EXPECT_EQ(Resolve("silent", 10ms).status().message(), "the name lookup timed out");
  EXPECT_EQ(ResolveHost(), 1);
}

TEST_F(HostCacheTest, FindsAHostThatHasMoved) {
  CreateCache(1h, 0s);
  EXPECT_EQ(ResolveHost(), 1);
  resolver_->address_number = 2;
  EXPECT_EQ(ResolveHost(), 1);
  cache_->ReportFailure("host");
  while (ResolveHost() != 2) loop_.Run(Sleep(1ms));
}

TEST_F(HostCacheTest, KeepsTheAddressWhileLookupsFail) {
  CreateCache(0s, 0s);
  EXPECT_EQ(ResolveHost(), 1);
  resolver_->address_number = 0;
  while (resolver_->lookup_count < 4) ASSERT_EQ(ResolveHost(), 1);
}

}  // namespace
}  // namespace stripeline
