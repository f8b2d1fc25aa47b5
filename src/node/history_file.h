#pragma once

// The file `history` of a node's directory: how recent the metadata was when the node last heard
// from it. See docs/metadata.md.

#include <filesystem>

#include "client/meta_client.h"

namespace stripeline {

// Returns the empty mark if the file is absent or damaged; the other nodes have theirs. Blocks.
proto::HistoryMark LoadHistoryMark(const std::filesystem::path& directory);

// Stores the known mark of `meta` a few times a second. Never returns. The writes have a thread of
// their own and are not synced, so they cost a hard disk one access per writeback interval.
Task<void> SaveHistoryMarkRepeatedly(const MetaClient& meta, std::filesystem::path directory);

}  // namespace stripeline
