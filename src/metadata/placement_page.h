#pragma once

// Writes and reads the columns of proto::PlacementPage.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <limits>
#include <span>

#include "base/ids.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Where one copy is. A block without copies has one entry, damaged and on kUnknownHolder.
struct CopyPlacement {
  static constexpr NodeId kUnknownHolder = std::numeric_limits<NodeId>::max();

  NodeId node = kUnknownHolder;
  uint32_t length = 0;
  uint8_t disk_index = 0;
  uint8_t piece_index = 0;  // 0 for a replicated block.
  uint8_t state = proto::COPY_DAMAGED;
};

// All copies of one block.
struct BlockPlacement {
  RawId protection_group_id;  // Of its stripe, or else its own.
  bool is_piece = false;
  bool stripe_has_spares = false;
  std::span<const CopyPlacement> copies;  // Never empty.
};

void VisitCopyPlacements(const proto::BlockRecord& block,
                         absl::FunctionRef<void(const CopyPlacement&)> visit);

void AppendPlacement(const proto::BlockRecord& block, bool stripe_has_spares,
                     proto::PlacementPage& page);

// Returns InvalidArgument, and visits nothing, if the columns differ in length.
absl::Status VisitPlacements(const proto::PlacementPage& page,
                             absl::FunctionRef<void(const BlockPlacement&)> visit);

}  // namespace stripeline
