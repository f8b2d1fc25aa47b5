#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <mutex>
#include <utility>

#include "proto/meta.pb.h"

namespace stripeline {

// The cluster view as a compacted log: the latest serialized value of each key, in the order of
// their versions. A reader at any version gets only what has changed since. It needs no store, so
// any process can relay it. Thread-safe.
class NodeTable {
 public:
  // Returns the position from which to fetch this table's next update.
  proto::NodeTablePosition GetPosition() const;

  // Adds all entries from GetPosition() to `update.head_version`. Another table_id replaces the
  // table.
  void ApplyUpdate(proto::NodeTablePage update);

  // Returns the entries after `position`, or from the start if that is in another table. The page
  // ends with the entry that reaches `max_bytes`.
  proto::NodeTablePage ReadPage(const proto::NodeTablePosition& position, size_t max_bytes) const;

 private:
  using Key = std::pair<int, uint32_t>;  // The kind and node ID.

  mutable std::mutex mutex_;
  uint64_t table_id_ = 0;
  uint64_t head_version_ = 0;
  absl::btree_map<uint64_t, proto::NodeTableEntry> entries_;  // By version.
  absl::flat_hash_map<Key, uint64_t> versions_;
};

}  // namespace stripeline
