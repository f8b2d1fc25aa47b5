#pragma once

#include <cmath>
#include <cstdint>
#include <map>

#include "base/clock.h"

namespace stripeline::gateway {

// Tells for each key whether it is *busy*: whether its bytes, which decay over `window`, have
// exceeded twice a threshold and not fallen under half of it since.
template <typename Key>
class WriteRateTable {
 public:
  explicit WriteRateTable(Duration window) : window_(window) {}

  // Returns whether `key` was busy before this write.
  bool RecordWrite(const Key& key, uint64_t byte_count, uint64_t threshold_bytes, TimePoint now) {
    if (now - prune_time_ > window_) {
      prune_time_ = now;
      std::erase_if(rates_, [&](const auto& entry) { return now - entry.second.time > window_; });
    }
    Rate& rate = rates_[key];
    rate.decayed_bytes *= std::exp(-ToSeconds(now - rate.time) / ToSeconds(window_));
    rate.time = now;
    const auto threshold = static_cast<double>(threshold_bytes);
    rate.is_busy = rate.decayed_bytes >= (rate.is_busy ? threshold / 2 : 2 * threshold);
    rate.decayed_bytes += static_cast<double>(byte_count);
    return rate.is_busy;
  }

  size_t key_count() const { return rates_.size(); }

 private:
  struct Rate {
    double decayed_bytes = 0;
    TimePoint time;
    bool is_busy = false;
  };

  const Duration window_;
  std::map<Key, Rate> rates_;
  TimePoint prune_time_;
};

}  // namespace stripeline::gateway
