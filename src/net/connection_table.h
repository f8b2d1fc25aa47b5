#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <list>
#include <mutex>
#include <string>

#include "base/clock.h"

namespace stripeline {

// Bounds the connections of a server. At the limit, a new connection evicts an idle or a stalled
// one, so silent clients cannot lock others out. Thread-safe.
class ConnectionTable {
 public:
  // A connection's entry. It starts idle. The table must outlive it.
  class Entry {
   public:
    // `close` is called at most once, on eviction. `is_progressing` can spare a connection that
    // looks stalled, and `is_silent` lets a new one go first. All run on any thread, under the
    // table's lock.
    Entry(
        ConnectionTable& table, std::function<void()> close,
        std::function<bool()> is_progressing = [] { return false; },
        std::function<bool()> is_silent = [] { return false; });
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // False if the table had no room for the entry, or has evicted it.
    bool IsAdmitted() const;

    void MarkIdle();
    // The connection has a request of `owner` in progress.
    void MarkBusy(std::string owner = {});
    // A busy connection counts as stalled from `time` on.
    void SetStallTime(TimePoint time) { stall_time_ = time; }

   private:
    friend class ConnectionTable;

    // Need the table's lock.
    void MoveTo(std::list<Entry*>& list);
    void Unlink();

    ConnectionTable& table_;
    std::function<void()> close_;
    std::function<bool()> is_progressing_;
    std::function<bool()> is_silent_;
    std::list<Entry*>* list_ = nullptr;  // The one that holds this entry.
    std::list<Entry*>::iterator position_;
    std::string owner_;
    TimePoint idle_time_ = Clock::now();
    std::atomic<TimePoint> stall_time_ = TimePoint::max();
  };

  explicit ConnectionTable(size_t max_connections) : max_connections_(max_connections) {}

  size_t GetConnectionCount() const;

 private:
  Entry* ChooseEvictedEntry() const;

  const size_t max_connections_;
  mutable std::mutex mutex_;
  // Oldest first.
  std::list<Entry*> idle_entries_;
  std::list<Entry*> busy_entries_;
};

}  // namespace stripeline
