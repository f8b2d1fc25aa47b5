#pragma once

// Checks and steps shared by the commits of archival and repair attempts.

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>

#include "metadata/transaction.h"

namespace stripeline::metadata {

inline constexpr size_t kMaxAttemptsPerBatch = 1000;

// Ends an attempt. `publish` must change nothing if it returns an error: the attempt is then
// aborted with that cause. It is not called for an attempt that has already ended.
absl::StatusOr<proto::AttemptResult> CommitAttempt(
    Transaction& state, uint64_t epoch, const std::string& attempt_id,
    absl::FunctionRef<absl::Status(proto::AttemptResult&)> publish);

// Returns the block if it still has `version`. Otherwise adds it to the result's stale blocks.
std::optional<proto::BlockRecord> FindUnchangedBlock(const Reader& state,
                                                     const std::string& block_id, uint64_t version,
                                                     proto::AttemptResult& result);
absl::Status MakeStaleBlocksError(const proto::AttemptResult& result);

// Checks the report with CheckCopyHolder, and that its node is reconciled.
absl::Status CheckReportingNode(Transaction& state, const proto::VerifiedCopy& copy);

// Checks the reported length, CRC32C and fingerprint against those recorded for `block`.
absl::Status CheckContents(const proto::BlockRecord& block, const proto::VerifiedCopy& copy);

absl::Status CheckRackLimit(uint32_t max_pieces_per_rack);

// Checks that the live copies of `pieces` are on distinct nodes and within the rack limit.
absl::Status CheckStripeSpread(Transaction& state, std::span<const proto::BlockRecord> pieces,
                               uint32_t max_pieces_per_rack);

// Tombstones the spares among a stripe's 14 `pieces` if every piece is fully protected and deletes
// are not frozen. Returns true if no spare is left.
bool TombstoneSpares(Transaction& state, std::span<const proto::BlockRecord> pieces);

}  // namespace stripeline::metadata
