#pragma once

// Revocations of keys and share overrides must outlast a recovery. Each such change adds a signed
// *policy record*. The nodes store copies, and return those that the metadata lacks.

#include <string>

#include "metadata/transaction.h"

namespace stripeline::metadata {

inline constexpr int kPolicyPageSize = 100;

// Metadata without a secret predates it, and accepts any record. So that it can take back the
// records of the lost entries, it gets no secret while deletes are frozen.
void CreatePolicySecret(KeyValueTransaction& store);

using ShareOverrideList = google::protobuf::RepeatedPtrField<proto::ShareOverride>;

// Returns InvalidArgument for a share outside (0, 1].
absl::Status CheckShareOverrides(const ShareOverrideList& overrides);

// Sets the time and signature of `record` and stores it. The caller applies the change.
void AddPolicyRecord(Transaction& state, proto::PolicyRecord record);

// After a recovery, no access key is valid until the running nodes have had time to return their
// records. CheckPolicyIsCurrent returns Unavailable from BeginPolicyRecovery until then.
void BeginPolicyRecovery(KeyValueTransaction& store);
void AdvancePolicyRecovery(Transaction& state);
absl::Status CheckPolicyIsCurrent(const Reader& state);

}  // namespace stripeline::metadata
