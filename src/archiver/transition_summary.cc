#include "archiver/transition_summary.h"

#include <algorithm>

#include "client/meta_listings.h"
#include "metadata/bucket_settings.h"
#include "metadata/lifecycle_rules.h"

namespace stripeline {

Task<absl::StatusOr<TransitionSummary>> FetchTransitionSummary(MetaClient& root,
                                                               int64_t now_unix_ms) {
  CO_ASSIGN_OR_RETURN(const auto listing, co_await FetchBuckets(root));
  TransitionSummary summary{.bucket_count = listing.buckets_size()};
  for (const proto::BucketRecord& bucket : listing.buckets()) {
    const auto lifecycle = metadata::GetBucketSetting<proto::LifecycleConfiguration>(bucket);
    for (const proto::LifecycleRule& rule : lifecycle.rules()) {
      const int64_t cutoff_unix_ms = GetTransitionCutoff(lifecycle, rule, now_unix_ms);
      if (cutoff_unix_ms == 0) continue;
      summary.written_before_unix_ms = std::max(summary.written_before_unix_ms, cutoff_unix_ms);
      if (summary.day_ms == 0 || lifecycle.day_ms() < summary.day_ms) {
        summary.day_ms = lifecycle.day_ms();
      }
    }
  }
  co_return summary;
}

}  // namespace stripeline
