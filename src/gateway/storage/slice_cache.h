#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>
#include <utility>

namespace stripeline::gateway {

// The most recently read slices. Blocks are immutable and their IDs are never reused, so an entry
// cannot become stale. Thread-safe.
class SliceCache {
 public:
  using Key = std::tuple<std::string, uint64_t, uint64_t>;  // Block ID, offset and length.

  explicit SliceCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  // Returns null on a miss.
  std::shared_ptr<const std::string> Find(const Key& key);
  void Insert(const Key& key, const std::string& bytes);

 private:
  using Entries = std::list<std::pair<Key, std::shared_ptr<const std::string>>>;

  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  Entries entries_;  // Least recently used first.
  absl::flat_hash_map<Key, Entries::iterator> positions_;
};

}  // namespace stripeline::gateway
