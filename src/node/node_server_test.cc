#include "node/node_server.h"

#include <gtest/gtest.h>

#include "client/node_client.h"
#include "net/frame_channel.h"
#include "node/node_cluster_test_support.h"
#include "node/tcp_sample.h"

namespace stripeline {
namespace {

constexpr double kSlowLinkRate = 1e6;

uint64_t GetCustomerWindowBytes(const NodeOptions& options) {
  NodeCluster cluster(1, options);
  Socket socket = cluster.Run(Connect(cluster.GetAddress(0), 60s)).value();
  return SampleTransport(socket.native_handle(), 0, /*is_ipv6=*/false)->peer_window_bytes;
}

TEST(NodeServerTest, OnlyASlowLinkLimitsTheWindowOfCustomerConnections) {
  EXPECT_LE(GetCustomerWindowBytes({.inbound_bytes_per_s = kSlowLinkRate}), 20'000);
  EXPECT_GT(GetCustomerWindowBytes({.inbound_bytes_per_s = 1e9}), 20'000);
}

TEST(NodeServerTest, TheWindowStaysLimitedAfterLargeRequests) {
  NodeCluster cluster(1, {.inbound_bytes_per_s = kSlowLinkRate});
  Socket socket = cluster.Run(Connect(cluster.GetAddress(0), 60s)).value();
  const int descriptor = socket.native_handle();
  const auto channel =
      std::make_shared<FrameChannel>(cluster.context(0).executors.customer, cluster.context(0).tls);
  ASSERT_EQ(cluster.Run(channel->Open(std::move(socket), TlsSocket::Side::kClient)),
            absl::OkStatus());
  const ByteBuffer payload = std::string(128 * kKiB, 'x');
  for (uint32_t call_id = 1; call_id <= 8; ++call_id) {
    channel->Send({.call_id = call_id, .payload = payload});
    EXPECT_TRUE(cluster.Run(channel->Receive()).ok());
  }
  EXPECT_LE(SampleTransport(descriptor, 0, /*is_ipv6=*/false)->peer_window_bytes, 6 * kKiB);
  channel->Close();
}

TEST(NodeServerTest, AWriteMuchLargerThanTheWindowIsStored) {
  NodeCluster cluster(1, {.inbound_bytes_per_s = kSlowLinkRate / 2});
  RpcClient client(cluster.context(0).executors.customer, cluster.context(0).tls);
  const std::string contents(8 * kMiB, 'x');
  const CopyId copy_id(1, 1);
  const BlockId block_id(2, 2);
  EXPECT_EQ(cluster.Run(WriteWholePiece(client, cluster.GetAddress(0), copy_id, block_id, contents,
                                        {.timeout = 60s})),
            absl::OkStatus());
  EXPECT_TRUE(cluster.ReadCopy(0, copy_id, block_id, contents.size()).value() == contents);
}

}  // namespace
}  // namespace stripeline
