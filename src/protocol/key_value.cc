#include "protocol/key_value.h"

#include <utility>

namespace stripeline {
namespace {

bool IsBeforeEnd(std::string_view key, std::string_view end) { return end.empty() || key < end; }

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
  const auto write = writes_.find(key);
  return write != writes_.end() ? write->second : base_.Get(key);
}

void BufferedTransaction::Scan(std::string_view begin, std::string_view end,
                               ScanVisitor visitor) const {
  auto next_write = writes_.lower_bound(begin);
  bool active = true;
  const auto visit_next_write = [&] {
    const auto& [key, value] = *next_write++;
    if (value.has_value()) active = visitor(key, *value);
  };
  const auto visit_writes_before = [&](std::string_view limit) {
    while (active && next_write != writes_.end() && IsBeforeEnd(next_write->first, limit)) {
      visit_next_write();
    }
  };
  base_.Scan(begin, end, [&](std::string_view key, std::string_view value) {
    if (!key.empty()) visit_writes_before(key);
    if (!active) return false;
    if (next_write != writes_.end() && next_write->first == key) {
      visit_next_write();
    } else {
      active = visitor(key, value);
    }
    return active;
  });
  visit_writes_before(end);
}

void BufferedTransaction::Put(std::string key, std::string value) {
  writes_.insert_or_assign(std::move(key), std::move(value));
}

void BufferedTransaction::Delete(std::string key) {
  writes_.insert_or_assign(std::move(key), std::nullopt);
}

void BufferedTransaction::CommitTo(KeyValueTransaction& target) {
  while (!writes_.empty()) {
    auto write = writes_.extract(writes_.begin());
    std::optional<std::string>& value = write.mapped();
    if (value.has_value()) {
      target.Put(std::move(write.key()), std::move(*value));
    } else {
      target.Delete(std::move(write.key()));
    }
  }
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
