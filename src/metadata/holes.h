#pragma once

// The holes of a packed block are its ranges that no object uses. Compaction removes only these.

#include "metadata/transaction.h"
#include "packing/byte_ranges.h"

namespace stripeline::metadata {

// Returns the parts of `ranges` that are not deleted yet.
ByteRanges SubtractHoles(const Reader& state, const proto::BlockRecord& block,
                         const ByteRanges& ranges);

// `ranges` must not overlap the block's holes.
void AddHoles(Transaction& state, std::string_view block_id, const ByteRanges& ranges);

void EraseHoles(Transaction& state, const proto::BlockRecord& block);

// Returns the ranges of a data block that are neither holes nor its trailer.
ByteRanges ListLiveRanges(const Reader& state, const proto::BlockRecord& block);

}  // namespace stripeline::metadata
