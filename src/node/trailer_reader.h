#pragma once

// Reads the records by which a restore finds what a file holds. The calls block, and return nullopt
// if the record is absent or damaged.

#include <optional>

#include "proto/node.pb.h"
#include "proto/records.pb.h"
#include "store/piece_store.h"

namespace stripeline {

absl::StatusOr<std::optional<proto::BlockOrigin>> ReadBlockOrigin(const PieceReader& reader);

// Reads the trailer, or else the copy's manifest file in `store`.
absl::StatusOr<std::optional<proto::ParityManifest>> ReadParityManifest(const PieceStore& store,
                                                                        const PieceReader& reader);

}  // namespace stripeline
