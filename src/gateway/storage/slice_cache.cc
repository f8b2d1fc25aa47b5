#include "gateway/storage/slice_cache.h"

#include <algorithm>
#include <vector>

namespace stripeline::gateway {
namespace {

constexpr uint64_t kEntryOverheadBytes = 320;

}  // namespace

bool SliceCache::CanHold(uint64_t length) const {
  return length + kEntryOverheadBytes <= capacity_bytes_;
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
  if (!CanHold(bytes.size())) return;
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
