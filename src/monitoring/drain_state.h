#pragma once

// Decides whether storage that the metadata records as drained may be reported as such.

#include "base/ids.h"
#include "proto/meta.pb.h"

namespace stripeline {

// The recorded mode follows the copy index, which after a recovery lacks files that fsck may need,
// such as compacted blocks and orphaned parities. Returns true if deletes are frozen and `disk` of
// `node` (any of its disks, for kAnyDisk) is neither retired nor known to hold no file.
bool MayHoldUnindexedFiles(const proto::ClusterView& view, NodeId node, DiskIndex disk);

}  // namespace stripeline
