#include "metadata/lifecycle_rules.h"

#include <algorithm>

namespace stripeline {
namespace {

using Trigger = proto::LifecycleRule::Trigger;

int64_t GetDueTime(const Trigger& trigger, int64_t day_ms, int64_t age_origin_unix_ms) {
  if (trigger.has_date_unix_ms()) return std::max(trigger.date_unix_ms(), age_origin_unix_ms);
  return (((age_origin_unix_ms + day_ms - 1) / day_ms) + trigger.days()) * day_ms;
}

// `get_trigger` returns nullptr for a rule that does not apply.
template <typename TriggerGetter>
std::optional<DueRule> FindFirstDueRule(const proto::LifecycleConfiguration& lifecycle,
                                        std::string_view key, int64_t age_origin_unix_ms,
                                        TriggerGetter get_trigger) {
  std::optional<DueRule> first;
  for (const proto::LifecycleRule& rule : lifecycle.rules()) {
    const Trigger* trigger = get_trigger(rule);
    if (trigger == nullptr || !rule.is_enabled() || !key.starts_with(rule.prefix())) continue;
    const int64_t due_unix_ms = GetDueTime(*trigger, lifecycle.day_ms(), age_origin_unix_ms);
    if (!first || due_unix_ms < first->due_unix_ms) first = DueRule{due_unix_ms, &rule};
  }
  return first;
}

}  // namespace

int64_t GetAgeOrigin(const proto::ObjectRecord& object) {
  return std::max(object.modified_at_unix_ms(), object.age_origin_unix_ms());
}

int64_t GetAgeOrigin(const proto::UploadRecord& upload) {
  return std::max(upload.created_at_unix_ms(), upload.age_origin_unix_ms());
}

std::optional<DueRule> FindExpiration(const proto::LifecycleConfiguration& lifecycle,
                                      std::string_view key, uint64_t size,
                                      int64_t age_origin_unix_ms) {
  return FindFirstDueRule(lifecycle, key, age_origin_unix_ms, [&](const auto& rule) {
    const bool applies = rule.has_expiration() &&
                         (!rule.has_size_greater_than() || size > rule.size_greater_than()) &&
                         (!rule.has_size_less_than() || size < rule.size_less_than());
    return applies ? &rule.expiration() : nullptr;
  });
}

std::optional<DueRule> FindUploadAbort(const proto::LifecycleConfiguration& lifecycle,
                                       std::string_view key, int64_t age_origin_unix_ms) {
  return FindFirstDueRule(lifecycle, key, age_origin_unix_ms, [](const auto& rule) {
    return rule.has_upload_abort() ? &rule.upload_abort() : nullptr;
  });
}

int64_t GetTransitionCutoff(const proto::LifecycleConfiguration& lifecycle,
                            const proto::LifecycleRule& rule, int64_t now_unix_ms) {
  if (!rule.is_enabled() || !rule.has_transition()) return 0;
  if (rule.transition().has_date_unix_ms()) {
    return rule.transition().date_unix_ms() <= now_unix_ms ? now_unix_ms : 0;
  }
  return std::max<int64_t>(0, now_unix_ms - (rule.transition().days() * lifecycle.day_ms()));
}

bool HasRemovalRules(const proto::LifecycleConfiguration& lifecycle) {
  return std::ranges::any_of(lifecycle.rules(), [](const proto::LifecycleRule& rule) {
    return rule.is_enabled() && (rule.has_expiration() || rule.has_upload_abort());
  });
}

}  // namespace stripeline
