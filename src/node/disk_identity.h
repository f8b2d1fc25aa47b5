#pragma once

// The file `identity` of a node's data directory. See docs/on-disk-format.md.

#include <filesystem>
#include <optional>
#include <string>

#include "base/ids.h"
#include "base/status.h"

namespace stripeline {

struct DiskIdentity {
  std::string cluster_id;  // 16 bytes.
  NodeId node_id = 0;
};

// Returns nothing for a directory that no node has registered yet.
absl::StatusOr<std::optional<DiskIdentity>> LoadDiskIdentity(
    const std::filesystem::path& directory);

// Returns OK only after the file is synced.
absl::Status SaveDiskIdentity(const std::filesystem::path& directory, const DiskIdentity& identity);

}  // namespace stripeline
