#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "gateway/storage/backend.h"
#include "gateway/storage/slice_reader.h"
#include "gateway/storage/transfer_window.h"
#include "packing/block_origin.h"

namespace stripeline::gateway {

// The block that holds the extents which name `original_id`.
struct ExtentBlock {
  ExtentBlock(proto::BlockRecord block, bool is_cached);

  std::string original_id;
  OriginMap origin_map;
  std::shared_ptr<BlockLocation> location;
};

struct PendingSlice {
  TransferWindow::Slot slot;
  absl::StatusOr<ByteBuffer> bytes;
  Event finished;
};

// Runs ReadSlice in the background, for an `offset` in the original block. Follows the bytes if
// compaction moves them.
std::shared_ptr<PendingSlice> StartExtentRead(Backend& backend,
                                              std::shared_ptr<const ExtentBlock> block,
                                              uint64_t offset, uint64_t length,
                                              InFlightLimiter::Permit permit = nullptr);

}  // namespace stripeline::gateway
