#include "gateway/storage/slice_cache.h"

#include <algorithm>
#include <functional>
#include <vector>

namespace stripeline::gateway {
namespace {

constexpr uint64_t kEntryOverheadBytes = 320;
// Counts halve at this interval, so an object is popular from about one request a second.
constexpr Duration kDecayInterval = 4s;
constexpr int kPopularRequestCount = 8;

}  // namespace

bool SliceCache::CountRequest(std::string_view key, TimePoint now) {
  if (capacity_bytes_ == 0) return false;
  const size_t hash = std::hash<std::string_view>()(key);
  const std::scoped_lock lock(mutex_);
  if (now >= next_decay_time_) {
    if (now >= next_decay_time_ + kDecayInterval) request_counts_.clear();
    for (auto& [unused, count] : request_counts_) count /= 2;
    absl::erase_if(request_counts_, [](const auto& entry) { return entry.second == 0; });
    next_decay_time_ = now + kDecayInterval;
  }
  return ++request_counts_[hash] >= kPopularRequestCount;
}

std::optional<SliceCache::Entries::iterator> SliceCache::FindNextEntry(const std::string& block_id,
                                                                       uint64_t offset) {
  const auto position = positions_.upper_bound({block_id, offset});
  if (position == positions_.end() || position->first.first != block_id) return std::nullopt;
  return position->second;
}

std::optional<ByteBuffer> SliceCache::Find(const std::string& block_id, uint64_t offset,
                                           uint64_t length) {
  std::vector<Entry> parts;
  std::unique_lock lock(mutex_);
  for (uint64_t next = offset; next < offset + length; next = parts.back().key.second) {
    const auto entry = FindNextEntry(block_id, next);
    if (!entry || (*entry)->offset() > next) return std::nullopt;
    entries_.splice(entries_.end(), entries_, *entry);
    parts.push_back(**entry);
  }
  lock.unlock();
  if (parts.size() == 1) return parts[0].bytes.Slice(offset - parts[0].offset(), length);
  std::string bytes;
  bytes.reserve(length);
  for (const Entry& part : parts) {
    bytes.append(part.bytes.view(), offset + bytes.size() - part.offset(), length - bytes.size());
  }
  return bytes;
}

void SliceCache::Insert(const std::string& block_id, uint64_t offset, std::string_view bytes) {
  if (bytes.size() + kEntryOverheadBytes > capacity_bytes_) return;
  const uint64_t end = offset + bytes.size();
  const std::scoped_lock lock(mutex_);
  for (uint64_t next = offset; next < end;) {
    const auto entry = FindNextEntry(block_id, next);
    const uint64_t gap_end = entry ? std::min(end, (*entry)->offset()) : end;
    if (gap_end > next) {
      const Key key(block_id, gap_end);
      positions_[key] = entries_.emplace(entries_.end(), key,
                                         std::string(bytes.substr(next - offset, gap_end - next)));
      used_bytes_ += gap_end - next + kEntryOverheadBytes;
    }
    next = entry ? (*entry)->key.second : end;
  }
  while (used_bytes_ > capacity_bytes_) {
    used_bytes_ -= entries_.front().bytes.size() + kEntryOverheadBytes;
    positions_.erase(entries_.front().key);
    entries_.pop_front();
  }
}

}  // namespace stripeline::gateway
