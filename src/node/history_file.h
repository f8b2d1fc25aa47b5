#pragma once

// The file `history` of a disk: how recent the metadata was when the node last heard
// from it. See docs/metadata.md.

#include <filesystem>

#include "client/meta_client.h"
#include "node/disk_set.h"

namespace stripeline {

// Returns the empty mark if the file is absent or damaged; the other nodes have theirs. Blocks.
proto::HistoryMark LoadHistoryMark(const std::filesystem::path& directory);

// Stores the known mark of `meta` a few times a second. Never returns. The writes go to the working
// disks in turn and are not synced, so they cost a hard disk one access per writeback interval.
Task<void> SaveHistoryMarkRepeatedly(const MetaClient& meta, const DiskSet& disk_set);

}  // namespace stripeline
