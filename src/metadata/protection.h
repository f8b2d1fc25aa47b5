#pragma once

// Whether blocks have their copies on running nodes that have confirmed them.

#include "metadata/transaction.h"

namespace stripeline::metadata {

// True if `block` has all its required live copies on available nodes and disks.
bool IsFullyProtected(Transaction& state, const proto::BlockRecord& block);

// True if no block awaits repair, and every node has confirmed the copies that it is to hold.
bool AreAllBlocksIntact(Transaction& state);

}  // namespace stripeline::metadata
