#pragma once

#include "gateway/api/polling_cache.h"
#include "metadata/public_access.h"

namespace stripeline::gateway {

// A bucket's record, with the settings that requests need already parsed.
struct CachedBucket {
  explicit CachedBucket(proto::BucketRecord bucket);

  proto::BucketRecord record;
  metadata::PublicAccess public_access;
  proto::CorsConfiguration cors;
  proto::LifecycleConfiguration lifecycle;
};

// A poll transfers and parses only the settings that have changed.
class BucketCache : public PollingCache<CachedBucket> {
 public:
  explicit BucketCache(SharedResources& shared);
};

}  // namespace stripeline::gateway
