#include "gateway/storage/location_cache.h"

#include <functional>
#include <utility>

#include "placement/random.h"

namespace stripeline::gateway {

size_t LocationCache::HashName(std::string_view bucket, std::string_view key) {
  const std::hash<std::string_view> hash;
  return MixBits(hash(bucket)) ^ hash(key);
}

std::optional<LocationHint> LocationCache::FindHint(size_t name_hash, TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  const auto found = entries_.find(name_hash % kMaxHintCount);
  if (found == entries_.end() || found->second.name_hash != name_hash ||
      now - found->second.lookup_time > kMaxHintAge) {
    return std::nullopt;
  }
  return found->second.hint;
}

void LocationCache::SetHint(size_t name_hash, LocationHint hint, TimePoint now) {
  const std::scoped_lock lock(mutex_);
  entries_[name_hash % kMaxHintCount] = {
      .name_hash = name_hash, .lookup_time = now, .hint = std::move(hint)};
}

void LocationCache::EraseHint(size_t name_hash) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(name_hash % kMaxHintCount);
}

}  // namespace stripeline::gateway
