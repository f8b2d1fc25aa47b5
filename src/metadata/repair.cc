// Commits of repairs and moves, and the retirement of compacted stripes.

#include <map>
#include <set>

#include "coding/reed_solomon.h"
#include "metadata/attempts.h"
#include "metadata/block_copies.h"
#include "metadata/blocks.h"
#include "metadata/colocated_blocks.h"
#include "metadata/deletion_rule.h"
#include "metadata/handlers.h"
#include "metadata/maintenance.h"
#include "metadata/operations.h"
#include "metadata/protection.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxRepairsPerAttempt = 100;

struct BlockChange {
  proto::BlockRecord before;
  proto::BlockRecord after;
};
using BlockChanges = std::map<std::string, BlockChange>;  // By block ID.

absl::Status AddCopies(Transaction& state, const std::string& attempt_id,
                       const proto::BlockRepair& repair, proto::BlockRecord& block) {
  if (repair.add_as_spares() && !IsStriped(block)) {
    return absl::FailedPreconditionError("a replicated block cannot have spares");
  }
  for (const proto::VerifiedCopy& copy : repair.added()) {
    RETURN_IF_ERROR(CheckContents(block, copy));
    RETURN_IF_ERROR(CheckReportingNode(state, copy));
    const proto::BlockCopy* known = FindBlockCopy(block, copy.node_id(), copy.copy_id());
    // A damaged copy that proved to be intact may be the last one.
    if (known == nullptr || known->state() != proto::COPY_DAMAGED) {
      RETURN_IF_ERROR(CheckOutsideMaintenance(state, copy.node_id()));
    }
    if (known == nullptr) {
      RETURN_IF_ERROR(CheckCopyIsListed(state, attempt_id, copy.node_id(), copy.copy_id()));
    } else if (known->state() == proto::COPY_LIVE) {
      return absl::FailedPreconditionError(
          absl::StrCat("copy_id=", EncodeHex(copy.copy_id()), " is already live"));
    }
    SetBlockCopy(block, copy, repair.add_as_spares() ? proto::COPY_SPARE : proto::COPY_LIVE);
    if (known == nullptr) block.mutable_copies()->rbegin()->set_is_hot(repair.are_spares_hot());
  }
  if (repair.are_spares_hot()) {
    block.set_read_until_unix_ms(std::max(block.read_until_unix_ms(), state.now_unix_ms()));
  }
  return absl::OkStatus();
}

// Returns `piece` as a replicated block with three live copies on available nodes, in as many
// racks as possible.
absl::StatusOr<proto::BlockRecord> ConvertToReplicated(Transaction& state,
                                                       const proto::BlockRecord& piece) {
  proto::BlockRecord block = piece;
  block.clear_stripe_id();
  block.clear_piece_index();
  block.clear_copies();
  std::set<NodeId> node_ids;
  for (int rack_limit = 1; rack_limit <= kLiveReplicaCount; ++rack_limit) {
    for (const proto::BlockCopy& copy : piece.copies()) {
      if (copy.state() == proto::COPY_DAMAGED || !state.IsCopyAvailable(copy) ||
          block.copies_size() == kLiveReplicaCount ||
          CountLiveCopiesInRack(state, block, copy.node_id()) >= rack_limit ||
          !node_ids.insert(copy.node_id()).second) {
        continue;
      }
      *block.add_copies() = copy;
      block.mutable_copies()->rbegin()->set_state(proto::COPY_LIVE);
    }
  }
  if (block.copies_size() == kLiveReplicaCount) return block;
  return absl::FailedPreconditionError(
      absl::StrCat("block_id=", EncodeHex(piece.block_id()), " has ", block.copies_size(),
                   " copies on available nodes, expected ", kLiveReplicaCount));
}

// Three available copies protect a data block whose stripe is not whole.
bool IsProtected(Transaction& state, const proto::BlockRecord& block) {
  return IsFullyProtected(state, block) ||
         (IsStriped(block) && CountBlockCopies(block, proto::COPY_LIVE) == 1 &&
          ConvertToReplicated(state, block).ok());
}

absl::Status RemoveCopies(Transaction& state, const proto::BlockRepair& repair,
                          BlockChange& change) {
  const auto is_replaced = [&](const proto::BlockCopy& copy) {
    return std::ranges::any_of(repair.replaced(), [&](const proto::CopyLocation& replaced) {
      return replaced.node_id() == copy.node_id() && replaced.copy_id() == copy.copy_id();
    });
  };
  const int removed_count = RemoveBlockCopies(change.after, is_replaced);
  const auto new_live_count = std::ranges::count_if(repair.added(), [&](const auto& added) {
    const proto::BlockCopy* copy = FindBlockCopy(change.after, added.node_id(), added.copy_id());
    return copy != nullptr && copy->state() == proto::COPY_LIVE;
  });
  if (removed_count <= new_live_count ||
      (CheckCopyListsAreCurrent(state).ok() && IsProtected(state, change.after))) {
    return absl::OkStatus();
  }
  return absl::FailedPreconditionError(absl::StrCat("would drop ", removed_count, " copies for ",
                                                    new_live_count,
                                                    " new ones without being fully protected"));
}

absl::Status CheckLiveCopies(const proto::BlockRecord& block) {
  std::set<NodeId> node_ids;
  for (const proto::BlockCopy& copy : block.copies()) {
    if (copy.state() == proto::COPY_LIVE && !node_ids.insert(copy.node_id()).second) {
      return absl::FailedPreconditionError(
          absl::StrCat("would have two live copies on node_id=", copy.node_id()));
    }
  }
  if (IsStriped(block) && node_ids.size() > 1) {
    return absl::FailedPreconditionError("a piece would have more than one live copy");
  }
  return absl::OkStatus();
}

absl::Status PrepareChange(Transaction& state, const std::string& attempt_id,
                           const proto::BlockRepair& repair, BlockChange& change) {
  RETURN_IF_ERROR(AddCopies(state, attempt_id, repair, change.after));
  RETURN_IF_ERROR(RemoveCopies(state, repair, change));
  return CheckLiveCopies(change.after);
}

// Checks the spread of every stripe that gets a new live copy.
absl::Status CheckStripes(Transaction& state, const proto::CommitRepairRequest& request,
                          const BlockChanges& changes) {
  std::set<std::string> stripe_ids;
  for (const proto::BlockRepair& repair : request.repairs()) {
    const proto::BlockRecord& block = changes.at(repair.block_id()).after;
    if (IsStriped(block) && !repair.added().empty() && !repair.add_as_spares()) {
      stripe_ids.insert(block.stripe_id());
    }
  }
  for (const std::string& stripe_id : stripe_ids) {
    const auto stripe = state.Get<proto::StripeRecord>(MakeKey(Table::kStripe, stripe_id));
    std::vector<proto::BlockRecord> pieces;
    for (const std::string& block_id : stripe.block_ids()) {
      const auto change = changes.find(block_id);
      pieces.push_back(change != changes.end() ? change->second.after : state.GetBlock(block_id));
    }
    RETURN_IF_ERROR(CheckStripeSpread(state, pieces, request.max_pieces_per_rack()));
  }
  return absl::OkStatus();
}

absl::Status CheckCopiesAreDistinct(const proto::CommitRepairRequest& request) {
  std::set<std::string_view> ids;
  for (const proto::BlockRepair& repair : request.repairs()) {
    bool is_distinct = ids.insert(repair.block_id()).second;
    for (const auto& copy : repair.added()) is_distinct &= ids.insert(copy.copy_id()).second;
    if (!is_distinct) return absl::InvalidArgumentError("a block or a copy is named twice");
  }
  return absl::OkStatus();
}

absl::Status PublishRepairs(Transaction& state, const proto::CommitRepairRequest& request,
                            proto::AttemptResult& result) {
  RETURN_IF_ERROR(CheckCopiesAreDistinct(request));
  BlockChanges changes;
  for (const proto::BlockRepair& repair : request.repairs()) {
    const auto block = FindUnchangedBlock(state, repair.block_id(), repair.block_version(), result);
    if (!block) return MakeStaleBlocksError(result);
    BlockChange& change = changes[repair.block_id()] = {.before = *block, .after = *block};
    RETURN_IF_ERROR(AddContext(PrepareChange(state, request.attempt_id(), repair, change),
                               "block_id=" + EncodeHex(repair.block_id())));
  }
  RETURN_IF_ERROR(CheckStripes(state, request, changes));
  for (auto& [block_id, change] : changes) {
    UpdateBlock(state, change.before, change.after, proto::TOMBSTONE_REPLACED);
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<proto::AttemptResult> CommitRepair(Transaction& state,
                                                  const proto::CommitRepairRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  RETURN_IF_ERROR(CheckCount("repairs", request.repairs_size(), kMaxRepairsPerAttempt));
  RETURN_IF_ERROR(CheckRackLimit(request.max_pieces_per_rack()));
  return CommitAttempt(
      state, request.epoch(), request.attempt_id(),
      [&](proto::AttemptResult& result) { return PublishRepairs(state, request, result); });
}

absl::StatusOr<proto::AttemptResults> CommitRepairs(Transaction& state,
                                                    const proto::CommitRepairsRequest& request) {
  RETURN_IF_ERROR(CheckCount("commits", request.commits_size(), kMaxAttemptsPerBatch));
  proto::AttemptResults response;
  for (const proto::CommitRepairRequest& commit : request.commits()) {
    ASSIGN_OR_RETURN(*response.add_results(), CommitRepair(state, commit));
  }
  return response;
}

absl::StatusOr<proto::MetaAck> SetCompacting(Transaction& state,
                                             const proto::SetCompactingRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  if (std::optional<proto::StripeRecord> stripe = state.FindStripe(request.stripe_id())) {
    stripe->set_compacting(request.compacting());
    PutStripe(state, *stripe);
  }
  return proto::MetaAck();
}

absl::StatusOr<proto::MetaAck> RetireStripe(Transaction& state,
                                            const proto::RetireStripeRequest& request) {
  RETURN_IF_ERROR(state.CheckEpoch(request.epoch()));
  const std::optional<proto::StripeRecord> stripe = state.FindStripe(request.stripe_id());
  if (!stripe) return proto::MetaAck();
  RETURN_IF_ERROR(CheckCopyListsAreCurrent(state));
  for (const proto::BlockRecord& piece : ListRetiringPieces(state, *stripe)) {
    if (piece.deleted() || piece.piece_index() >= kDataPieceCount) {
      EraseBlock(state, piece, proto::TOMBSTONE_STRIPE_RETIRED);
    } else {
      ASSIGN_OR_RETURN(proto::BlockRecord block, ConvertToReplicated(state, piece));
      UpdateBlock(state, piece, block, proto::TOMBSTONE_STRIPE_RETIRED);
    }
  }
  EraseStripe(state, *stripe);
  return proto::MetaAck();
}

}  // namespace stripeline::metadata
