#include "gateway/api/packing_class.h"

#include <algorithm>
#include <limits>

#include "proto/lifecycle.pb.h"

namespace stripeline::gateway {
namespace {

constexpr int64_t kNoTransition = std::numeric_limits<int64_t>::max();

// Returns the fewest days of a rule for `key` or, without such a rule, the earliest date.
int64_t GetTransitionId(const proto::LifecycleConfiguration& lifecycle, std::string_view key) {
  int64_t id = kNoTransition;
  for (const proto::LifecycleRule& rule : lifecycle.rules()) {
    if (!rule.is_enabled() || !rule.has_transition() || !key.starts_with(rule.prefix())) continue;
    const proto::LifecycleRule::Trigger& trigger = rule.transition();
    id = std::min<int64_t>(id, trigger.has_days() ? trigger.days() : trigger.date_unix_ms());
  }
  return id;
}

}  // namespace

Task<PackingClass> ChoosePackingClass(Call& call, const proto::ObjectAttributes& attributes) {
  PackingClass packing_class{.is_infrequent_access = !attributes.storage_class().empty()};
  Backend& backend = call.backend;
  if (!backend.cluster().IsUpgraded() ||
      !co_await backend.bucket_counter().HasManyBuckets(backend.meta().root())) {
    // An upload to a bucket with rules leaves it in the cache; see DescribeExpiration.
    const BucketCache::Pointer bucket = call.buckets.Find(call.target.bucket);
    const int64_t id = bucket ? GetTransitionId(bucket->lifecycle, call.target.key) : kNoTransition;
    if (id != kNoTransition) packing_class.unshared_transition_id = id;
    co_return packing_class;
  }
  if (packing_class.is_infrequent_access) {
    packing_class.transition_id = 0;
  } else if ((co_await call.LoadBucket()).ok() && call.bucket != nullptr) {
    packing_class.transition_id = GetTransitionId(call.bucket->lifecycle, call.target.key);
  }
  co_return packing_class;
}

}  // namespace stripeline::gateway
