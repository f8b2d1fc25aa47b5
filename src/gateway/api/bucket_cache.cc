#include "gateway/api/bucket_cache.h"

#include <utility>

#include "metadata/bucket_settings.h"

namespace stripeline::gateway {
namespace {

constexpr size_t kBucketsPerQuery = 20;
static_assert(kBucketsPerQuery <= metadata::kMaxPolledBucketCount);

// The previous version has no settings, and no PollBuckets.
Task<absl::StatusOr<BucketCache::Values>> ListBucketsByName(MetaClient& meta,
                                                            BucketCache::Values buckets,
                                                            Duration timeout) {
  for (auto& [name, bucket] : buckets) {
    proto::ListBucketsRequest request;
    request.set_bucket(name);
    CO_ASSIGN_OR_RETURN(const auto found, co_await meta.Call(std::move(request), timeout));
    // Settings count only from PollBuckets, which checks the suspension.
    proto::BucketRecord record;
    record.set_name(name);
    bucket = found.buckets().empty() ? nullptr : std::make_shared<const CachedBucket>(record);
  }
  co_return buckets;
}

Task<absl::StatusOr<BucketCache::Values>> QueryBuckets(MetaClient& meta,
                                                       BucketCache::Values previous,
                                                       Duration timeout) {
  proto::PollBucketsRequest request;
  for (const auto& [name, bucket] : previous) {
    proto::BucketRecord& known = *request.add_buckets();
    known.set_name(name);
    if (bucket) known.set_settings_id(bucket->record.settings_id());
  }
  auto response = co_await meta.Call(std::move(request), timeout);
  if (absl::IsUnimplemented(response.status())) {
    co_return co_await ListBucketsByName(meta, std::move(previous), timeout);
  }
  CO_RETURN_IF_ERROR(response.status());
  BucketCache::Values values;
  for (proto::BucketRecord& record : *response->mutable_buckets()) {
    const BucketCache::Pointer& known = previous[record.name()];
    BucketCache::Pointer& value = values[record.name()];
    const bool is_unchanged = known && known->record.settings_id() == record.settings_id();
    value = is_unchanged ? known : std::make_shared<const CachedBucket>(std::move(record));
  }
  co_return values;
}

}  // namespace

CachedBucket::CachedBucket(proto::BucketRecord bucket)
    : record(std::move(bucket)),
      public_access(metadata::GetPublicAccess(record)),
      cors(metadata::GetBucketSetting<proto::CorsConfiguration>(record)),
      lifecycle(metadata::GetBucketSetting<proto::LifecycleConfiguration>(record)) {}

BucketCache::BucketCache(SharedResources& shared)
    : PollingCache(shared, QueryBuckets, kBucketsPerQuery) {}

}  // namespace stripeline::gateway
