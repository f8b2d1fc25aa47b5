#pragma once

#include <cstdint>
#include <vector>

#include "client/meta_groups.h"
#include "node/node_context.h"
#include "proto/node.pb.h"

namespace stripeline {

struct AdoptionResult {
  uint64_t adopted_count = 0;
  // The files that were adopted, are not needed or are damaged. Only these may be reported as
  // unknown.
  std::vector<CopyId> examined_ids;
  std::vector<proto::AdoptFilesResponse::File> files;  // Those with an intact header.
  absl::Status read_status;                            // Why some other file could not be examined.
};

// Offers at most 1,000 files of `disk` to `meta`, which owns them, by their block IDs, and verifies
// those that it needs.
Task<absl::StatusOr<AdoptionResult>> AdoptFiles(NodeContext& context, MetaClient& meta,
                                                IndexedDisk disk, std::vector<CopyId> copy_ids);

// Serves AdoptFilesRequest.
Task<absl::StatusOr<proto::AdoptFilesResponse>> ServeAdoptFiles(NodeContext& context,
                                                                MetaGroups& groups,
                                                                proto::AdoptFilesRequest request);

}  // namespace stripeline
