#include "gateway/storage/sharing_policy.h"

#include <cmath>

namespace stripeline::gateway {

bool SharingPolicy::RecordWrite(GroupId group, const std::string& bucket,
                                PackingClass packing_class, uint64_t byte_count,
                                uint64_t block_capacity, TimePoint now) {
  if (now - prune_time_ > kRateWindow) {
    prune_time_ = now;
    std::erase_if(rates_, [&](const auto& entry) { return now - entry.second.time > kRateWindow; });
  }
  Rate& rate = rates_[{group, bucket, packing_class}];
  rate.decayed_bytes *= std::exp(-ToSeconds(now - rate.time) / ToSeconds(kRateWindow));
  rate.time = now;
  // Each change to quiet leaves a short block, so the way back has a lower threshold.
  const auto capacity = static_cast<double>(block_capacity);
  rate.is_quiet = rate.decayed_bytes < (rate.is_quiet ? 2 * capacity : capacity / 2);
  rate.decayed_bytes += static_cast<double>(byte_count);
  return rate.is_quiet;
}

}  // namespace stripeline::gateway
