#include "gateway/http/connection_backlog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"

namespace stripeline::gateway {
namespace {

using testing::ElementsAre;

class ConnectionBacklogTest : public testing::Test {
 protected:
  // Each client sends its index.
  void AddConnections(int count) {
    for (; count > 0; --count) {
      std::array<int, 2> descriptors{};
      ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
      const int index = static_cast<int>(clients_.size());
      ASSERT_GT(write(clients_.emplace_back(descriptors[0]).get(), &index, sizeof(index)), 0);
      backlog_.Add(descriptors[1]);
    }
  }

  void RecordConnection(int descriptor) {
    const FileDescriptor connection(descriptor);
    int index = 0;
    if (read(connection.get(), &index, sizeof(index)) > 0) served_.push_back(index);
  }

  Task<void> WaitUntilEmpty() {
    while (backlog_.GetConnectionCount() > 0) co_await Sleep(1ms);
  }

  EventLoop loop_;
  std::vector<FileDescriptor> clients_;
  std::vector<int> served_;
  bool is_overloaded_ = true;
  ConnectionBacklog backlog_{loop_.executor(),
                             [this](int descriptor) { RecordConnection(descriptor); },
                             [this] { return is_overloaded_; }};
};

TEST_F(ConnectionBacklogTest, OtherWorkRunsBetweenTwoConnections) {
  AddConnections(10);
  size_t served_count = 0;
  asio::post(loop_.executor(), [&] { served_count = served_.size(); });
  loop_.Run(WaitUntilEmpty());
  EXPECT_EQ(served_count, 1);
  EXPECT_EQ(served_.size(), 10);
}

TEST_F(ConnectionBacklogTest, OnlyAbandonedConnectionsStartThePacing) {
  is_overloaded_ = false;
  const auto count_served_in_one_turn = [&] {
    served_.clear();
    size_t served_count = 0;
    AddConnections(10);
    asio::post(loop_.executor(), [&] { served_count = served_.size(); });
    loop_.Run(WaitUntilEmpty());
    return served_count;
  };
  EXPECT_EQ(count_served_in_one_turn(), 10);
  for (int index = 0; index < 100; ++index) {  // Health checks, which close without a request.
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
    close(descriptors[0]);
    backlog_.Add(descriptors[1]);
  }
  loop_.Run(WaitUntilEmpty());
  EXPECT_EQ(count_served_in_one_turn(), 10);
  AddConnections(100);
  clients_.clear();
  loop_.Run(WaitUntilEmpty());
  EXPECT_LE(count_served_in_one_turn(), 2);
}

TEST_F(ConnectionBacklogTest, ALateLoopServesTheNewestAndTheOverdueButNotTheAbandoned) {
  AddConnections(2);
  clients_[0] = {};
  std::this_thread::sleep_for(1100ms);
  AddConnections(2);
  loop_.Run(WaitUntilEmpty());
  EXPECT_THAT(served_, ElementsAre(3, 1, 2));
}

}  // namespace
}  // namespace stripeline::gateway
