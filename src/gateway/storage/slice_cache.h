#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <list>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/byte_buffer.h"

namespace stripeline::gateway {

// The most recently read ranges of the objects that PopularityTable selects.
// Written bytes are immutable and block IDs are never reused, so an entry cannot become stale.
// Thread-safe.
class SliceCache {
 public:
  explicit SliceCache(uint64_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  bool CanHold(uint64_t length) const;

  // Returns the range if the cached ones cover it, however it was read.
  std::optional<ByteBuffer> Find(const std::string& block_id, uint64_t offset, uint64_t length);
  void Insert(const std::string& block_id, uint64_t offset, std::string_view bytes);

 private:
  using Key = std::pair<std::string, uint64_t>;  // Block ID and end offset.
  struct Entry {
    Key key;
    ByteBuffer bytes;

    uint64_t offset() const { return key.second - bytes.size(); }
  };
  using Entries = std::list<Entry>;

  // Returns the first entry of the block that ends after `offset`.
  std::optional<Entries::iterator> FindNextEntry(const std::string& block_id, uint64_t offset);

  const uint64_t capacity_bytes_;
  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  Entries entries_;  // Disjoint; least recently used first.
  absl::btree_map<Key, Entries::iterator> positions_;
};

}  // namespace stripeline::gateway
