#pragma once

// Decides what anonymous clients may read, and what may be made public.

#include "gateway/api/call.h"

namespace stripeline::gateway {

// For an unsigned GetObject or HeadObject, after Call::LoadBucket. Gives `call` a key that may only
// get. If the bucket's policy does not cover the object, it sets `needs_public_object`.
Task<absl::Status> AuthorizeAnonymousRead(Call& call);

// For a call with `needs_public_object`. A refusal does not show whether the key exists.
Task<absl::Status> CheckObjectIsPublic(Call& call, const proto::LookupObjectResponse& lookup);

// Call it before a write gives the target the canned ACL `acl`. Checks the key's permissions and
// the bucket's block, and marks the bucket of a public object.
Task<absl::Status> PrepareAcl(Call& call, std::string acl);

}  // namespace stripeline::gateway
