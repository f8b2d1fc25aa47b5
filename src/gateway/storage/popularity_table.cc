#include "gateway/storage/popularity_table.h"

#include <absl/hash/hash.h>

#include <algorithm>
#include <utility>

#include "gateway/storage/transfer_window.h"

namespace stripeline::gateway {
namespace {

// Request counts halve at this interval.
constexpr Duration kDecayInterval = 4s;

}  // namespace

PopularityTable::Request::Request(PopularityTable& table, std::string_view bucket,
                                  std::string_view key, uint64_t offset, bool is_archived,
                                  TimePoint now)
    : table_(&table),
      object_hash_(absl::HashOf(bucket, key)),
      position_hash_(absl::HashOf(object_hash_, offset / kSliceBytes)) {
  const std::scoped_lock lock(table.mutex_);
  table.DecayCounts(now);
  const bool is_concurrent = ++table.concurrent_counts_[position_hash_] >= kPopularConcurrency;
  if (is_concurrent || is_archived || table.request_counts_.contains(object_hash_)) {
    int& count = table.request_counts_[object_hash_];
    count = std::max(count + 1, is_concurrent ? kPopularRequestCount : 0);
  }
}

PopularityTable::Request::Request(Request&& other) noexcept
    : table_(std::exchange(other.table_, nullptr)),
      object_hash_(other.object_hash_),
      position_hash_(other.position_hash_) {}

PopularityTable::Request::~Request() {
  if (table_ == nullptr) return;
  const std::scoped_lock lock(table_->mutex_);
  const auto entry = table_->concurrent_counts_.find(position_hash_);
  if (--entry->second == 0) table_->concurrent_counts_.erase(entry);
}

bool PopularityTable::Request::IsPopular() const {
  const std::scoped_lock lock(table_->mutex_);
  const auto entry = table_->request_counts_.find(object_hash_);
  return (entry != table_->request_counts_.end() && entry->second >= kPopularRequestCount) ||
         table_->concurrent_counts_.find(position_hash_)->second >= kPopularConcurrency;
}

void PopularityTable::DecayCounts(TimePoint now) {
  if (now < next_decay_time_) return;
  if (now >= next_decay_time_ + kDecayInterval) request_counts_.clear();
  for (auto& [unused, count] : request_counts_) count /= 2;
  absl::erase_if(request_counts_, [](const auto& entry) { return entry.second == 0; });
  next_decay_time_ = now + kDecayInterval;
}

}  // namespace stripeline::gateway
