#pragma once

// The *policy* is the access keys and the share overrides. A recovery may have lost revocations and
// lowered shares, so it *suspends* the policy: no key is accepted and no stripe starts until the
// operator has repeated those changes and confirmed the result.
//
// The recovery of a group other than the root loses neither, but can bring back objects and ACLs
// that were withdrawn. It suspends only the *object ACLs*, in all groups, until that confirmation.

#include <cstdint>
#include <string>

#include "metadata/key_value.h"
#include "metadata/reader.h"
#include "proto/meta.pb.h"

namespace stripeline::metadata {

void SuspendPolicy(KeyValueTransaction& store);
void ResumePolicy(KeyValueTransaction& store);

bool IsPolicySuspended(const Reader& state);

// Does nothing unless a bucket has had an object with the ACL public-read.
void SuspendObjectAcls(KeyValueTransaction& store);
void SetObjectAclsSuspended(KeyValueTransaction& store, bool is_suspended);
bool AreObjectAclsSuspended(const Reader& state);

// Returns whether the operator has confirmed the policy after the cluster time `unix_ms`. The loss
// of entries that were written until then needs no further confirmation.
bool IsPolicyConfirmedAfter(const Reader& state, int64_t unix_ms);

// A gateway authenticates a request at its header, which may be days before its commit. So each
// transaction checks its signer again. An empty `signer_access_key` is never refused.
proto::ObjectOutcome CheckSigner(const Reader& state, const std::string& signer_access_key);

}  // namespace stripeline::metadata
