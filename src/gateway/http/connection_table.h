#pragma once

#include <cstddef>
#include <functional>
#include <list>

namespace stripeline::gateway {

// Bounds the connections of one event loop. At the limit, a new connection evicts the one that has
// waited longest for a request, so silent clients cannot lock others out.
class ConnectionTable {
 public:
  // A connection's entry. It starts idle. The table must outlive it.
  class Entry {
   public:
    // `close` is called at most once, on eviction.
    Entry(ConnectionTable& table, std::function<void()> close);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry();

    // Only an idle connection can be evicted.
    void MarkIdle();
    void MarkBusy();

   private:
    friend class ConnectionTable;

    ConnectionTable& table_;
    std::function<void()> close_;
    std::list<Entry*>::iterator idle_position_;
    bool is_evicted_ = false;
  };

  explicit ConnectionTable(size_t max_connections) : max_connections_(max_connections) {}

  // Evicts an idle entry if the table is full. Returns false if every entry is busy.
  bool EnsureCapacity();

 private:
  const size_t max_connections_;
  size_t connection_count_ = 0;
  std::list<Entry*> idle_entries_;  // Oldest first.
};

}  // namespace stripeline::gateway
