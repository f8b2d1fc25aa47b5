#pragma once

#include "base/status.h"
#include "proto/node.pb.h"
#include "store/piece_store.h"

namespace stripeline {

// Opens `source` and compares its footer with it. Errors name the copy. Blocks.
absl::StatusOr<PieceReader> OpenSource(const PieceStore& store, const proto::SourceCopy& source);

// Reads `source` in full and checks all its checksums. Errors name the copy. Blocks.
absl::StatusOr<proto::CopyReport> VerifySource(const PieceStore& store,
                                               const proto::SourceCopy& source);

// Commits a fully written copy and reports what the disk then holds. Blocks.
absl::StatusOr<proto::CopyReport> CommitOutput(const PieceStore& store, PieceWriter& writer);

}  // namespace stripeline
