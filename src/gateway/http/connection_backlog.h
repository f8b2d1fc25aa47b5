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

// Hands accepted connections to an event loop. While many clients leave unanswered, it hands over
// only one or two in each turn. Otherwise each turn would parse the requests of all retrying
// clients, and a response from a node, which takes several turns, would never arrive in time. If
// the loop falls behind, the newest connection goes first and abandoned ones are closed unread. See
// journal/bugs/retry-overload.md. Thread-safe.
class ConnectionBacklog {
 public:
  // `serve` owns its descriptor, and `is_overloaded` returns whether clients leave after it. Both
  // run on `executor`. The backlog must outlive the event loop.
  ConnectionBacklog(Executor executor, std::function<void(int)> serve,
                    std::function<bool()> is_overloaded);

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
  void RecordOutcome(int descriptor);

  const Executor executor_;
  const std::function<void(int)> serve_;
  const std::function<bool()> is_overloaded_;
  mutable std::mutex mutex_;
  double abandoned_fraction_ = 0;  // Of the latest connections that have left the backlog.
  std::deque<Entry> entries_;      // Oldest first.
  bool is_scheduled_ = false;      // ServeNextConnections is posted.
};

}  // namespace stripeline::gateway
