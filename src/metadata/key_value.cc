#include "metadata/key_value.h"

#include <utility>

#include "base/status.h"

namespace stripeline {
namespace {

bool IsBeforeEnd(std::string_view key, std::string_view end) { return end.empty() || key < end; }

uint8_t GetFirstByte(std::string_view key) {
  return key.empty() ? 0 : static_cast<uint8_t>(key[0]);
}

}  // namespace

void KeyValueReader::ScanPrefix(std::string_view prefix, ScanVisitor visitor) const {
  Scan(prefix, GetPrefixEnd(prefix), visitor);
}

std::string GetPrefixEnd(std::string_view prefix) {
  std::string end(prefix);
  while (!end.empty() && end.back() == '\xff') end.pop_back();
  if (!end.empty()) end.back() = static_cast<char>(static_cast<unsigned char>(end.back()) + 1);
  return end;
}

std::optional<std::string> BufferedTransaction::Get(std::string_view key) const {
  const auto write = writes_.find(ToAbsl(key));
  return write != writes_.end() ? write->second : base_.Get(key);
}

void BufferedTransaction::Scan(std::string_view begin, std::string_view end,
                               ScanVisitor visitor) const {
  OrderKeys(begin, end);
  auto next_write = ordered_keys_.lower_bound(begin);
  bool active = true;
  const auto visit_next_write = [&] {
    const auto& [key, value] = *writes_.find(*next_write++);
    if (value.has_value()) active = visitor(key, *value);
  };
  const auto visit_writes_before = [&](std::string_view limit) {
    while (active && next_write != ordered_keys_.end() && IsBeforeEnd(*next_write, limit)) {
      visit_next_write();
    }
  };
  base_.Scan(begin, end, [&](std::string_view key, std::string_view value) {
    if (!key.empty()) visit_writes_before(key);
    if (!active) return false;
    if (next_write != ordered_keys_.end() && *next_write == key) {
      visit_next_write();
    } else {
      active = visitor(key, value);
    }
    return active;
  });
  visit_writes_before(end);
}

void BufferedTransaction::OrderKeys(std::string_view begin, std::string_view end) const {
  decltype(is_first_byte_ordered_) is_missing;
  const int last_byte = end.empty() ? UINT8_MAX : GetFirstByte(end);
  for (int byte = GetFirstByte(begin); byte <= last_byte; ++byte) {
    is_missing[byte] = !is_first_byte_ordered_[byte];
  }
  if (is_missing.none()) return;
  is_first_byte_ordered_ |= is_missing;
  for (const auto& [key, value] : writes_) {
    if (is_missing[GetFirstByte(key)]) ordered_keys_.insert(key);
  }
}

void BufferedTransaction::Put(std::string key, std::string value) {
  Write(std::move(key), std::move(value));
}

void BufferedTransaction::Delete(std::string key) { Write(std::move(key), std::nullopt); }

void BufferedTransaction::Write(std::string key, std::optional<std::string> value) {
  if (is_first_byte_ordered_[GetFirstByte(key)]) ordered_keys_.insert(key);
  writes_.insert_or_assign(std::move(key), std::move(value));
}

void BufferedTransaction::CommitTo(KeyValueTransaction& target) {
  WriteSet writes = TakeWrites();
  for (auto next_write = writes.begin(); next_write != writes.end();) {
    auto write = writes.extract(next_write++);
    std::optional<std::string>& value = write.mapped();
    if (value.has_value()) {
      target.Put(std::move(write.key()), std::move(*value));
    } else {
      target.Delete(std::move(write.key()));
    }
  }
}

void BufferedTransaction::HandOverTo(BufferedTransaction& target) {
  STRIPELINE_CHECK(target.writes_.empty());
  std::swap(writes_, target.writes_);
  std::swap(is_first_byte_ordered_, target.is_first_byte_ordered_);
  std::swap(ordered_keys_, target.ordered_keys_);
  // The next batch is probably as large, and a rehash reads every key.
  writes_.reserve(target.writes_.size());
}

WriteSet BufferedTransaction::TakeWrites() {
  is_first_byte_ordered_.reset();
  ordered_keys_.clear();
  return std::exchange(writes_, {});
}

std::optional<std::string> MemoryKeyValueStore::Get(std::string_view key) const {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return std::nullopt;
  return entry->second;
}

void MemoryKeyValueStore::Scan(std::string_view begin, std::string_view end,
                               ScanVisitor visitor) const {
  for (auto entry = entries_.lower_bound(begin);
       entry != entries_.end() && IsBeforeEnd(entry->first, end); ++entry) {
    if (!visitor(entry->first, entry->second)) return;
  }
}

void MemoryKeyValueStore::Put(std::string key, std::string value) {
  entries_.insert_or_assign(std::move(key), std::move(value));
}

void MemoryKeyValueStore::Delete(std::string key) { entries_.erase(key); }

}  // namespace stripeline
