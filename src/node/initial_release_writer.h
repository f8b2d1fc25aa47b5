#pragma once

// Registration with a metadata writer of version 0.1.0, which knows one disk for each node: the one
// without an ID. The node's other disks are attached once the writer is upgraded.

#include "base/status.h"
#include "proto/meta.pb.h"

namespace stripeline {

// Fills the fields in which such a writer expects the identity of that disk.
void AddInitialDiskIdentity(proto::RegisterNodeRequest& request);

// If `response` is from such a writer, adds the decisions that it lacks, and sets the generations
// of `request` under which to open the disks. Returns Unavailable if no disk can be used until the
// writer is upgraded.
absl::Status AddInitialDiskDecisions(proto::RegisterNodeRequest& request,
                                     proto::RegisterNodeResponse& response);

}  // namespace stripeline
