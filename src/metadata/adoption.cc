// Adds files that the copy index does not list to the blocks that need them. Metadata that was
// restored or rolled back names replicas that archival, repair and compaction have since replaced.

#include "metadata/attempts.h"
#include "metadata/block_copies.h"
#include "metadata/block_replacement.h"
#include "metadata/blocks.h"
#include "metadata/copy_holder.h"
#include "metadata/deletion_rule.h"
#include "metadata/disks.h"
#include "metadata/handlers.h"
#include "metadata/operations.h"
#include "metadata/protection.h"
#include "metadata/replacement_proposals.h"
#include "packing/block_origin.h"

namespace stripeline::metadata {
namespace {

constexpr size_t kMaxOfferedFiles = 1000;
// Bounds the copy list, and with it the cost of every change of the block.
constexpr int kMaxCopiesPerNode = 8;

// Returns the state in which an intact file on `node_id` joins `block`. A piece becomes a spare,
// which repair makes live if it fits the stripe's placement. A surplus replica is kept as DAMAGED
// until the listed ones have proved to exist.
proto::CopyState ChooseCopyState(const proto::BlockRecord& block, NodeId node_id) {
  if (IsStriped(block)) return proto::COPY_SPARE;
  const bool is_holder = std::ranges::any_of(block.copies(), [&](const proto::BlockCopy& copy) {
    return copy.state() == proto::COPY_LIVE && copy.node_id() == node_id;
  });
  return is_holder || CountBlockCopies(block, proto::COPY_LIVE) >= kLiveReplicaCount
             ? proto::COPY_DAMAGED
             : proto::COPY_LIVE;
}

bool IsFileNeeded(Transaction& state, const proto::BlockRecord& block,
                  const proto::VerifiedCopy& file) {
  if (block.deleted() && !IsStriped(block)) return false;
  const std::optional<proto::CopyRecord> entry = state.FindCopy(file.node_id(), file.copy_id());
  if (FindBlockCopy(block, file.node_id(), file.copy_id()) == nullptr &&
      std::ranges::count(block.copies(), file.node_id(), &proto::BlockCopy::node_id) >=
          kMaxCopiesPerNode) {
    return false;
  }
  if (!state.AreDeletesFrozen()) {
    return !entry && !state.Contains(MakeKey(Table::kReservation, file.copy_id())) &&
           !IsFullyProtected(state, block);
  }
  // The listed copies may not exist, and a pending or aborted one may have been committed in the
  // part of the log that was lost.
  if (!entry || entry->block_id().empty()) return true;
  return entry->state() == proto::COPY_DAMAGED &&
         ChooseCopyState(block, file.node_id()) != proto::COPY_DAMAGED;
}

absl::Status AdoptFile(Transaction& state, const proto::BlockRecord& block,
                       const proto::VerifiedCopy& file) {
  if (state.Contains(MakeKey(Table::kReservation, file.copy_id()))) {
    RETURN_IF_ERROR(ResolveUnknownFile(state, file.node_id(), file.copy_id()));
  }
  const std::optional<proto::CopyRecord> entry = state.FindCopy(file.node_id(), file.copy_id());
  if (entry && entry->state() == proto::COPY_PENDING) {
    ASSIGN_OR_RETURN(proto::OperationRecord operation, LoadOperation(state, entry->operation_id()));
    AbortOrphanedOperation(state, operation);
  }
  RevokeTombstone(state, file.node_id(), file.copy_id());
  EraseProposal(state, file.node_id(), file.copy_id());
  proto::BlockRecord adopter = block;
  SetBlockCopy(adopter, file, ChooseCopyState(block, file.node_id()));
  UpdateBlock(state, block, adopter, proto::TOMBSTONE_CAUSE_UNSPECIFIED);
  return absl::OkStatus();
}

// A sealed block only loses live bytes, so any shortened file of it, even of an aborted attempt,
// holds every object that has not been deleted. Returns the block that `file` would create.
// A merged file is only ever proposed: fsck cuts a file for each original out of it.
std::optional<proto::BlockRecord> MakeReplacement(Transaction& state,
                                                  const proto::BlockRecord& source,
                                                  const proto::BlockOrigin& origin,
                                                  const proto::VerifiedCopy& file) {
  if (file.fingerprint().empty() || origin.kept_runs().empty() || !origin.merged().empty()) {
    proto::BlockRecord unverified;
    unverified.set_length(file.length());
    return unverified;
  }
  absl::StatusOr<proto::BlockRecord> block =
      MakeShortenedBlock(state, std::span(&source, 1), origin, file);
  if (!block.ok() || block->deleted()) return std::nullopt;
  return *std::move(block);
}

}  // namespace

absl::StatusOr<proto::OfferFilesResponse> OfferFiles(Transaction& state,
                                                     const proto::OfferFilesRequest& request) {
  RETURN_IF_ERROR(CheckCount("files", request.files_size(), kMaxOfferedFiles));
  ASSIGN_OR_RETURN(proto::NodeRecord node,
                   GetCurrentNode(state, request.node_id(), request.incarnation()));
  bool is_node_changed = false;
  proto::OfferFilesResponse response;
  for (int index = 0; index < request.files_size(); ++index) {
    proto::VerifiedCopy file = request.files(index);
    RETURN_IF_ERROR(CheckId("copy_id", file.copy_id()));
    // fsck names only the copy ID, to read the node's proposal.
    if (file.block_id().empty()) {
      if (auto proposed = RevalidateProposal(state, request.node_id(), file.copy_id())) {
        *response.add_needed_files() = *std::move(proposed);
      }
      continue;
    }
    file.set_node_id(request.node_id());
    file.set_incarnation(request.incarnation());
    std::optional<proto::BlockRecord> block = state.FindBlock(file.block_id());
    std::optional<proto::BlockRecord> replaced;
    if (!block && request.origins().contains(index)) {
      const proto::BlockOrigin& origin = request.origins().at(index);
      RETURN_IF_ERROR(CheckCount("merged", origin.merged_size(), kMaxMergedOriginCount));
      replaced = FindReplaceableBlock(state, origin);
      if (replaced) block = MakeReplacement(state, *replaced, origin, file);
    }
    if (!block || !IsFileNeeded(state, *block, file)) continue;
    if (file.fingerprint().empty()) {
      file.set_length(block->length());
      *response.add_needed_files() = std::move(file);
    } else if (replaced && block->block_id().empty()) {
      // A node's offer has no kept_runs; see meta/node_request_filter.h.
      RETURN_IF_ERROR(CheckHolderIsCurrent(node, GetCopyHolder(file)));
      RETURN_IF_ERROR(PutProposal(state, file, request.origins().at(index)));
    } else if (CheckContents(*block, file).ok()) {
      // An error, because the node reports a file that is not adopted as garbage.
      RETURN_IF_ERROR(CheckHolderIsCurrent(node, GetCopyHolder(file)));
      is_node_changed |= ResumeDrain(node, file.disk_index());
      if (replaced) ReplaceBlocks(state, {*replaced}, *block);
      RETURN_IF_ERROR(AdoptFile(state, *block, file));
      response.set_adopted_count(response.adopted_count() + 1);
    }
  }
  if (is_node_changed) StoreNode(state, state.Get<proto::ClusterRecord>(kClusterKey), node);
  return response;
}

}  // namespace stripeline::metadata
