#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <bitset>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>

namespace stripeline {

// Present after a forced recovery or a detected rollback, when acknowledged writes may be
// missing. While it is present the state machine must not tombstone or delete any copy; a passing
// fsck deletes the key. The value is the freeze's ID, which is empty if an earlier release stored
// it. Other keys must not start with '\0'.
inline constexpr std::string_view kDeletesFrozenKey{"\0deletes_frozen", 15};

// Receives one entry of a scan and returns false to stop the scan. The views are valid only
// during the call. It may call Get and Scan, but not Put or Delete on the store being scanned.
using ScanVisitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

// A consistent view of a key-value store ordered by unsigned byte comparison.
//
// Reads cannot fail: a replica whose disk returns an error terminates its process.
class KeyValueReader {
 public:
  virtual ~KeyValueReader() = default;

  // Returns the value of `key`, or nullopt if it is absent.
  virtual std::optional<std::string> Get(std::string_view key) const = 0;

  // Visits the entries with begin <= key < end in ascending order. An empty `end` is unbounded.
  virtual void Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const = 0;

  // Visits the entries whose key starts with `prefix` in ascending order.
  void ScanPrefix(std::string_view prefix, ScanVisitor visitor) const;
};

// A reader that also accepts writes. Reads observe the transaction's own writes.
class KeyValueTransaction : public KeyValueReader {
 public:
  virtual void Put(std::string key, std::string value) = 0;
  // Deleting an absent key is allowed.
  virtual void Delete(std::string key) = 0;
};

// Returns the smallest key greater than every key that starts with `prefix`, or an empty string
// (unbounded) if there is none.
std::string GetPrefixEnd(std::string_view prefix);

// The last write to each key; nullopt is a deletion.
using WriteSet = absl::flat_hash_map<std::string, std::optional<std::string>>;

// Buffers writes on top of `base` without modifying it. Destroying the buffer rolls them back.
// `base` must outlive the buffer. Not thread-safe.
class BufferedTransaction final : public KeyValueTransaction {
 public:
  explicit BufferedTransaction(const KeyValueReader& base) : base_(base) {}
  // Stacks a buffer on another. Without this overload the call would copy `base` instead.
  explicit BufferedTransaction(const BufferedTransaction& base)
      : KeyValueTransaction(), base_(base) {}
  BufferedTransaction& operator=(const BufferedTransaction&) = delete;

  std::optional<std::string> Get(std::string_view key) const override;
  void Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const override;
  void Put(std::string key, std::string value) override;
  void Delete(std::string key) override;

  const WriteSet& writes() const { return writes_; }

  // Moves every buffered write into `target` and leaves the buffer empty.
  void CommitTo(KeyValueTransaction& target);
  // As CommitTo, in constant time. `target` must be empty.
  void HandOverTo(BufferedTransaction& target);

  // Returns every buffered write and leaves the buffer empty.
  WriteSet TakeWrites();

 private:
  void Write(std::string key, std::optional<std::string> value);
  // Adds the written keys in [begin, end) to `ordered_keys_`.
  void OrderKeys(std::string_view begin, std::string_view end) const;

  const KeyValueReader& base_;
  WriteSet writes_;
  // Few key ranges are ever scanned, so keys are ordered on demand, by their first byte.
  mutable std::bitset<256> is_first_byte_ordered_;
  mutable std::set<std::string, std::less<>> ordered_keys_;
};

// A copyable store in a std::map, for tests and simulation. Writes take effect immediately; wrap
// it in a BufferedTransaction for rollback. Not thread-safe.
class MemoryKeyValueStore final : public KeyValueTransaction {
 public:
  using Entries = std::map<std::string, std::string, std::less<>>;

  std::optional<std::string> Get(std::string_view key) const override;
  void Scan(std::string_view begin, std::string_view end, ScanVisitor visitor) const override;
  void Put(std::string key, std::string value) override;
  void Delete(std::string key) override;

  const Entries& entries() const { return entries_; }

 private:
  Entries entries_;
};

}  // namespace stripeline
