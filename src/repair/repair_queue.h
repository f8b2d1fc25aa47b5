#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "base/clock.h"

namespace stripeline {

// Orders the groups that need work, lowest loss margin first. It is a bounded cache of what scans
// of the metadata have found: whatever it drops is found again by a later scan. Not thread-safe.
class RepairQueue {
 public:
  struct Entry {
    int loss_margin = 0;
    bool is_stripe = false;
    std::string id;

    auto operator<=>(const Entry&) const = default;
  };

  explicit RepairQueue(size_t capacity) : capacity_(capacity) {}

  // Adds a group or updates its margin. Ignores one that is running or failed recently. If the
  // queue is full, drops the entry with the highest margin.
  void Add(Entry entry, TimePoint now);

  // As Add, but leaves the margin of a queued group as it is.
  void AddIfAbsent(Entry entry, TimePoint now) {
    if (!queued_margins_.contains(entry.id)) Add(std::move(entry), now);
  }

  // Returns the entry with the lowest margin, which counts as running until Finish. Skips
  // the groups with a negative margin while `max_unreadable_count` of them are running.
  std::optional<Entry> TakeNext(size_t max_unreadable_count = SIZE_MAX);

  // Counts a running group, whose margin has become negative, as unreadable. Returns false if
  // `max_unreadable_count` others are running.
  bool MarkUnreadable(const std::string& id, size_t max_unreadable_count);

  // After a failure the group is not accepted for a time that doubles with each further one, so
  // that a group that always fails does not hold up the others.
  void Finish(const std::string& id, bool has_succeeded, TimePoint now);

  size_t queued_count() const { return entries_.size(); }
  size_t running_count() const { return running_ids_.size(); }

 private:
  struct Backoff {
    Duration delay{};
    TimePoint retry_time;
  };

  size_t capacity_;
  absl::btree_set<Entry> entries_;
  absl::flat_hash_map<std::string, int> queued_margins_;
  absl::flat_hash_set<std::string> running_ids_;
  absl::flat_hash_set<std::string> running_unreadable_ids_;
  absl::flat_hash_map<std::string, Backoff> backoffs_;
};

}  // namespace stripeline
