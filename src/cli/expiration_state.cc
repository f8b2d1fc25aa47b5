#include "cli/expiration_state.h"

#include <absl/strings/str_format.h>

#include <algorithm>

#include "base/units.h"
#include "client/meta_listings.h"
#include "metadata/bucket_settings.h"
#include "metadata/expiration_clock.h"
#include "metadata/lifecycle_rules.h"
#include "metadata/recovery.h"

namespace stripeline {
namespace {

bool IsClockLate(std::chrono::milliseconds clock_lag) {
  return std::chrono::abs(clock_lag) > metadata::kExpirationClockTolerance;
}

bool UsesExpirationClock(const proto::BucketRecord& bucket) {
  const auto lifecycle = metadata::FindBucketSetting<proto::LifecycleConfiguration>(bucket);
  // A retention of zero may still have retained objects.
  return (lifecycle && HasRemovalRules(*lifecycle)) ||
         metadata::FindBucketSetting<proto::RetentionSetting>(bucket);
}

}  // namespace

std::vector<BucketLifecycle> ListLifecycles(const proto::ListBucketsResponse& listing,
                                            const proto::ClusterRecord& cluster) {
  const uint32_t recovery_number = GetRecoveryNumber(cluster);
  std::vector<BucketLifecycle> lifecycles;
  for (const proto::BucketRecord& bucket : listing.buckets()) {
    const auto lifecycle = metadata::FindBucketSetting<proto::LifecycleConfiguration>(bucket);
    if (!lifecycle) continue;
    lifecycles.push_back({.bucket = bucket.name(),
                          .lifecycle = *lifecycle,
                          .is_suspended = HasRemovalRules(*lifecycle) &&
                                          lifecycle->recovery_number() != recovery_number});
  }
  return lifecycles;
}

Task<absl::StatusOr<ExpirationSummary>> FetchExpirationSummary(MetaGroups& groups,
                                                               Duration timeout) {
  ExpirationSummary summary;
  const proto::GetExpirationStatusRequest request;
  for (const auto& status : co_await groups.CallAll(request, timeout)) {
    CO_RETURN_IF_ERROR(status.status());
    summary.backfilling_buckets.insert(status->backfilling_buckets().begin(),
                                       status->backfilling_buckets().end());
    const std::chrono::milliseconds lag(GetUnixMilliseconds() - status->clock_unix_ms());
    if (status->clock_unix_ms() != 0 &&
        std::chrono::abs(lag) > std::chrono::abs(summary.clock_lag)) {
      summary.clock_lag = lag;
    }
  }
  co_return summary;
}

std::string DescribeClockLag(std::chrono::milliseconds clock_lag) {
  if (!IsClockLate(clock_lag)) return "";
  return absl::StrFormat(
      "%s late, after an outage or a step of the clocks. If the time is right, run "
      "`stripeline lifecycle sync-clock`.",
      FormatDuration(std::chrono::abs(clock_lag)));
}

Task<absl::StatusOr<ExpirationDelays>> FetchExpirationDelays(MetaGroups& groups,
                                                             const proto::ClusterRecord& cluster,
                                                             Duration timeout) {
  CO_ASSIGN_OR_RETURN(const auto summary, co_await FetchExpirationSummary(groups, timeout));
  ExpirationDelays delays;
  if (!IsClockLate(summary.clock_lag) && GetRecoveryNumber(cluster) == 0) co_return delays;
  CO_ASSIGN_OR_RETURN(const auto listing, co_await FetchBuckets(groups.root()));
  if (IsClockLate(summary.clock_lag) &&
      std::ranges::any_of(listing.buckets(), UsesExpirationClock)) {
    delays.clock_lag = summary.clock_lag;
  }
  delays.suspended_bucket_count =
      std::ranges::count_if(ListLifecycles(listing, cluster), &BucketLifecycle::is_suspended);
  co_return delays;
}

std::vector<std::string> DescribeExpirationDelays(const ExpirationDelays& delays) {
  std::vector<std::string> lines;
  if (delays.suspended_bucket_count > 0) {
    lines.push_back(absl::StrFormat(
        "suspended in %d buckets by a recovery, until `stripeline lifecycle resume`",
        delays.suspended_bucket_count));
  }
  if (IsClockLate(delays.clock_lag)) lines.push_back(DescribeClockLag(delays.clock_lag));
  return lines;
}

}  // namespace stripeline
