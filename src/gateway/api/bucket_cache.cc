#include "gateway/api/bucket_cache.h"

#include <utility>

#include "base/version.h"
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

Task<absl::StatusOr<BucketCache::Values>> PollBuckets(MetaClient& meta,
                                                      BucketCache::Values previous,
                                                      Duration timeout) {
  proto::PollBucketsRequest request;
  for (const auto& [name, bucket] : previous) {
    proto::BucketRecord& known = *request.add_buckets();
    known.set_name(name);
    if (bucket) known.set_settings_id(bucket->record.settings_id());
  }
  CO_ASSIGN_OR_RETURN(auto response, co_await meta.Call(std::move(request), timeout));
  BucketCache::Values values;
  for (proto::BucketRecord& record : *response.mutable_buckets()) {
    const BucketCache::Pointer& known = previous[record.name()];
    BucketCache::Pointer& value = values[record.name()];
    const bool is_unchanged = known && known->record.settings_id() == record.settings_id();
    value = is_unchanged ? known : std::make_shared<const CachedBucket>(std::move(record));
  }
  co_return values;
}

Task<absl::StatusOr<BucketCache::Values>> QueryBuckets(const ClusterViewWatcher* cluster,
                                                       MetaClient& meta,
                                                       BucketCache::Values previous,
                                                       Duration timeout) {
  const bool is_upgraded = cluster->view().cluster().format_version() > kPreviousProtocolVersion;
  return (is_upgraded ? PollBuckets : ListBucketsByName)(meta, std::move(previous), timeout);
}

}  // namespace

CachedBucket::CachedBucket(proto::BucketRecord bucket)
    : record(std::move(bucket)),
      public_access(metadata::GetPublicAccess(record)),
      cors(metadata::GetBucketSetting<proto::CorsConfiguration>(record)),
      lifecycle(metadata::GetBucketSetting<proto::LifecycleConfiguration>(record)) {}

BucketCache::BucketCache(SharedResources& shared)
    : PollingCache(shared, std::bind_front(QueryBuckets, &shared.cluster.watcher()),
                   kBucketsPerQuery) {}

}  // namespace stripeline::gateway
