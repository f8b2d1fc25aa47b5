#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <deque>

namespace stripeline {

// A set that keeps only the `capacity` keys inserted last.
template <typename Key>
class RecentSet {
 public:
  explicit RecentSet(size_t capacity) : capacity_(capacity) {}

  void Insert(const Key& key) {
    if (!keys_.insert(key).second) return;
    insertion_order_.push_back(key);
    if (insertion_order_.size() > capacity_) {
      keys_.erase(insertion_order_.front());
      insertion_order_.pop_front();
    }
  }

  bool Contains(const Key& key) const { return keys_.contains(key); }

 private:
  size_t capacity_;
  absl::flat_hash_set<Key> keys_;
  std::deque<Key> insertion_order_;
};

}  // namespace stripeline
