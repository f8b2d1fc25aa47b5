#pragma once

#include <cstdint>
#include <span>

#include "proto/node.pb.h"

namespace stripeline {

// Returns the manifest of the parity `piece_index` of a stripe whose data blocks start `pieces`.
proto::ParityManifest MakeParityManifest(std::span<const proto::BlockRecord> pieces,
                                         uint32_t piece_index);

// Sets `manifest_length` of the four parities among the 14 `pieces`.
void SetManifestLengths(std::span<proto::BlockRecord> pieces);

}  // namespace stripeline
