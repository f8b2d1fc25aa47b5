#pragma once

// The index of replicated blocks with several live copies in one rack. It does not depend on the
// placement policy, which decides only which of its entries need repair. A block with more than
// three live copies, in whatever racks, has a second entry under kSurplusReplicaCount.

#include "metadata/transaction.h"

namespace stripeline::metadata {

// An empty record stands for a block that does not exist.
void UpdateColocatedIndex(Transaction& state, const proto::BlockRecord& before,
                          const proto::BlockRecord& after);

// Returns how many of the block's live copies are in the rack of `node_id`.
int CountLiveCopiesInRack(Transaction& state, const proto::BlockRecord& block, NodeId node_id);

}  // namespace stripeline::metadata
