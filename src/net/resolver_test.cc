#include "net/resolver.h"

#include <gmock/gmock.h>

#include <string>

#include "net/async.h"
#include "net/socket.h"

namespace stripeline {
namespace {

using testing::ElementsAre;

std::vector<std::string> SelectHosts(const std::vector<std::string>& hosts, uint16_t port = 0) {
  const EventLoop loop;
  std::vector<Endpoint> resolved;
  resolved.reserve(hosts.size());
  for (const std::string& host : hosts) resolved.emplace_back(asio::ip::make_address(host), port);
  std::vector<std::string> selected;
  for (const Endpoint& endpoint : SelectListenEndpoints(loop.executor(), resolved)) {
    selected.push_back(endpoint.address().to_string());
  }
  return selected;
}

TEST(SelectListenEndpointsTest, KeepsTheFirstAndEachLoopbackAddressOnce) {
  EXPECT_THAT(SelectHosts({"192.0.2.1", "127.0.0.2", "127.0.0.3", "127.0.0.2"}),
              ElementsAre("192.0.2.1", "127.0.0.2", "127.0.0.3"));
}

TEST(SelectListenEndpointsTest, OmitsWildcardAndMappedAddresses) {
  EXPECT_THAT(SelectHosts({"192.0.2.1", "0.0.0.0", "::", "::ffff:127.0.0.2"}),
              ElementsAre("192.0.2.1"));
}

TEST(SelectListenEndpointsTest, OmitsAnAddressThatIsInUse) {
  const EventLoop loop;
  const auto acceptors = Listen(loop.executor(), {.host = "127.0.0.2"}).value();
  EXPECT_THAT(SelectHosts({"127.0.0.1", "127.0.0.2"}, acceptors.front()->local_endpoint().port()),
              ElementsAre("127.0.0.1"));
}

}  // namespace
}  // namespace stripeline
