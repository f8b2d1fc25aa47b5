#include "metadata/bucket_rules.h"

#include <string>
#include <utility>

#include "metadata/bucket_settings.h"
#include "metadata/handlers.h"
#include "metadata/objects.h"
#include "metadata/recovery.h"

namespace stripeline::metadata {

BucketRules ReadBucketRules(const Reader& state, std::string_view bucket) {
  BucketRules rules;
  const auto record = state.Find<proto::BucketRecord>(MakeKey(Table::kBucket, bucket));
  if (!record) return rules;
  rules.is_open = record->closing_id().empty();
  if (auto lifecycle = FindBucketSetting<proto::LifecycleConfiguration>(*record)) {
    rules.lifecycle = *std::move(lifecycle);
  }
  if (const auto retention = FindBucketSetting<proto::RetentionSetting>(*record)) {
    rules.retention_ms = retention->retention_ms();
  }
  return rules;
}

bool IsLifecycleSuspended(const Reader& state, const proto::LifecycleConfiguration& lifecycle) {
  const auto membership = state.Find<proto::GroupMembership>(kMembershipKey);
  return lifecycle.recovery_number() !=
         (membership ? membership->position().recovery_number() : ReadRecoveryNumber(state));
}

void ConfirmLifecycle(const Reader& state, proto::BucketRecord& bucket,
                      const std::string& settings_id) {
  auto lifecycle = FindBucketSetting<proto::LifecycleConfiguration>(bucket);
  if (!lifecycle) return;
  lifecycle->set_recovery_number(ReadRecoveryNumber(state));
  SetBucketSetting(bucket, MakeSettingRequest(bucket.name(), *lifecycle), settings_id);
}

absl::StatusOr<proto::ObjectChangeResponse> ResumeLifecycle(
    Transaction& state, const proto::ResumeLifecycleRequest& request) {
  const std::string key = MakeKey(Table::kBucket, request.bucket());
  auto bucket = state.Find<proto::BucketRecord>(key);
  if (!bucket) return MakeChangeResponse(state, proto::OBJECT_NO_SUCH_BUCKET);
  ConfirmLifecycle(state, *bucket, state.request_id());
  state.Put(key, *bucket);
  return MakeChangeResponse(state, proto::OBJECT_OK);
}

}  // namespace stripeline::metadata
