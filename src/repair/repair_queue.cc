#include "repair/repair_queue.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace stripeline {
namespace {

constexpr Duration kMinBackoff = 1s;
constexpr Duration kMaxBackoff = 30s;

}  // namespace

void RepairQueue::Add(Entry entry, TimePoint now) {
  const auto backoff = backoffs_.find(entry.id);
  if (backoff != backoffs_.end() && now < backoff->second.retry_time) return;
  if (running_ids_.contains(entry.id)) return;
  const auto [queued, is_new] = queued_margins_.try_emplace(entry.id, entry.loss_margin);
  if (!is_new) {
    Entry old_entry = entry;
    old_entry.loss_margin = std::exchange(queued->second, entry.loss_margin);
    entries_.erase(old_entry);
  }
  entries_.insert(std::move(entry));
  if (entries_.size() > capacity_) {
    queued_margins_.erase(entries_.extract(std::prev(entries_.end())).value().id);
  }
}

std::optional<RepairQueue::Entry> RepairQueue::TakeNext(size_t max_unreadable_count) {
  const auto next = running_unreadable_ids_.size() < max_unreadable_count
                        ? entries_.begin()
                        : entries_.lower_bound(Entry{.loss_margin = 0});
  if (next == entries_.end()) return std::nullopt;
  Entry entry = std::move(entries_.extract(next).value());
  if (entry.loss_margin < 0) running_unreadable_ids_.insert(entry.id);
  queued_margins_.erase(entry.id);
  running_ids_.insert(entry.id);
  return entry;
}

bool RepairQueue::MarkUnreadable(const std::string& id, size_t max_unreadable_count) {
  if (running_unreadable_ids_.size() < max_unreadable_count) running_unreadable_ids_.insert(id);
  return running_unreadable_ids_.contains(id);
}

void RepairQueue::Finish(const std::string& id, bool has_succeeded, TimePoint now) {
  running_ids_.erase(id);
  running_unreadable_ids_.erase(id);
  if (has_succeeded) {
    backoffs_.erase(id);
    return;
  }
  if (backoffs_.size() >= capacity_) backoffs_.clear();
  Backoff& backoff = backoffs_[id];
  backoff.delay = std::clamp(2 * backoff.delay, kMinBackoff, kMaxBackoff);
  backoff.retry_time = now + backoff.delay;
}

}  // namespace stripeline
