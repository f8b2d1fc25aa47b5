#pragma once

// The proof that a database's files hold a prefix of its writes. RocksDB takes a damaged MANIFEST
// tail for a torn write, skips zeroed parts of its logs and overlooks a missing write-ahead log. It
// then replays what follows, which yields the latest position without part of the state.

#include <rocksdb/db.h>
#include <rocksdb/wal_filter.h>

#include <filesystem>
#include <memory>

#include "base/status.h"
#include "metalog/log_entry.h"

namespace stripeline::metalog {

struct RecoveryPlan {
  pb::Position flushed_position;  // The last entry that the tables hold completely.
  // Ends the replay of the write-ahead logs before the first missing write.
  std::unique_ptr<rocksdb::WalFilter> replay_filter;
};

// Returns DataLoss unless the tables in `directory` hold the log without a gap, both column
// families end at the same write, and the write-ahead logs continue from there.
//
// Changes no file. Reads the MANIFEST, the retained log and the write-ahead logs, so its time does
// not grow with the state. Blocks.
absl::StatusOr<RecoveryPlan> CheckRecovery(const std::filesystem::path& directory,
                                           std::shared_ptr<rocksdb::Logger> logger);

}  // namespace stripeline::metalog
