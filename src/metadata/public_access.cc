#include "metadata/public_access.h"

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

proto::PutBucketSettingRequest MakeFullBlockRequest(const std::string& bucket) {
  proto::PublicAccessBlock block;
  block.set_block_public_acls(true);
  block.set_ignore_public_acls(true);
  block.set_block_public_policy(true);
  block.set_restrict_public_buckets(true);
  return MakeSettingRequest(bucket, block);
}

}  // namespace stripeline::metadata
