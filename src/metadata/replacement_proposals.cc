#include "metadata/replacement_proposals.h"

#include <algorithm>
#include <utility>

#include "coding/fingerprint.h"
#include "coding/reed_solomon.h"
#include "metadata/holes.h"
#include "packing/block_origin.h"

namespace stripeline::metadata {
namespace {

// While deletes are frozen, a listed copy may be on a node that has left since the backup.
bool IsBlockReadable(Transaction& state, const proto::BlockRecord& block) {
  const auto has_readable_copy = [&](const proto::BlockRecord& piece) {
    return std::ranges::any_of(piece.copies(), [&](const proto::BlockCopy& copy) {
      return copy.state() != proto::COPY_DAMAGED &&
             (!state.AreDeletesFrozen() || state.IsCopyAvailable(copy));
    });
  };
  if (has_readable_copy(block)) return true;
  const std::optional<proto::StripeRecord> stripe = state.FindStripe(block.stripe_id());
  return stripe && std::ranges::count_if(state.GetStripeDetail(*stripe).pieces(),
                                         has_readable_copy) >= kDataPieceCount;
}

}  // namespace

std::optional<proto::BlockRecord> FindReplaceableBlock(Transaction& state,
                                                       const proto::BlockOrigin& origin) {
  for (const proto::BlockOrigin& part : ListOrigins(origin)) {
    std::optional<proto::BlockRecord> block = state.FindCurrentBlock(part.block_id());
    if (block && !block->deleted() && GetOriginalId(*block) == part.block_id() &&
        !IsBlockReadable(state, *block) &&
        !OriginMap::FromBlock(*block).MapFromStored(ListLiveRanges(state, *block)).empty()) {
      return block;
    }
  }
  return std::nullopt;
}

absl::Status PutProposal(Transaction& state, const proto::VerifiedCopy& file,
                         const proto::BlockOrigin& origin) {
  RETURN_IF_ERROR(CheckId("block_id", file.block_id()));
  RETURN_IF_ERROR(CheckCount("fingerprint", file.fingerprint().size(), kFingerprintBytes));
  for (const proto::BlockOrigin& part : ListOrigins(origin)) {
    RETURN_IF_ERROR(CheckId("origin.block_id", part.block_id()));
  }
  proto::OfferFilesRequest proposal;
  *proposal.add_files() = file;
  (*proposal.mutable_origins())[0] = StripRanges(origin);
  state.Put(MakeKey(Table::kProposal, file.node_id(), file.copy_id()), proposal);
  return absl::OkStatus();
}

std::optional<proto::VerifiedCopy> RevalidateProposal(Transaction& state, NodeId node_id,
                                                      const std::string& copy_id) {
  std::string key = MakeKey(Table::kProposal, node_id, copy_id);
  const auto proposal = state.Find<proto::OfferFilesRequest>(key);
  if (!proposal) return std::nullopt;
  if (FindReplaceableBlock(state, proposal->origins().at(0))) return proposal->files(0);
  state.Delete(std::move(key));
  return std::nullopt;
}

void EraseProposal(Transaction& state, NodeId node_id, const std::string& copy_id) {
  std::string key = MakeKey(Table::kProposal, node_id, copy_id);
  if (state.Contains(key)) state.Delete(std::move(key));
}

}  // namespace stripeline::metadata
