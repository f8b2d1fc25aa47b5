#include "metadata/public_access.h"

#include <absl/algorithm/container.h>

#include "metadata/bucket_settings.h"

namespace stripeline::metadata {

PublicAccess GetPublicAccess(const proto::BucketRecord& bucket) {
  PublicAccess access{.block = GetBucketSetting<proto::PublicAccessBlock>(bucket)};
  if (!access.block.restrict_public_buckets()) {
    access.policy = GetBucketSetting<proto::BucketPolicy>(bucket);
  }
  if (!access.block.ignore_public_acls()) {
    access.has_public_acl = FindBucketSetting<proto::PublicBucketAcl>(bucket).has_value();
    access.may_have_public_objects =
        FindBucketSetting<proto::PublicObjectMarker>(bucket).has_value();
  }
  return access;
}

bool IsWithdrawal(const PublicAccess& before, const PublicAccess& after) {
  const auto is_kept = [&](const std::string& pattern) {
    return absl::c_linear_search(after.policy.key_patterns(), pattern);
  };
  return (before.may_have_public_objects && !after.may_have_public_objects) ||
         !absl::c_all_of(before.policy.key_patterns(), is_kept);
}

proto::PutBucketSettingRequest MakeFullBlockRequest(const std::string& bucket) {
  proto::PublicAccessBlock block;
  block.set_block_public_acls(true);
  block.set_ignore_public_acls(true);
  block.set_block_public_policy(true);
  block.set_restrict_public_buckets(true);
  return MakeSettingRequest(bucket, block);
}

}  // namespace stripeline::metadata
