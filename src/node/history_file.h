#pragma once

// The file `history` of a disk: how recent the metadata was when the node last heard
// from it. See docs/metadata.md.

#include <filesystem>
#include <string>

#include "client/meta_client.h"
#include "net/async.h"
#include "node/disk_set.h"

namespace stripeline {

// Returns the empty mark if the file is absent or damaged; the other nodes have theirs. Blocks.
proto::HistoryMark LoadHistoryMark(const std::filesystem::path& directory);

// Stores the known mark of `meta` on the working disks in turn.
class HistoryWriter {
 public:
  HistoryWriter(const MetaClient& meta, const DiskSet& disks) : meta_(meta), disks_(disks) {}

  // Writes a few times a second without a sync, which costs a hard disk one access per writeback
  // interval.
  Task<void> RunForever();

  // Returns OK once the mark is durable.
  Task<absl::Status> SyncMark() { return WriteMark(/*is_synced=*/true); }

 private:
  Task<absl::Status> WriteMark(bool is_synced);

  const MetaClient& meta_;
  const DiskSet& disks_;
  Semaphore write_lock_{1};  // So that no earlier mark overwrites a synced one.
  std::string written_contents_;
  size_t write_count_ = 0;
};

}  // namespace stripeline
