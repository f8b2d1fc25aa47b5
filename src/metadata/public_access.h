#pragma once

#include <string>

#include "proto/buckets.pb.h"
#include "proto/public_access.pb.h"

namespace stripeline::metadata {

// What the settings of a bucket permit anonymous clients, after its block is applied.
struct PublicAccess {
  proto::PublicAccessBlock block;
  proto::BucketPolicy policy;
  bool has_public_acl = false;
  bool may_have_public_objects = false;
};

PublicAccess GetPublicAccess(const proto::BucketRecord& bucket);

// Returns the request that blocks every kind of public access to `bucket`.
proto::PutBucketSettingRequest MakeFullBlockRequest(const std::string& bucket);

}  // namespace stripeline::metadata
