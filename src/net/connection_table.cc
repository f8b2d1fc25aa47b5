#include "net/connection_table.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>
#include <vector>

namespace stripeline {
namespace {

// A younger connection may be in its handshake, or about to send its request.
constexpr Duration kMinIdleTime = 1s;
constexpr size_t kMaxSparedSilentCount = 32;
constexpr Duration kProgressCheckInterval = 1s;

}  // namespace

ConnectionTable::Entry::Entry(ConnectionTable& table, std::function<void()> close,
                              std::function<bool()> is_progressing, std::function<bool()> is_silent)
    : table_(table),
      close_(std::move(close)),
      is_progressing_(std::move(is_progressing)),
      is_silent_(std::move(is_silent)) {
  const std::scoped_lock lock(table_.mutex_);
  if (table_.idle_entries_.size() + table_.busy_entries_.size() >= table_.max_connections_) {
    Entry* evicted = table_.ChooseEvictedEntry();
    if (evicted == nullptr) return;
    evicted->Unlink();
    evicted->close_();
  }
  list_ = &table_.idle_entries_;
  position_ = list_->insert(list_->end(), this);
}

ConnectionTable::Entry::~Entry() {
  const std::scoped_lock lock(table_.mutex_);
  Unlink();
}

bool ConnectionTable::Entry::IsAdmitted() const {
  const std::scoped_lock lock(table_.mutex_);
  return list_ != nullptr;
}

void ConnectionTable::Entry::MarkIdle() {
  const std::scoped_lock lock(table_.mutex_);
  idle_time_ = Clock::now();
  MoveTo(table_.idle_entries_);
}

void ConnectionTable::Entry::MarkBusy(std::string owner) {
  const std::scoped_lock lock(table_.mutex_);
  owner_ = std::move(owner);
  MoveTo(table_.busy_entries_);
}

void ConnectionTable::Entry::MoveTo(std::list<Entry*>& list) {
  if (list_ != nullptr) list.splice(list.end(), *std::exchange(list_, &list), position_);
}

void ConnectionTable::Entry::Unlink() {
  if (list_ != nullptr) std::exchange(list_, nullptr)->erase(position_);
}

size_t ConnectionTable::GetConnectionCount() const {
  const std::scoped_lock lock(mutex_);
  return idle_entries_.size() + busy_entries_.size();
}

ConnectionTable::Entry* ConnectionTable::ChooseEvictedEntry() const {
  const TimePoint now = Clock::now();
  Entry* oldest_idle = idle_entries_.empty() ? nullptr : idle_entries_.front();
  if (oldest_idle != nullptr &&
      (now - oldest_idle->idle_time_ >= kMinIdleTime ||
       (idle_entries_.size() >= std::min(max_connections_ / 16, kMaxSparedSilentCount) &&
        oldest_idle->is_silent_()))) {
    return oldest_idle;
  }

  std::map<std::string_view, std::vector<Entry*>> stalled_by_owner;
  for (Entry* entry : busy_entries_) {
    if (entry->stall_time_.load() <= now) stalled_by_owner[entry->owner_].push_back(entry);
  }
  std::vector<Entry*> stalled;
  for (auto& [owner, entries] : stalled_by_owner) {
    if (entries.size() > stalled.size()) stalled = std::move(entries);
  }
  while (stalled.size() > idle_entries_.size()) {
    // A slow reader looks stalled until its receive window first reopens. Taking the middle of a
    // flood spares the readers that began before it and after it.
    const auto middle = stalled.begin() + (std::ssize(stalled) / 2);
    Entry& entry = **middle;
    if (!entry.is_progressing_()) return &entry;
    if (TimePoint time = entry.stall_time_; time <= now) {
      entry.stall_time_.compare_exchange_strong(time, now + kProgressCheckInterval);
    }
    stalled.erase(middle);
  }
  return oldest_idle;
}

}  // namespace stripeline
