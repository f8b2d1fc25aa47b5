#include "tests/simulation/lifecycle_client.h"

#include "client/retained_objects.h"
#include "metadata/bucket_settings.h"
#include "tests/simulation/lifecycle_invariants.h"
#include "tests/simulation/meta_server.h"

namespace stripeline::simulation {
namespace {

constexpr uint32_t kMaxDays = 6;

Task<bool> ChangeRule(World& world, MetaGroups& meta, uint32_t days) {
  proto::LifecycleConfiguration lifecycle;
  lifecycle.set_day_ms(ToMilliseconds(kLifecycleDay));
  proto::LifecycleRule& rule = *lifecycle.add_rules();
  rule.set_is_enabled(days != LifecycleInvariants::kNoRule);
  rule.set_prefix(kExpiringPrefix);
  rule.mutable_expiration()->set_days(rule.is_enabled() ? days : 1);
  world.lifecycle_invariants->BeginRuleChange(days);
  if (!(co_await meta.Call(metadata::MakeSettingRequest(kLifecycleBucket, lifecycle))).ok()) {
    co_return false;
  }
  world.lifecycle_invariants->AcknowledgeRuleChange(days);
  co_return true;
}

Task<absl::Status> Undelete(World& world, MetaGroups& meta) {
  return UndeleteRetainedObjects(meta, {.bucket = kLifecycleBucket},
                                 /*replaces_current=*/world.timeline.DrawChance(0.5),
                                 [](const RetainedEntry&, RetainedResult) {});
}

}  // namespace

void CreateLifecycleBucket(World& world) {
  proto::CreateBucketRequest bucket;
  bucket.set_bucket(kLifecycleBucket);
  STRIPELINE_CHECK(world.root().RunRequest(bucket).ok());
  proto::RetentionSetting setting;
  setting.set_retention_ms(ToMilliseconds(kRetention));
  STRIPELINE_CHECK(
      world.root().RunRequest(metadata::MakeSettingRequest(kLifecycleBucket, setting)).ok());
}

Task<void> RunLifecycleClient(World& world, MetaGroups& meta) {
  while (world.timeline.now() < world.fault_end_time) {
    if (world.timeline.DrawChance(0.3)) {
      (co_await Undelete(world, meta)).IgnoreError();
    } else {
      const auto days = static_cast<uint32_t>(world.timeline.random().DrawIndex(kMaxDays + 1));
      co_await ChangeRule(world, meta, days == 0 ? LifecycleInvariants::kNoRule : days);
    }
    co_await Sleep(world.timeline.DrawDuration({}, 4s));
  }
  (co_await Undelete(world, meta)).IgnoreError();
  while (!co_await ChangeRule(world, meta, 1)) co_await Sleep(1s);
}

}  // namespace stripeline::simulation
