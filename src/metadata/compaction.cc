// The queries and the commit of compaction.

#include <set>

#include "coding/reed_solomon.h"
#include "metadata/attempts.h"
#include "metadata/block_copies.h"
#include "metadata/block_replacement.h"
#include "metadata/blocks.h"
#include "metadata/compaction_gain.h"
#include "metadata/compaction_index.h"
#include "metadata/deletion_rule.h"
#include "metadata/handlers.h"
#include "metadata/holes.h"
#include "metadata/limits.h"
#include "metadata/operations.h"
#include "metadata/protection.h"
#include "metadata/stripe_commit.h"
#include "packing/block_origin.h"

namespace stripeline::metadata {
namespace {

using Blocks = std::vector<proto::BlockRecord>;

std::vector<std::string> ListSourceIds(const proto::ShortenedBlock& entry) {
  std::vector<std::string> ids = {entry.source_block_id()};
  ids.insert(ids.end(), entry.merged_source_block_ids().begin(),
             entry.merged_source_block_ids().end());
  return ids;
}

// Leaves out the blocks that were deleted during the attempt.
Blocks LoadSources(const Reader& state, const proto::ShortenedBlock& entry) {
  Blocks sources;
  for (const std::string& block_id : ListSourceIds(entry)) {
    if (auto source = state.FindBlock(block_id); source && !source->deleted()) {
      state.AddKeptRuns(sources.emplace_back(*std::move(source)));
    }
  }
  return sources;
}

absl::StatusOr<proto::BlockRecord> PrepareBlock(const Transaction& state,
                                                const proto::ShortenedBlock& entry) {
  if (entry.copies().empty()) return absl::InvalidArgumentError("a shortened block has no copy");
  RETURN_IF_ERROR(CheckCount("merged_source_block_ids", entry.merged_source_block_ids_size(),
                             kMaxMergedOriginCount));
  const Blocks sources = LoadSources(state, entry);
  ASSIGN_OR_RETURN(proto::BlockRecord block,
                   MakeShortenedBlock(state, sources, entry.origin(), entry.copies(0)));
  uint64_t live_bytes = 0;
  for (const proto::BlockRecord& source : sources) {
    const std::string name = "block_id=" + EncodeHex(source.block_id());
    if (source.is_open() || state.Contains(MakeKey(Table::kPin, source.block_id()))) {
      return absl::FailedPreconditionError(name + " is open or being archived");
    }
    // A delete releases a dedicated block as a whole.
    if (!entry.origin().merged().empty() &&
        (!source.is_packed() || source.bucket() != block.bucket() || !HasCompactionIndex(state))) {
      return absl::FailedPreconditionError(
          name + " is dedicated or of another bucket, or the cluster's upgrade is unfinished");
    }
    live_bytes += SumLengths(ListLiveRanges(state, source));
  }
  if (live_bytes != (block.deleted() ? 0 : GetDataLength(block) - block.deleted_bytes())) {
    return absl::DataLossError(absl::StrCat("block_id=", EncodeHex(entry.source_block_id()),
                                            " has live bytes that the shortened block lacks"));
  }
  return block;
}

absl::Status PublishReplicas(Transaction& state, const proto::CommitCompactionRequest& request,
                             proto::BlockRecord& block) {
  const proto::ShortenedBlock& entry = request.blocks(0);
  const Blocks sources = LoadSources(state, entry);
  if (std::ranges::any_of(sources, IsStriped)) {
    return absl::FailedPreconditionError("the block was archived meanwhile");
  }
  std::set<NodeId> node_ids;
  for (const proto::VerifiedCopy& copy : entry.copies()) {
    RETURN_IF_ERROR(CheckContents(block, copy));
    RETURN_IF_ERROR(CheckReportingNode(state, copy));
    RETURN_IF_ERROR(CheckCopyIsListed(state, request.attempt_id(), copy.node_id(), copy.copy_id()));
    node_ids.insert(copy.node_id());
    SetBlockCopy(block, copy, proto::COPY_LIVE);
  }
  if (node_ids.size() != kLiveReplicaCount || block.copies_size() != kLiveReplicaCount ||
      !IsFullyProtected(state, block)) {
    return absl::FailedPreconditionError("expected three replicas on distinct, available nodes");
  }
  ReplaceBlocks(state, sources, block);
  return absl::OkStatus();
}

absl::StatusOr<Blocks> PrepareProtectedStripe(Transaction& state, const proto::StripeCommit& commit,
                                              const Blocks& blocks, uint32_t max_pieces_per_rack) {
  RETURN_IF_ERROR(CheckStripeShape(commit));
  ASSIGN_OR_RETURN(Blocks pieces, PrepareStripe(state, commit, blocks, max_pieces_per_rack));
  if (!std::ranges::all_of(pieces,
                           [&](const auto& piece) { return IsFullyProtected(state, piece); })) {
    return absl::FailedPreconditionError("a node of the new stripe is unavailable");
  }
  return pieces;
}

// Stores `block` in place of its sources. Its record in the new stripe, `piece`, was made earlier.
void ReplaceSources(Transaction& state, const proto::ShortenedBlock& entry,
                    proto::BlockRecord& block, proto::BlockRecord& piece) {
  ReplaceBlocks(state, LoadSources(state, entry), block);
  if (block.has_origin()) *piece.mutable_origin() = block.origin();
  if (block.has_unconfirmed_tail()) *piece.mutable_unconfirmed_tail() = block.unconfirmed_tail();
}

absl::Status PublishStripe(Transaction& state, const proto::CommitCompactionRequest& request,
                           Blocks& blocks) {
  proto::StripeCommit commit;
  commit.set_stripe_id(request.attempt_id());
  *commit.mutable_pieces() = request.pieces();
  ASSIGN_OR_RETURN(Blocks pieces,
                   PrepareProtectedStripe(state, commit, blocks, request.max_pieces_per_rack()));
  for (int index = 0; index < kDataPieceCount; ++index) {
    ReplaceSources(state, request.blocks(index), blocks[index], pieces[index]);
  }
  StoreStripe(state, commit, blocks, pieces);
  return absl::OkStatus();
}

// Returns the ten data blocks of the stripe that replaces `base`. Only those that it takes over are
// striped.
absl::StatusOr<Blocks> FillSlots(const Transaction& state,
                                 const proto::CommitCompactionRequest& request,
                                 const proto::StripeRecord& base, const Blocks& blocks) {
  Blocks data_blocks = ListRetiringPieces(state, base);
  data_blocks.resize(kDataPieceCount);
  for (int index = 0; index < request.blocks_size(); ++index) {
    const proto::ShortenedBlock& entry = request.blocks(index);
    if (entry.piece_index() >= kDataPieceCount || !IsStriped(data_blocks[entry.piece_index()]) ||
        entry.copies_size() != 1 || !entry.merged_source_block_ids().empty()) {
      return absl::InvalidArgumentError(absl::StrCat(
          "expected one source and one copy for the data slot piece_index=", entry.piece_index()));
    }
    proto::BlockRecord& slot = data_blocks[entry.piece_index()];
    if (slot.block_id() != entry.source_block_id() &&
        (!slot.deleted() || std::ranges::count(base.block_ids(), entry.source_block_id()) > 0)) {
      return absl::FailedPreconditionError(
          absl::StrCat("piece_index=", entry.piece_index(),
                       " holds a live block, or its new block is in another slot"));
    }
    slot = blocks[index];
  }
  // Otherwise the release of the sources could retire `base` with the blocks that stay.
  if (std::ranges::none_of(
          data_blocks, [](const auto& block) { return IsStriped(block) && !block.deleted(); })) {
    return absl::FailedPreconditionError("the stripe would keep no live block");
  }
  return data_blocks;
}

// Replaces the base stripe by one that shares the files of its unchanged data blocks. The new
// parities must match the fingerprints of all ten blocks, so a wrong old parity cannot spread.
absl::Status PublishUpdate(Transaction& state, const proto::CommitCompactionRequest& request,
                           const Blocks& blocks) {
  const std::optional<proto::StripeRecord> base = state.FindStripe(request.base_stripe_id());
  if (!base || base->compacting() || !HasCompactionIndex(state)) {
    return absl::FailedPreconditionError(
        "the base stripe is retired or being replicated, or the cluster's upgrade is unfinished");
  }
  ASSIGN_OR_RETURN(Blocks data_blocks, FillSlots(state, request, *base, blocks));
  proto::StripeCommit commit;
  commit.set_stripe_id(request.attempt_id());
  for (const proto::BlockRecord& block : data_blocks) {
    proto::VerifiedCopy& piece = *commit.add_pieces();
    piece.set_block_id(block.block_id());
    for (const proto::BlockCopy& copy : block.copies()) {
      if (copy.state() == proto::COPY_LIVE) piece.set_copy_id(copy.copy_id());
    }
  }
  for (const proto::ShortenedBlock& entry : request.blocks()) {
    *commit.mutable_pieces(static_cast<int>(entry.piece_index())) = entry.copies(0);
  }
  commit.mutable_pieces()->MergeFrom(request.pieces());
  ASSIGN_OR_RETURN(Blocks pieces, PrepareProtectedStripe(state, commit, data_blocks,
                                                         request.max_pieces_per_rack()));
  for (int index = 0; index < request.blocks_size(); ++index) {
    const proto::ShortenedBlock& entry = request.blocks(index);
    ReplaceSources(state, entry, data_blocks[entry.piece_index()], pieces[entry.piece_index()]);
  }
  const Blocks old_pieces = ListRetiringPieces(state, *base);
  for (int index = 0; index < kStripePieceCount; ++index) {
    proto::BlockRecord& piece = pieces[index];
    if (old_pieces[index].block_id() != piece.block_id()) {
      EraseBlock(state, old_pieces[index], proto::TOMBSTONE_STRIPE_RETIRED);
    } else if (GetDeletedBytes(piece) > 0 && piece.first_deleted_at_unix_ms() == 0) {
      piece.set_first_deleted_at_unix_ms(GetFirstDeleteTime(*base));
    }
  }
  EraseStripe(state, *base);
  StoreStripe(state, commit, data_blocks, pieces);
  return absl::OkStatus();
}

absl::Status PublishCompaction(Transaction& state, const proto::CommitCompactionRequest& request) {
  RETURN_IF_ERROR(CheckCopyListsAreCurrent(state));
  Blocks blocks;
  std::set<std::string> ids;
  bool are_distinct = true;
  for (const proto::ShortenedBlock& entry : request.blocks()) {
    ASSIGN_OR_RETURN(blocks.emplace_back(), PrepareBlock(state, entry));
    are_distinct &= ids.insert(blocks.back().block_id()).second;
    for (const std::string& id : ListSourceIds(entry)) are_distinct &= ids.insert(id).second;
  }
  const bool is_update = !request.base_stripe_id().empty();
  if (!are_distinct || (!is_update && blocks.size() != 1 && blocks.size() != kDataPieceCount)) {
    return absl::InvalidArgumentError(
        absl::StrCat("expected 1 or 10 distinct blocks: block_count=", blocks.size()));
  }
  if (std::ranges::all_of(blocks, &proto::BlockRecord::deleted)) {
    return absl::FailedPreconditionError("every block was deleted meanwhile");
  }
  if (is_update) return PublishUpdate(state, request, blocks);
  return blocks.size() == 1 ? PublishReplicas(state, request, blocks.front())
                            : PublishStripe(state, request, blocks);
}

}  // namespace

absl::StatusOr<proto::AttemptResult> CommitCompaction(
    Transaction& state, const proto::CommitCompactionRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  RETURN_IF_ERROR(CheckCount("blocks", request.blocks_size(), kDataPieceCount));
  RETURN_IF_ERROR(CheckRackLimit(request.max_pieces_per_rack()));
  return CommitAttempt(state, request.epoch(), request.attempt_id(),
                       [&](proto::AttemptResult&) { return PublishCompaction(state, request); });
}

absl::StatusOr<proto::LookupLiveRangesResponse> LookupLiveRanges(
    const Reader& state, const proto::LookupLiveRangesRequest& request) {
  RETURN_IF_ERROR(CheckCount("block_ids", request.block_ids_size(), kMaxLiveRangeLookups));
  proto::LookupLiveRangesResponse response;
  size_t response_bytes = 0;
  for (const std::string& block_id : request.block_ids()) {
    if (request.allows_partial() && response_bytes >= kMaxPageValueBytes) break;
    proto::LiveBlock& entry = *response.add_blocks();
    if (std::optional<proto::BlockRecord> block = state.FindCurrentBlock(block_id)) {
      *entry.mutable_live_runs() = EncodeRanges(ListLiveRanges(state, *block));
      *entry.mutable_block() = *std::move(block);
      response_bytes += entry.ByteSizeLong();
    }
  }
  return response;
}

}  // namespace stripeline::metadata
