#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "net/async.h"

namespace stripeline::gateway {

// Returns whether the peer has closed the connection or its sending side.
bool HasClientLeft(int descriptor);

// Hands accepted connections to an event loop, one or two in each of its turns. Otherwise each turn
// would parse the requests of all retrying clients, and a response from a node, which takes several
// turns, would never arrive in time. If the loop falls behind, the newest connection goes first and
// abandoned ones are closed unread. See journal/retry-overload.md. Thread-safe.
class ConnectionBacklog {
 public:
  // `serve` runs on `executor` and owns its descriptor. The backlog must outlive the event loop.
  ConnectionBacklog(Executor executor, std::function<void(int)> serve);

  // Takes ownership of `descriptor`.
  void Add(int descriptor);

  size_t GetConnectionCount() const;

 private:
  struct Entry {
    int descriptor = -1;
    TimePoint arrival_time;
  };

  void ServeNextConnections();
  std::vector<int> TakeNextConnections();
  // These need `mutex_`.
  bool HasWaitedFor(Duration duration) const;
  void CloseAbandonedConnections();

  const Executor executor_;
  const std::function<void(int)> serve_;
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;  // Oldest first.
  bool is_scheduled_ = false;  // ServeNextConnections is posted.
};

}  // namespace stripeline::gateway
