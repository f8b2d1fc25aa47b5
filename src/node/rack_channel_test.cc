#include "node/rack_channel.h"

#include <gtest/gtest.h>

#include <array>
#include <thread>

#include "node/node_cluster_test_support.h"

namespace stripeline {
namespace {

using Udp = asio::ip::udp;

constexpr double kHighRate = 1e6;
constexpr std::array<size_t, 1> kOnlyPeer = {0};

class RackChannelTest : public testing::Test {
 protected:
  static std::unique_ptr<RackChannel> OpenChannel(const Address& address, const Address& peer,
                                                  double max_bytes_per_s = kHighRate) {
    auto channel = RackChannel::Open(address, {&peer, 1}, max_bytes_per_s).value();
    channel->SetKey("key", 1);
    return channel;
  }

  // Returns the values up to and including `last_value`.
  static std::vector<uint32_t> ReceiveUntil(RackChannel& channel, uint32_t last_value) {
    std::vector<uint32_t> values;
    const TimePoint deadline = Clock::now() + 60s;
    while ((values.empty() || values.back() != last_value) && Clock::now() < deadline) {
      for (const RackChannel::Message& message : channel.Receive()) values.push_back(message.value);
      std::this_thread::yield();
    }
    return values;
  }

  static Udp::endpoint ToEndpoint(const Address& address) {
    return {asio::ip::make_address(address.host), address.port};
  }

  asio::io_context context_;
  const Address sender_address_{.host = ChooseLoopbackHost(), .port = 7001};
  const Address receiver_address_ = sender_address_.WithPortOffset(kPortsPerProcess);
};

TEST_F(RackChannelTest, IgnoresAnotherKey) {
  const auto sender = OpenChannel(sender_address_, receiver_address_);
  const auto receiver = OpenChannel(receiver_address_, sender_address_);
  sender->SetKey("another key", 1);
  sender->Send(1, kOnlyPeer, Clock::now());
  sender->SetKey("key", 1);
  sender->Send(2, kOnlyPeer, Clock::now());
  EXPECT_EQ(ReceiveUntil(*receiver, 2), std::vector<uint32_t>{2});
}

TEST_F(RackChannelTest, IgnoresDuplicatedAndDamagedDatagramsButNotARestartedPeer) {
  std::string datagram(64, '\0');
  {
    Udp::socket capture(context_, ToEndpoint(receiver_address_));
    OpenChannel(sender_address_, receiver_address_)->Send(1, kOnlyPeer, Clock::now());
    datagram.resize(capture.receive(asio::buffer(datagram)));
  }
  const auto receiver = OpenChannel(receiver_address_, sender_address_);
  {
    Udp::socket socket(context_, ToEndpoint(sender_address_));
    std::vector<std::string> datagrams = {"", datagram + "x", datagram, datagram};
    for (size_t index = 0; index < datagram.size(); ++index) {
      std::string damaged = datagram;
      ++damaged[index];
      datagrams.insert(datagrams.begin(), damaged);
    }
    for (const std::string& bytes : datagrams) {
      socket.send_to(asio::buffer(bytes), ToEndpoint(receiver_address_));
    }
  }
  const auto restarted = OpenChannel(sender_address_, receiver_address_);
  restarted->SetKey("key", 2);
  restarted->Send(2, kOnlyPeer, Clock::now());
  EXPECT_EQ(ReceiveUntil(*receiver, 2), (std::vector<uint32_t>{1, 2}));
}

TEST_F(RackChannelTest, DropsMessagesAboveTheRate) {
  constexpr double kTwoMessagesPerSecond = 200;
  const auto sender = OpenChannel(sender_address_, receiver_address_, kTwoMessagesPerSecond);
  const auto receiver = OpenChannel(receiver_address_, sender_address_);
  const TimePoint start = Clock::now();
  for (uint32_t value = 0; value <= 3; ++value) {
    sender->Send(value, kOnlyPeer, start + (value * 400ms));
  }
  EXPECT_EQ(ReceiveUntil(*receiver, 3), (std::vector<uint32_t>{0, 1, 3}));
}

}  // namespace
}  // namespace stripeline
