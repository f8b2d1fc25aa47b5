#include "metadata/bucket_settings.h"

#include <algorithm>
#include <utility>

#include "base/version.h"
#include "metadata/handlers.h"
#include "metadata/objects.h"
#include "metadata/policy.h"
#include "proto/public_access.pb.h"

namespace stripeline::metadata {

void SetBucketSetting(proto::BucketRecord& bucket, const proto::PutBucketSettingRequest& request,
                      const std::string& settings_id) {
  auto& settings = *bucket.mutable_settings();
  const auto previous = std::ranges::find(settings, request.name(), &proto::NamedValue::name);
  if (previous != settings.end()) settings.erase(previous);
  if (request.has_value()) {
    proto::NamedValue& setting = *settings.Add();
    setting.set_name(request.name());
    setting.set_value(request.value());
  }
  bucket.set_settings_id(settings_id);
}

absl::Status RequireUpgradedCluster(const Reader& state, std::string_view feature) {
  const uint32_t version = state.GetOrDefault<proto::ClusterRecord>(kClusterKey).format_version();
  if (version > kPreviousProtocolVersion) return absl::OkStatus();
  return absl::FailedPreconditionError(absl::StrCat(
      ToAbsl(feature), " need version ", kVersion, " in every process: cluster_version=", version));
}

absl::StatusOr<proto::ObjectChangeResponse> PutBucketSetting(
    Transaction& state, const proto::PutBucketSettingRequest& request) {
  RETURN_IF_ERROR(RequireUpgradedCluster(state, "bucket settings"));
  const std::string key = MakeKey(Table::kBucket, request.bucket());
  auto bucket = state.Find<proto::BucketRecord>(key);
  if (!bucket) return MakeChangeResponse(state, proto::OBJECT_NO_SUCH_BUCKET);
  SetBucketSetting(*bucket, request, state.request_id());
  if (request.name() == proto::LifecycleConfiguration::descriptor()->name()) {
    ConfirmLifecycle(state, *bucket, state.request_id());
  }
  // Public access can always be blocked.
  if (request.has_value() && request.name() != proto::PublicAccessBlock::descriptor()->name()) {
    RETURN_IF_ERROR(CheckCount("settings_bytes", bucket->ByteSizeLong(), kMaxBucketRecordBytes));
  }
  state.Put(key, *bucket);
  return MakeChangeResponse(state, proto::OBJECT_OK);
}

absl::StatusOr<proto::PollBucketsResponse> PollBuckets(const Reader& state,
                                                       const proto::PollBucketsRequest& request) {
  RETURN_IF_ERROR(CheckCount("buckets", request.buckets_size(), kMaxPolledBucketCount));
  if (IsPolicySuspended(state)) {
    return absl::FailedPreconditionError(
        "bucket settings are suspended after a recovery of the metadata, until the operator runs "
        "`stripeline metadata confirm`");
  }
  proto::PollBucketsResponse response;
  for (const proto::BucketRecord& known : request.buckets()) {
    auto bucket = state.Find<proto::BucketRecord>(MakeKey(Table::kBucket, known.name()));
    if (!bucket) continue;
    if (bucket->settings_id() == known.settings_id()) bucket->clear_settings();
    *response.add_buckets() = *std::move(bucket);
  }
  return response;
}

}  // namespace stripeline::metadata
