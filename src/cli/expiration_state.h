#pragma once

// What `status` and `lifecycle status` report about expiration.

#include <chrono>
#include <set>
#include <string>
#include <vector>

#include "client/meta_groups.h"

namespace stripeline {

struct BucketLifecycle {
  std::string bucket;
  proto::LifecycleConfiguration lifecycle;
  bool is_suspended = false;
};

std::vector<BucketLifecycle> ListLifecycles(const proto::ListBucketsResponse& listing,
                                            const proto::ClusterRecord& cluster);

struct ExpirationSummary {
  // The largest difference between cluster time and a group's expiration clock.
  std::chrono::milliseconds clock_lag{};
  std::set<std::string> backfilling_buckets;
};

Task<absl::StatusOr<ExpirationSummary>> FetchExpirationSummary(MetaGroups& groups,
                                                               Duration timeout);

// Returns an empty string if `clock_lag` is too small to delay expiration.
std::string DescribeClockLag(std::chrono::milliseconds clock_lag);

// What keeps due objects from being removed.
struct ExpirationDelays {
  std::chrono::milliseconds clock_lag{};  // Zero unless a bucket has a removal rule or a retention.
  size_t suspended_bucket_count = 0;
};

// Lists the buckets only after a recovery or if a clock lags. `cluster` must outlive the call.
Task<absl::StatusOr<ExpirationDelays>> FetchExpirationDelays(MetaGroups& groups,
                                                             const proto::ClusterRecord& cluster,
                                                             Duration timeout);

// Returns one line for each delay.
std::vector<std::string> DescribeExpirationDelays(const ExpirationDelays& delays);

}  // namespace stripeline
