#pragma once

// Decides which shortened files replace unreadable blocks. A replacement deletes the copies of the
// block, and no record has the digests of its file, so one node's report is not enough while the
// block may still exist. See metadata/replacement_proposals.h.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "maintenance/fsck.h"

namespace stripeline {

// What confirms the contents of a shortened block, weakest first.
enum class BlockEvidence : uint8_t {
  kSingleNode,
  kManifests,       // The parities on two nodes have its length and CRC32C.
  kIdenticalFiles,  // Two nodes have files with the same digests and origin.
};

BlockEvidence GetManifestEvidence(const FsckContext& context,
                                  const proto::ParityManifest::Block& block);

using RangeReader =
    std::function<Task<absl::StatusOr<std::string>>(uint64_t offset, uint64_t length)>;

// Returns nullopt unless the block is a shortened one.
Task<absl::StatusOr<std::optional<proto::BlockOrigin>>> ReadOriginTrailer(std::string block_id,
                                                                          uint64_t block_length,
                                                                          RangeReader read_range);

// Returns whether a file with `origin` holds live bytes of `source`, the block of that original.
bool HoldsLiveBytes(const proto::BlockOrigin& origin, const proto::LiveBlock& source);

// Adds the files of `response` that `node` has proposed as replacements to context.proposed_files,
// and returns their copy IDs.
Task<absl::StatusOr<std::vector<std::string>>> CollectProposals(
    FsckContext& context, NodeId node, const proto::AdoptFilesResponse& response);

// Returns why a shortened block with `evidence` may not replace `source`.
Task<absl::StatusOr<std::optional<std::string>>> FindReplacementRefusal(
    FsckContext& context, const proto::BlockRecord& source, BlockEvidence evidence);

// Has each unreadable block replaced by its best proposal, if that has at least `min_evidence`.
// Removes the decided proposals from context.proposed_files.
Task<void> AdoptProposedFiles(FsckContext& context, BlockEvidence min_evidence);

}  // namespace stripeline
