#pragma once

#include <string>

#include "base/clock.h"
#include "proto/buckets.pb.h"
#include "proto/public_access.pb.h"

namespace stripeline::metadata {

// A gateway never uses an access key or a bucket's settings that it requested longer ago.
inline constexpr Duration kMaxCachedGrantAge = 3s;

// What the settings of a bucket permit anonymous clients, after its block is applied.
struct PublicAccess {
  proto::PublicAccessBlock block;
  proto::BucketPolicy policy;
  bool has_public_acl = false;
  bool may_have_public_objects = false;
};

PublicAccess GetPublicAccess(const proto::BucketRecord& bucket);

// Returns whether an anonymous read that `before` permits may be refused under `after`.
bool IsWithdrawal(const PublicAccess& before, const PublicAccess& after);

// Returns the request that blocks every kind of public access to `bucket`.
proto::PutBucketSettingRequest MakeFullBlockRequest(const std::string& bucket);

}  // namespace stripeline::metadata
