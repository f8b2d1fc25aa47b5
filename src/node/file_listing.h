#pragma once

// The listings of a node's files for fsck. They leave out the disks that are not working.

#include "net/task.h"
#include "node/disk_set.h"
#include "proto/node.pb.h"

namespace stripeline {

Task<absl::StatusOr<proto::ListPiecesResponse>> ListPieces(const DiskSet& disks,
                                                           proto::ListPiecesRequest request);

Task<absl::StatusOr<proto::GetFileDigestsResponse>> GetFileDigests(
    const DiskSet& disks, proto::GetFileDigestsRequest request);

}  // namespace stripeline
