#include "gateway/storage/slice_cache.h"

namespace stripeline::gateway {
namespace {

constexpr uint64_t kEntryOverheadBytes = 320;

}  // namespace

std::shared_ptr<const std::string> SliceCache::Find(const Key& key) {
  const std::scoped_lock lock(mutex_);
  const auto position = positions_.find(key);
  if (position == positions_.end()) return nullptr;
  entries_.splice(entries_.end(), entries_, position->second);
  return position->second->second;
}

void SliceCache::Insert(const Key& key, const std::string& bytes) {
  if (bytes.size() + kEntryOverheadBytes > capacity_bytes_) return;
  auto copy = std::make_shared<const std::string>(bytes);
  const std::scoped_lock lock(mutex_);
  if (positions_.contains(key)) return;
  positions_[key] = entries_.emplace(entries_.end(), key, std::move(copy));
  used_bytes_ += bytes.size() + kEntryOverheadBytes;
  while (used_bytes_ > capacity_bytes_) {
    used_bytes_ -= entries_.front().second->size() + kEntryOverheadBytes;
    positions_.erase(entries_.front().first);
    entries_.pop_front();
  }
}

}  // namespace stripeline::gateway
