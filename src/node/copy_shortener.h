#pragma once

#include "node/node_context.h"
#include "proto/node.pb.h"
#include "proto/records.pb.h"
#include "store/piece_reader.h"

namespace stripeline {

// Serves ShortenCopyRequest.
Task<absl::StatusOr<proto::ShortenCopyResponse>> ShortenCopy(NodeContext& context,
                                                             proto::ShortenCopyRequest request);

// Returns the trailer of a shortened block's file, or nullopt for any other block. Blocks.
absl::StatusOr<std::optional<proto::BlockOrigin>> ReadOrigin(const PieceReader& reader);

}  // namespace stripeline
