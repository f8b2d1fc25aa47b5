#include "gateway/storage/bucket_counter.h"

#include <utility>

namespace stripeline::gateway {
namespace {

constexpr Duration kCountInterval = 1s;
// An upload to another group must not wait for a root that is down.
constexpr Duration kCountTimeout = 100ms;

}  // namespace

Task<bool> BucketCounter::HasManyBuckets(MetaClient& root) {
  if (has_many_buckets_) co_return true;
  const TimePoint now = Clock::now();
  TimePoint due_time = next_count_time_;
  if (now < due_time || !next_count_time_.compare_exchange_strong(due_time, now + kCountInterval)) {
    co_return false;
  }
  proto::ListBucketsRequest request;
  request.set_is_paged(true);
  const auto page = co_await root.Call(std::move(request), kCountTimeout);
  if (page.ok() &&
      (page->buckets_size() > kMaxUnsharedBucketCount || !page->next_page_token().empty())) {
    has_many_buckets_ = true;
  }
  co_return has_many_buckets_;
}

}  // namespace stripeline::gateway
