#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "base/clock.h"

namespace stripeline::gateway {

// Where an object's first extent was at its last lookup.
struct LocationHint {
  uint64_t object_size = 0;
  uint64_t extent_offset = 0;  // In the original block.
  uint64_t extent_length = 0;
  std::string block_record;  // A serialized proto::BlockRecord.
};

// Hints for recently read objects, so that a GET can read a node while its lookup is pending. A
// hint may be stale or another object's: only the lookup decides which bytes are sent. See
// journal/batched-lookups.md. Thread-safe.
class LocationCache {
 public:
  static constexpr size_t kMaxHintCount = size_t{1} << 17;
  // Older hints would too often name reclaimed replicas.
  static constexpr Duration kMaxHintAge = 1min;

  static size_t HashName(std::string_view bucket, std::string_view key);

  std::optional<LocationHint> FindHint(size_t name_hash, TimePoint now) const;
  // May evict the hint of another name.
  void SetHint(size_t name_hash, LocationHint hint, TimePoint now);
  void EraseHint(size_t name_hash);

 private:
  struct Entry {
    size_t name_hash = 0;
    TimePoint lookup_time;
    LocationHint hint;
  };

  mutable std::mutex mutex_;
  absl::flat_hash_map<size_t, Entry> entries_;  // By name_hash % kMaxHintCount.
};

}  // namespace stripeline::gateway
