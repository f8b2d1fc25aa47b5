#include "gateway/http/connection_table.h"

#include <utility>

namespace stripeline::gateway {

ConnectionTable::Entry::Entry(ConnectionTable& table, std::function<void()> close)
    : table_(table), close_(std::move(close)), idle_position_(table.idle_entries_.end()) {
  ++table_.connection_count_;
  MarkIdle();
}

ConnectionTable::Entry::~Entry() {
  MarkBusy();
  if (!is_evicted_) --table_.connection_count_;
}

void ConnectionTable::Entry::MarkIdle() {
  MarkBusy();
  if (!is_evicted_) idle_position_ = table_.idle_entries_.insert(table_.idle_entries_.end(), this);
}

void ConnectionTable::Entry::MarkBusy() {
  if (idle_position_ == table_.idle_entries_.end()) return;
  table_.idle_entries_.erase(idle_position_);
  idle_position_ = table_.idle_entries_.end();
}

bool ConnectionTable::EnsureCapacity() {
  if (connection_count_ < max_connections_) return true;
  if (idle_entries_.empty()) return false;
  Entry& oldest = *idle_entries_.front();
  oldest.MarkBusy();
  oldest.is_evicted_ = true;
  --connection_count_;
  oldest.close_();
  return true;
}

}  // namespace stripeline::gateway
