#pragma once

// Where a replica's RocksDB database keeps the log. The state is in the default column family.

#include <rocksdb/status.h>

#include <string>
#include <string_view>

#include "base/status.h"
#include "metalog/log_entry.h"

namespace stripeline::metalog {

inline constexpr const char* kLogFamilyName = "log";
inline constexpr const char* kPositionKey = "position";
inline constexpr const char* kStateVerifiedKey = "verified";
// Never read. An atomic flush skips an empty column family, and CheckRecovery takes a state that is
// ahead of the log for damage, so a batch that writes only the state also writes this key.
inline constexpr const char* kFlushMarkerKey = "flush";
inline constexpr const char* kEntryKeyPrefix = "entry/";

inline std::string MakeEntryKey(uint64_t index) { return kEntryKeyPrefix + EncodeIndex(index); }

// Returns DataLoss for corruption, and Internal for any other error.
inline absl::Status ToStatus(const rocksdb::Status& status, std::string_view operation) {
  if (status.ok()) return absl::OkStatus();
  return {status.IsCorruption() ? absl::StatusCode::kDataLoss : absl::StatusCode::kInternal,
          absl::StrFormat("RocksDB %s: %s", operation, status.ToString())};
}

}  // namespace stripeline::metalog
