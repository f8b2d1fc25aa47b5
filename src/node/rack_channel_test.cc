#include "node/rack_channel.h"

#include <gtest/gtest.h>

#include <array>
#include <thread>

#include "node/node_cluster_test_support.h"

namespace stripeline {
namespace {

using Udp = asio::ip::udp;

constexpr std::array<size_t, 1> kOnlyPeer = {0};

RackChannel::Permit MakePermit(std::string key = "key", uint64_t incarnation = 1) {
  return {.key = std::move(key),
          .incarnation = incarnation,
          .bytes_per_s = 1'000'000,
          .expiry = TimePoint::max()};
}

class RackChannelTest : public testing::Test {
 protected:
  static std::unique_ptr<RackChannel> OpenChannel(const Address& address, const Address& peer) {
    auto channel = RackChannel::Open(address, {&peer, 1}).value();
    channel->SetPermit(MakePermit());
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
  sender->SetPermit(MakePermit("another key"));
  sender->Send(1, kOnlyPeer, Clock::now());
  sender->SetPermit(MakePermit());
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
  restarted->SetPermit(MakePermit("key", 2));
  restarted->Send(2, kOnlyPeer, Clock::now());
  EXPECT_EQ(ReceiveUntil(*receiver, 2), (std::vector<uint32_t>{1, 2}));
}

TEST_F(RackChannelTest, DropsMessagesAboveTheRateAndAfterTheExpiry) {
  constexpr uint64_t kTwoMessagesPerSecond = 200;
  const auto sender = OpenChannel(sender_address_, receiver_address_);
  const auto receiver = OpenChannel(receiver_address_, sender_address_);
  const TimePoint start = Clock::now();
  RackChannel::Permit permit = MakePermit();
  permit.bytes_per_s = kTwoMessagesPerSecond;
  permit.expiry = start + 2s;
  sender->SetPermit(permit);
  for (uint32_t value = 0; value <= 5; ++value) {
    sender->Send(value, kOnlyPeer, start + (value * 450ms));
  }
  sender->SetPermit(MakePermit());
  sender->Send(6, kOnlyPeer, start + 3s);
  EXPECT_EQ(ReceiveUntil(*receiver, 6), (std::vector<uint32_t>{0, 1, 3, 4, 6}));
}

}  // namespace
}  // namespace stripeline
