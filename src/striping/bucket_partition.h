#pragma once

#include <span>
#include <vector>

#include "striping/block.h"

namespace stripeline {

// Splits `indexes` into the blocks of each large bucket and, last, all others. A stripe of one
// bucket expires whole, and needs no compaction. No part is so small that its stripes would cost
// more crossings. Keeps the order within a part. See journal/stripes-by-bucket.md.
std::vector<std::vector<BlockIndex>> PartitionByBucket(std::span<const Block> blocks,
                                                       std::vector<BlockIndex> indexes,
                                                       size_t rack_count);

}  // namespace stripeline
