#pragma once

// The metadata has no digests of a shortened block whose commit it has lost, so it cannot verify a
// node's file of it. The node's offer is therefore only stored, as a proposal, and fsck decides
// whether the file replaces the unreadable block. See maintenance/fsck_replacements.h.

#include <optional>
#include <string>

#include "metadata/transaction.h"

namespace stripeline::metadata {

// Returns the current block of an original of `origin` that has live bytes and is unreadable.
std::optional<proto::BlockRecord> FindReplaceableBlock(Transaction& state,
                                                       const proto::BlockOrigin& origin);

absl::Status PutProposal(Transaction& state, const proto::VerifiedCopy& file,
                         const proto::BlockOrigin& origin);

// Returns the file of a proposal whose block is still replaceable. Erases an obsolete proposal.
std::optional<proto::VerifiedCopy> RevalidateProposal(Transaction& state, NodeId node_id,
                                                      const std::string& copy_id);

void EraseProposal(Transaction& state, NodeId node_id, const std::string& copy_id);

}  // namespace stripeline::metadata
