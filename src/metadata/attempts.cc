#include "metadata/attempts.h"

#include <algorithm>
#include <map>
#include <set>

#include "coding/reed_solomon.h"
#include "metadata/block_copies.h"
#include "metadata/copy_holder.h"
#include "metadata/deletion_rule.h"
#include "metadata/handlers.h"
#include "metadata/operations.h"
#include "metadata/pins.h"

namespace stripeline::metadata {
namespace {

absl::StatusOr<proto::OperationRecord> LoadAttempt(const Reader& state, uint64_t epoch,
                                                   const std::string& attempt_id) {
  ASSIGN_OR_RETURN(proto::OperationRecord attempt, LoadOperation(state, attempt_id));
  if (attempt.state() == proto::OPERATION_STATE_UNSPECIFIED) attempt.set_archiver_epoch(epoch);
  // The stripe outlives the record of its attempt.
  if (attempt.state() == proto::OPERATION_STATE_UNSPECIFIED && state.FindStripe(attempt_id)) {
    attempt.set_state(proto::OPERATION_COMMITTED);
  }
  return attempt;
}

absl::Status CheckAttemptEpoch(const proto::OperationRecord& attempt, uint64_t epoch) {
  if (attempt.archiver_epoch() == epoch) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("the attempt was opened in epoch=", attempt.archiver_epoch(), ", not ", epoch));
}

absl::Status OpenAttempt(Transaction& state, proto::OperationRecord& attempt,
                         const proto::OpenAttemptsRequest::Attempt& request,
                         proto::AttemptResult& result) {
  RETURN_IF_ERROR(CheckCount("input_block_ids", request.input_block_ids_size(), kDataPieceCount));
  for (const std::string& copy_id : request.reserved_copy_ids()) {
    RETURN_IF_ERROR(ReserveCopy(state, attempt, copy_id));
  }
  for (const proto::CopyLocation& copy : request.copies()) {
    RETURN_IF_ERROR(ListCopy(state, attempt, copy.node_id(), copy.copy_id()));
  }
  if (const absl::Status status = PinBlocks(state, attempt, request.input_block_ids());
      status.ok()) {
    StoreOpenOperation(state, attempt);
  } else {
    result.set_cause(std::string(status.message()));
    FinishOperation(state, attempt, proto::OPERATION_ABORTED);
  }
  return absl::OkStatus();
}

void SetResult(Transaction& state, const proto::OperationRecord& attempt,
               proto::AttemptResult& result) {
  result.set_state(attempt.state());
  TakeTombstones(state, *result.mutable_tombstones());
}

}  // namespace

absl::StatusOr<proto::AttemptResults> OpenAttempts(Transaction& state,
                                                   const proto::OpenAttemptsRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  RETURN_IF_ERROR(CheckCount("attempts", request.attempts_size(), kMaxAttemptsPerBatch));
  proto::AttemptResults response;
  for (const auto& entry : request.attempts()) {
    ASSIGN_OR_RETURN(auto attempt, LoadAttempt(state, request.epoch(), entry.attempt_id()));
    proto::AttemptResult& result = *response.add_results();
    if (!IsFinished(attempt)) {
      RETURN_IF_ERROR(CheckAttemptEpoch(attempt, request.epoch()));
      RETURN_IF_ERROR(OpenAttempt(state, attempt, entry, result));
    } else if (attempt.state() == proto::OPERATION_ABORTED) {
      for (const proto::CopyLocation& copy : entry.copies()) {
        RETURN_IF_ERROR(CheckId("copy_id", copy.copy_id()));
        DiscardOperationCopy(state, attempt, std::nullopt, copy.copy_id(), /*is_orphaned=*/false);
        RETURN_IF_ERROR(ResolveUnknownFile(state, copy.node_id(), copy.copy_id()));
      }
    }
    SetResult(state, attempt, result);
  }
  return response;
}

absl::StatusOr<proto::AttemptResults> AbortAttempts(Transaction& state,
                                                    const proto::AbortAttemptsRequest& request) {
  RETURN_IF_ERROR(CheckCount("attempt_ids", request.attempt_ids_size(), kMaxAttemptsPerBatch));
  proto::AttemptResults response;
  for (const std::string& attempt_id : request.attempt_ids()) {
    ASSIGN_OR_RETURN(auto attempt, LoadAttempt(state, /*epoch=*/0, attempt_id));
    FinishOperation(state, attempt, proto::OPERATION_ABORTED);
    SetResult(state, attempt, *response.add_results());
  }
  return response;
}

absl::StatusOr<proto::AttemptResult> CommitAttempt(
    Transaction& state, uint64_t epoch, const std::string& attempt_id,
    absl::FunctionRef<absl::Status(proto::AttemptResult&)> publish) {
  ASSIGN_OR_RETURN(proto::OperationRecord attempt, LoadAttempt(state, epoch, attempt_id));
  proto::AttemptResult result;
  if (!IsFinished(attempt)) {
    absl::Status status = CheckAttemptEpoch(attempt, epoch);
    if (status.ok()) status = publish(result);
    result.set_cause(std::string(status.message()));
    FinishOperation(state, attempt,
                    status.ok() ? proto::OPERATION_COMMITTED : proto::OPERATION_ABORTED);
  } else if (attempt.state() == proto::OPERATION_ABORTED) {
    result.set_cause("the attempt had already been aborted");
  }
  SetResult(state, attempt, result);
  return result;
}

std::optional<proto::BlockRecord> FindUnchangedBlock(const Reader& state,
                                                     const std::string& block_id, uint64_t version,
                                                     proto::AttemptResult& result) {
  std::optional<proto::BlockRecord> block = state.FindBlock(block_id);
  if (block && block->version() == version) return block;
  result.add_stale_block_ids(block_id);
  return std::nullopt;
}

absl::Status MakeStaleBlocksError(const proto::AttemptResult& result) {
  return absl::FailedPreconditionError(absl::StrCat(
      "block_id=", EncodeHex(result.stale_block_ids(0)), " changed or was deleted after planning"));
}

absl::Status CheckReportingNode(Transaction& state, const proto::VerifiedCopy& copy) {
  ASSIGN_OR_RETURN(const proto::NodeRecord* node, state.GetCachedNode(copy.node_id()));
  RETURN_IF_ERROR(state.ConfirmNodeError(CheckCopyHolder(*node, GetCopyHolder(copy))));
  if (node->reconciled()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      absl::StrCat("node ", node->declaration().name(), " restarted and has not reconciled"));
}

absl::Status CheckContents(const proto::BlockRecord& block, const proto::VerifiedCopy& copy) {
  if (copy.block_id() == block.block_id() && copy.length() == block.length() &&
      copy.crc32c() == block.crc32c() && copy.fingerprint() == block.fingerprint()) {
    return absl::OkStatus();
  }
  return absl::DataLossError(absl::StrFormat(
      "copy_id=%s does not match block_id=%s: length=%d expected_length=%d crc32c=%#010x "
      "expected_crc32c=%#010x fingerprint_matches=%d",
      EncodeHex(copy.copy_id()), EncodeHex(block.block_id()), copy.length(), block.length(),
      copy.crc32c(), block.crc32c(), copy.fingerprint() == block.fingerprint()));
}

absl::Status CheckRackLimit(uint32_t max_pieces_per_rack) {
  if (max_pieces_per_rack >= 1 && max_pieces_per_rack <= kParityPieceCount) return absl::OkStatus();
  return absl::InvalidArgumentError(absl::StrCat("max_pieces_per_rack=", max_pieces_per_rack,
                                                 " is not in 1..", kParityPieceCount));
}

absl::Status CheckStripeSpread(Transaction& state, std::span<const proto::BlockRecord> pieces,
                               uint32_t max_pieces_per_rack) {
  std::set<NodeId> node_ids;
  std::map<RackId, uint32_t> piece_counts;
  for (const proto::BlockRecord& piece : pieces) {
    for (const proto::BlockCopy& copy : piece.copies()) {
      if (copy.state() != proto::COPY_LIVE) continue;
      ASSIGN_OR_RETURN(const proto::NodeRecord* node, state.GetCachedNode(copy.node_id()));
      if (!node_ids.insert(copy.node_id()).second) {
        return absl::FailedPreconditionError(
            absl::StrCat("node ", node->declaration().name(), " would hold two pieces"));
      }
      if (++piece_counts[node->rack_id()] > max_pieces_per_rack) {
        return absl::FailedPreconditionError(
            absl::StrCat("rack ", node->declaration().rack_name(),
                         " would exceed max_pieces_per_rack=", max_pieces_per_rack));
      }
    }
  }
  return absl::OkStatus();
}

}  // namespace stripeline::metadata
