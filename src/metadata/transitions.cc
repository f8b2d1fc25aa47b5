#include "metadata/transitions.h"

#include <vector>

#include "metadata/bucket_rules.h"
#include "metadata/bucket_summary.h"
#include "metadata/lifecycle_rules.h"

namespace stripeline::metadata {
namespace {

// Bounds a response. A block that may match so many rules is taken to match one.
constexpr size_t kMaxDuePrefixBytes = 2 * kKiB;

}  // namespace

void TransitionMatcher::Match(const proto::BlockRecord& block, const proto::UnarchivedRecord& entry,
                              proto::ColdBlock& cold) {
  const std::vector<std::string_view> buckets = ListBlockBuckets(block, entry);
  // Only a block that has been archived before names no bucket.
  bool is_due = buckets.empty();
  for (const std::string_view bucket : buckets) {
    const proto::LifecycleConfiguration& lifecycle = GetLifecycle(bucket);
    for (const proto::LifecycleRule& rule : lifecycle.rules()) {
      if (is_due) break;
      if (block.written_at_unix_ms() > GetTransitionCutoff(lifecycle, rule, now_unix_ms_)) continue;
      const PrefixMatch match = MatchBlock(block, entry, bucket, rule.prefix());
      if (match == PrefixMatch::kUnknown) {
        cold.add_due_prefixes(std::string(bucket).append(kSeparator).append(rule.prefix()));
      }
      is_due = match == PrefixMatch::kSomeKey || cold.ByteSizeLong() > kMaxDuePrefixBytes;
    }
  }
  cold.set_is_transition_due(is_due);
  if (is_due) cold.clear_due_prefixes();
}

const proto::LifecycleConfiguration& TransitionMatcher::GetLifecycle(std::string_view bucket) {
  const auto entry = lifecycles_.find(bucket);
  if (entry != lifecycles_.end()) return entry->second;
  return lifecycles_.emplace(bucket, ReadBucketRules(state_, bucket).lifecycle).first->second;
}

}  // namespace stripeline::metadata
