#pragma once

// A *setting* of a bucket is a protobuf message that its BucketRecord holds in serialized form,
// under the message's name. So the metadata groups copy it with the bucket, and a transaction that
// only checks the bucket parses none.

#include <optional>
#include <string>
#include <string_view>

#include "metadata/reader.h"
#include "proto/buckets.pb.h"

namespace stripeline::metadata {

inline constexpr size_t kMaxBucketRecordBytes = 256 * kKiB;
// Their records fit in one response.
inline constexpr size_t kMaxPolledBucketCount = 32;

template <typename Setting>
std::optional<Setting> FindBucketSetting(const proto::BucketRecord& bucket) {
  for (const proto::NamedValue& setting : bucket.settings()) {
    if (setting.name() == Setting::descriptor()->name()) {
      return ParseRecord<Setting>(setting.value());
    }
  }
  return std::nullopt;
}

// Returns an empty message if the bucket lacks the setting.
template <typename Setting>
Setting GetBucketSetting(const proto::BucketRecord& bucket) {
  return FindBucketSetting<Setting>(bucket).value_or(Setting());
}

template <typename Setting>
proto::PutBucketSettingRequest MakeRemovalRequest(const std::string& bucket) {
  proto::PutBucketSettingRequest request;
  request.set_bucket(bucket);
  request.set_name(Setting::descriptor()->name());
  return request;
}

template <typename Setting>
proto::PutBucketSettingRequest MakeSettingRequest(const std::string& bucket,
                                                  const Setting& setting) {
  proto::PutBucketSettingRequest request = MakeRemovalRequest<Setting>(bucket);
  request.set_value(setting.SerializeAsString());
  return request;
}

// Applies `request` to `bucket`, which gets `settings_id`.
void SetBucketSetting(proto::BucketRecord& bucket, const proto::PutBucketSettingRequest& request,
                      const std::string& settings_id);

// Returns FailedPrecondition, naming `feature`, while a process of the previous version may run.
absl::Status RequireUpgradedCluster(const Reader& state, std::string_view feature);

}  // namespace stripeline::metadata
