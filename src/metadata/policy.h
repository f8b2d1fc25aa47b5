#pragma once

// Revocations of keys and share overrides must outlast a recovery. Each such change adds a signed
// *policy record*. The nodes store copies, and return those that the metadata lacks.

#include <string>

#include "metadata/transaction.h"

namespace stripeline::metadata {

inline constexpr int kPolicyPageSize = 100;

// NodeLoad.stored_policy_unix_ms of a node that has not read its records yet.
inline constexpr int64_t kPolicyNotLoaded = -1;
// The same of a node that may lack records, as one that was told that it is drained.
inline constexpr int64_t kFormerPolicyHolder = -2;
// The same of a node that has just started with only new disks.
inline constexpr int64_t kEmptyPolicyHolder = -3;

// A backup may predate the secret, or have another one than the lost entries. A record whose
// signature does not match is recovered only if a majority of the nodes returns it.
void CreatePolicySecret(KeyValueTransaction& store);

// Returns whether `node` counts toward the quorums.
bool IsPolicyHolder(const proto::NodeRecord& node);

// Returns how many of `holder_count` nodes must store a record for a recovery to wait for it.
int GetPolicyWriteQuorum(int holder_count);

using ShareOverrideList = google::protobuf::RepeatedPtrField<proto::ShareOverride>;

// Returns InvalidArgument for a share outside (0, 1].
absl::Status CheckShareOverrides(const ShareOverrideList& overrides);

// Sets the time and signature of `record` and stores it. The caller applies the change.
void AddPolicyRecord(Transaction& state, proto::PolicyRecord record);

// Returns whether the nodes may still hold records that the metadata lacks.
bool IsPolicyRecovering(const Reader& state);

// After a recovery, no access key is valid and no share changes until a node of every write quorum
// has returned its records. CheckPolicyIsCurrent returns Unavailable from BeginPolicyRecovery until
// then.
void BeginPolicyRecovery(KeyValueTransaction& store);
void AdvancePolicyRecovery(Transaction& state);
absl::Status CheckPolicyIsCurrent(const Reader& state);

}  // namespace stripeline::metadata
