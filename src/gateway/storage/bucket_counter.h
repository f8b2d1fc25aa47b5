#pragma once

#include <atomic>

#include "client/meta_client.h"

namespace stripeline::gateway {

// Tells whether the cluster has so many buckets that the quiet ones should share blocks. Once it
// has, that stays so until the gateway restarts. Thread-safe.
class BucketCounter {
 public:
  static constexpr int kMaxUnsharedBucketCount = 32;

  // At most one call a second asks `root`, which belongs to the caller's loop.
  Task<bool> HasManyBuckets(MetaClient& root);

 private:
  std::atomic<bool> has_many_buckets_ = false;
  std::atomic<TimePoint> next_count_time_;
};

}  // namespace stripeline::gateway
