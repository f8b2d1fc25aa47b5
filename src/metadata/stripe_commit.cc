// The transaction that makes a stripe visible and turns the other replicas into spares.

#include "metadata/stripe_commit.h"

#include <algorithm>
#include <set>

#include "coding/fingerprint.h"
#include "coding/reed_solomon.h"
#include "metadata/attempts.h"
#include "metadata/block_copies.h"
#include "metadata/blocks.h"
#include "metadata/handlers.h"
#include "metadata/maintenance.h"
#include "metadata/operations.h"
#include "packing/parity_manifest.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxStripesPerCommit = 200;

using Blocks = std::vector<proto::BlockRecord>;

absl::StatusOr<Blocks> LoadDataBlocks(const Reader& state, const proto::StripeCommit& commit,
                                      proto::AttemptResult& result) {
  Blocks blocks;
  for (int index = 0; index < kDataPieceCount; ++index) {
    const std::string& block_id = commit.pieces(index).block_id();
    std::optional<proto::BlockRecord> block = state.FindBlock(block_id);
    if (block && !IsStriped(*block)) {
      blocks.push_back(*std::move(block));
    } else {
      result.add_stale_block_ids(block_id);
    }
  }
  if (!result.stale_block_ids().empty()) return MakeStaleBlocksError(result);
  if (std::ranges::all_of(blocks, &proto::BlockRecord::deleted)) {
    return absl::FailedPreconditionError("all ten blocks were deleted after planning");
  }
  return blocks;
}

// Returns `block` with `kept` as its only live copy.
absl::StatusOr<proto::BlockRecord> MakeDataPiece(const Reader& state,
                                                 const proto::StripeCommit& commit,
                                                 const proto::VerifiedCopy& kept,
                                                 proto::BlockRecord block) {
  RETURN_IF_ERROR(CheckContents(block, kept));
  const proto::BlockCopy* replica = FindBlockCopy(block, kept.node_id(), kept.copy_id());
  if (replica == nullptr) {
    RETURN_IF_ERROR(CheckCopyIsListed(state, commit.stripe_id(), kept.node_id(), kept.copy_id()));
  } else if (replica->state() != proto::COPY_LIVE) {
    return absl::FailedPreconditionError(
        absl::StrCat("the kept copy_id=", EncodeHex(kept.copy_id()), " is not live"));
  }
  for (proto::BlockCopy& copy : *block.mutable_copies()) {
    if (&copy == replica || copy.state() != proto::COPY_LIVE) continue;
    copy.set_state(proto::COPY_SPARE);
    copy.set_job_id(commit.job_id());
  }
  SetBlockCopy(block, kept, proto::COPY_LIVE);
  return block;
}

absl::StatusOr<proto::BlockRecord> MakeParityPiece(const Reader& state,
                                                   const proto::StripeCommit& commit,
                                                   const proto::VerifiedCopy& parity,
                                                   uint64_t parity_length) {
  RETURN_IF_ERROR(CheckCopyIsListed(state, commit.stripe_id(), parity.node_id(), parity.copy_id()));
  if (parity.length() != parity_length) {
    return absl::DataLossError(
        absl::StrCat("length=", parity.length(), " expected_length=", parity_length));
  }
  if (state.FindBlock(parity.block_id())) {
    return absl::InvalidArgumentError(
        absl::StrCat("block_id=", EncodeHex(parity.block_id()), " is already in use"));
  }
  proto::BlockRecord block;
  block.set_block_id(parity.block_id());
  block.set_length(parity.length());
  block.set_crc32c(parity.crc32c());
  block.set_fingerprint(parity.fingerprint());
  SetBlockCopy(block, parity, proto::COPY_LIVE);
  return block;
}

// Returns the 14 block records as they will be after the commit.
absl::StatusOr<Blocks> MakePieces(Transaction& state, const proto::StripeCommit& commit,
                                  const Blocks& data_blocks) {
  const uint64_t parity_length =
      std::ranges::max_element(data_blocks, {}, &proto::BlockRecord::length)->length();
  Blocks pieces;
  for (int index = 0; index < kStripePieceCount; ++index) {
    if (index < kDataPieceCount && IsStriped(data_blocks[index])) {
      pieces.emplace_back(data_blocks[index]).set_stripe_id(commit.stripe_id());
      continue;
    }
    const proto::VerifiedCopy& copy = commit.pieces(index);
    RETURN_IF_ERROR(CheckReportingNode(state, copy));
    RETURN_IF_ERROR(CheckOutsideMaintenance(state, copy.node_id()));
    absl::StatusOr<proto::BlockRecord> piece =
        index < kDataPieceCount ? MakeDataPiece(state, commit, copy, data_blocks[index])
                                : MakeParityPiece(state, commit, copy, parity_length);
    if (!piece.ok()) return AddContext(piece.status(), absl::StrCat("piece_index=", index));
    piece->set_stripe_id(commit.stripe_id());
    piece->set_piece_index(index);
    pieces.push_back(*std::move(piece));
  }
  SetManifestLengths(pieces);
  return pieces;
}

absl::Status CheckParity(Transaction& state, const proto::StripeCommit& commit,
                         const Blocks& pieces) {
  std::set<RackId> rack_ids;
  for (int index = kDataPieceCount; index < kStripePieceCount; ++index) {
    ASSIGN_OR_RETURN(const proto::NodeRecord* node,
                     state.GetCachedNode(commit.pieces(index).node_id()));
    if (!rack_ids.insert(node->rack_id()).second) {
      return absl::FailedPreconditionError(
          absl::StrCat("rack ", node->declaration().rack_name(), " would hold two parities"));
    }
  }
  std::vector<std::string_view> fingerprints;
  for (const auto& piece : pieces) fingerprints.emplace_back(piece.fingerprint());
  return VerifyStripeFingerprints(fingerprints);
}

void CountInJob(Transaction& state, const proto::StripeRecord& stripe, const Blocks& pieces) {
  if (stripe.job_id().empty()) return;
  proto::JobCounters& job = state.GetJobCounters(stripe.job_id());
  // If this group lacks the job, its purges would later subtract spares that were never added.
  if (state.root_need() != RootNeed::kNone) state.RequireCurrentRoot();
  const uint64_t parity_bytes = kParityPieceCount * stripe.parity_length();
  job.set_stripe_count(job.stripe_count() + 1);
  job.set_archived_bytes(job.archived_bytes() + stripe.data_bytes());
  job.set_parity_bytes(job.parity_bytes() + parity_bytes);
  job.set_freed_bytes(job.freed_bytes() +
                      static_cast<int64_t>((kLiveReplicaCount - 1) * stripe.data_bytes()) -
                      static_cast<int64_t>(parity_bytes));
  for (const proto::BlockRecord& piece : pieces) {
    job.set_unreclaimed_copy_count(job.unreclaimed_copy_count() +
                                   CountBlockCopies(piece, proto::COPY_SPARE));
  }
}

absl::Status PublishStripe(Transaction& state, const proto::CommitStripesRequest& request,
                           const proto::StripeCommit& commit, proto::AttemptResult& result) {
  RETURN_IF_ERROR(CheckStripeShape(commit));
  ASSIGN_OR_RETURN(const Blocks data_blocks, LoadDataBlocks(state, commit, result));
  ASSIGN_OR_RETURN(Blocks pieces,
                   PrepareStripe(state, commit, data_blocks, request.max_pieces_per_rack()));
  StoreStripe(state, commit, data_blocks, pieces);
  if (request.reclaim_spares()) TombstoneSpares(state, pieces);
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckStripeShape(const proto::StripeCommit& commit) {
  if (commit.pieces_size() != kStripePieceCount) {
    return absl::InvalidArgumentError(
        absl::StrFormat("has %d pieces, expected %d", commit.pieces_size(), kStripePieceCount));
  }
  std::set<std::string_view> ids;
  for (const proto::VerifiedCopy& piece : commit.pieces()) {
    RETURN_IF_ERROR(CheckId("block_id", piece.block_id()));
    if (!ids.insert(piece.block_id()).second || !ids.insert(piece.copy_id()).second) {
      return absl::InvalidArgumentError(
          absl::StrCat("block_id=", EncodeHex(piece.block_id()), " or its copy is named twice"));
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<Blocks> PrepareStripe(Transaction& state, const proto::StripeCommit& commit,
                                     const Blocks& data_blocks, uint32_t max_pieces_per_rack) {
  ASSIGN_OR_RETURN(Blocks pieces, MakePieces(state, commit, data_blocks));
  RETURN_IF_ERROR(CheckStripeSpread(state, pieces, max_pieces_per_rack));
  RETURN_IF_ERROR(CheckParity(state, commit, pieces));
  return pieces;
}

void StoreStripe(Transaction& state, const proto::StripeCommit& commit, const Blocks& data_blocks,
                 Blocks& pieces) {
  proto::StripeRecord stripe;
  stripe.set_stripe_id(commit.stripe_id());
  stripe.set_job_id(commit.job_id());
  stripe.set_committed_at_unix_ms(state.now_unix_ms());
  stripe.set_parity_length(pieces.back().length());
  for (int index = 0; index < kStripePieceCount; ++index) {
    stripe.add_block_ids(pieces[index].block_id());
    if (index < kDataPieceCount) {
      stripe.set_data_bytes(stripe.data_bytes() + pieces[index].length());
      stripe.set_deleted_bytes(stripe.deleted_bytes() + GetDeletedBytes(pieces[index]));
      if (pieces[index].deleted()) CountDeletedBlock(stripe, pieces[index]);
      int64_t unix_ms = pieces[index].first_deleted_at_unix_ms();
      if (unix_ms == 0 && GetDeletedBytes(pieces[index]) > 0) unix_ms = state.now_unix_ms();
      const int64_t earliest_unix_ms = stripe.first_deleted_at_unix_ms();
      if (unix_ms != 0 && (earliest_unix_ms == 0 || unix_ms < earliest_unix_ms)) {
        stripe.set_first_deleted_at_unix_ms(unix_ms);
      }
      UpdateBlock(state, data_blocks[index], pieces[index], proto::TOMBSTONE_CAUSE_UNSPECIFIED);
    } else {
      InsertBlock(state, pieces[index]);
    }
  }
  PutStripe(state, stripe);
  state.AddSpace(proto::SpaceCounters::kStripeCountFieldNumber, 1);
  CountInJob(state, stripe, pieces);
}

absl::StatusOr<proto::AttemptResults> CommitStripes(Transaction& state,
                                                    const proto::CommitStripesRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  RETURN_IF_ERROR(CheckCount("stripes", request.stripes_size(), kMaxStripesPerCommit));
  RETURN_IF_ERROR(CheckRackLimit(request.max_pieces_per_rack()));
  proto::AttemptResults response;
  for (const proto::StripeCommit& commit : request.stripes()) {
    ASSIGN_OR_RETURN(*response.add_results(),
                     CommitAttempt(state, request.epoch(), commit.stripe_id(),
                                   [&](proto::AttemptResult& result) {
                                     return PublishStripe(state, request, commit, result);
                                   }));
  }
  return response;
}

}  // namespace stripeline::metadata
