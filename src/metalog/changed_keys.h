#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "metadata/key_value.h"
#include "metalog/log_entry.h"

namespace stripeline::metalog {

// The hashes of the keys that one entry changes, in ascending order.
using KeyHashes = std::shared_ptr<const std::vector<uint32_t>>;

KeyHashes HashChangedKeys(const pb::LogEntry& entry);

// The keys that the latest entries change, including entries that only other members have synced.
// A read of other keys need not wait for those entries. See journal/reads-beside-writes.md.
class ChangedKeyTable {
 public:
  void AddEntry(uint64_t generation, uint64_t index, KeyHashes hashes);
  void AddEntries(const pb::SyncedIndexResponse& response);

  // Returns the last index up to which it has every entry that follows `index`.
  uint64_t GetKnownIndex(uint64_t generation, uint64_t index) const;

  // Returns the entries after `first_index` up to `last_index`, or nullopt if it lacks one.
  std::optional<std::vector<KeyHashes>> FindEntries(uint64_t generation, uint64_t first_index,
                                                    uint64_t last_index) const;

  // Adds the entries after `known_index` up to the response's index, unless they are too large.
  void CopyEntries(uint64_t known_index, pb::SyncedIndexResponse& response) const;

 private:
  std::map<std::pair<uint64_t, uint64_t>, KeyHashes> entries_;  // By generation and index.
};

// Reads `base`, and notes whether `entries` could change what it has returned. Not thread-safe.
class ConflictDetectingReader final : public KeyValueReader {
 public:
  ConflictDetectingReader(const KeyValueReader& base, std::vector<KeyHashes> entries)
      : base_(base), entries_(std::move(entries)) {}

  std::optional<std::string> Get(std::string_view key) const override;
  // Always conflicts, since hashes have no order.
  void Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const override;

  bool has_conflict() const { return has_conflict_; }

 private:
  const KeyValueReader& base_;
  std::vector<KeyHashes> entries_;
  mutable bool has_conflict_ = false;
};

}  // namespace stripeline::metalog
