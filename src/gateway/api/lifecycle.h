#pragma once

#include <cstdint>

#include "gateway/api/call.h"

namespace stripeline::gateway {

// Sets `call.expiration` for the target, which the metadata has reported as `may_expire`. So only
// the requests to buckets with rules ever wait for the cache of buckets.
Task<void> DescribeExpiration(Call& call, uint64_t size, int64_t age_origin_unix_ms);

}  // namespace stripeline::gateway
