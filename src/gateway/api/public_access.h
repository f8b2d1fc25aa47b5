#pragma once

// Decides what anonymous clients may read, and what may be made public.

#include "gateway/api/call.h"

namespace stripeline::gateway {

// For an unsigned GetObject or HeadObject, after Call::LoadBucket. Refuses it without a lookup if
// the object cannot be public. Otherwise sets `is_anonymous`, and a key that may only get.
Task<absl::Status> AuthorizeAnonymousRead(Call& call);

// The final decision on an anonymous call. A refusal does not show whether the key exists.
Task<absl::Status> CheckObjectIsPublic(Call& call, const proto::LookupObjectResponse& lookup);

// Call it before a write gives the target the canned ACL `acl`. Checks the key's permissions and
// the bucket's block, and marks the bucket of a public object.
Task<absl::Status> PrepareAcl(Call& call, std::string acl);

}  // namespace stripeline::gateway
